#include "fuzz_target.h"
#include "support/random_updates.h"
#include "support/view_decoder_comparison.h"

// An input is a series of length-prefixed ServerFrames, which go to two bots by turns.

namespace subspace {

std::vector<std::string> make_seed_inputs() {
  SeededRandom random(1);
  std::vector<std::string> inputs;
  while (inputs.size() < 20) {
    const v1::VesselVersion base = generate_update({}, random);
    const v1::VesselVersion next = generate_update(base, random);
    std::array<v1::ServerFrame, 3> frames;
    (*frames[0].mutable_view()->add_versions() = base).mutable_attributes()->set_name("ship");
    frames[1].mutable_view()->set_differences(make_difference(base, next));
    frames[2] = parse_message<v1::ServerFrame>(
        "view <left_vessel_ids: 0 versions <has_only_cargo: true attributes <cargo <>>>>");
    frames[2].mutable_view()->mutable_versions(0)->set_difference(make_difference(next, base));
    std::string& input = inputs.emplace_back();
    for (const v1::ServerFrame& frame : frames) {
      append_length_prefixed(input, frame.SerializeAsString());
      append_length_prefixed(input, frame.SerializeAsString());
    }
  }
  return inputs;
}

void check_input(std::string_view input) {
  static bench::DecodingWorkspace workspace(/*computes_digests=*/true);
  std::array bots{bench::ViewDecoderComparison(workspace), bench::ViewDecoderComparison(workspace)};
  ByteReader reader(input);
  for (size_t index = 0; !reader.is_empty(); ++index) {
    if (!bots[index % 2].compare_frame(reader.read_length_prefixed())) return;
  }
}

}  // namespace subspace
