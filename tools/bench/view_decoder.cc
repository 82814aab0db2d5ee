#include "bench/view_decoder.h"

namespace subspace::bench {

StatusOr<v1::ServerFrame*> ViewDecoder::decode_frame(std::string_view bytes,
                                                     StackMessage<v1::ServerFrame>& storage) {
  workspace_.versions.clear();
  workspace_.digests.clear();
  const std::optional<std::string_view> remainder = workspace_.splitter.split_frame(bytes);
  if (!remainder) return absl::DataLossError("a frame or one of its differences is malformed");
  std::span<const EncodedVersion> versions = workspace_.splitter.get_versions();
  Batch batch = take_batch(versions);
  v1::ServerFrame* frame = storage.parse_bytes(*remainder);
  if (frame == nullptr) return absl::DataLossError("a frame is not a ServerFrame");
  // No frame of an earlier connection follows a Welcome.
  if (frame->has_welcome()) bases_ = {};
  if (!frame->has_view()) return frame;

  bases_.prefetch_departures(frame->view());
  while (!batch.versions.empty()) {
    const Batch next_batch = take_batch(versions);
    SUBSPACE_RETURN_IF_ERROR(decode_batch(batch));
    batch = next_batch;
  }
  bases_.drop_bases(frame->view(), workspace_.versions,
                    [](const VersionPointer& version) { return version->get_fields().vessel; });
  return frame;
}

ViewDecoder::Batch ViewDecoder::take_batch(std::span<const EncodedVersion>& versions) const {
  Batch batch{.versions = versions.first(std::min(versions.size(), kBatchSize))};
  versions = versions.subspan(batch.versions.size());
  for (size_t index = 0; index < batch.versions.size(); ++index) {
    bases_.prefetch_base(batch.versions[index].vessel);
    batch.hashes[index] = workspace_.cache.hash_encoding(batch.versions[index]);
  }
  return batch;
}

Status ViewDecoder::decode_batch(const Batch& batch) {
  VersionCache& cache = workspace_.cache;
  for (size_t index = 0; index < batch.versions.size(); ++index)
    cache.prefetch_versions(batch.hashes[index], bases_.find_base(batch.versions[index].vessel));
  for (size_t index = 0; index < batch.versions.size(); ++index) {
    const EncodedVersion& encoded = batch.versions[index];
    SharedBase& base = bases_.acquire_base(encoded.vessel);
    SUBSPACE_RETURN_IF_ERROR(cache.advance_base(encoded, batch.hashes[index], base));
    workspace_.versions.push_back(base.state);
    workspace_.digests.push_back(&base.state->digest);
  }
  return absl::OkStatus();
}

}  // namespace subspace::bench
