#include <deque>
#include <map>

#include <gtest/gtest.h>

#include "support/random_updates.h"
#include "support/view_decoder_comparison.h"

namespace subspace::bench {
namespace {

class ViewDecoderTest : public testing::Test {
 protected:
  static std::string encode_frame(const v1::ViewUpdate& update) {
    v1::ServerFrame frame;
    frame.set_universe_time(17);
    *frame.mutable_view() = update;
    frame.add_replies()->set_request_id(3);
    return frame.SerializeAsString();
  }
  static std::string encode_whole(const v1::VesselVersion& version) {
    v1::ViewUpdate update;
    *update.add_versions() = version;
    return encode_frame(update);
  }
  static std::string encode_differences(const std::string& differences) {
    v1::ViewUpdate update;
    update.set_differences(differences);
    return encode_frame(update);
  }

  const v1::VesselVersion base_ = parse_message<v1::VesselVersion>(
      "vessel_id: 5 sequence: 3 stamp: 900 attributes <name: 'ship' definition_hash: '12345678'> "
      "state <motion <x_mm: 7> payload: 'abc'>");
  SeededRandom random_{1};
  DecodingWorkspace workspace_{/*computes_digests=*/true};
};

TEST_F(ViewDecoderTest, BotsWithDifferentViewsDecodeAsTheSdkDoes) {
  struct Viewer {
    ViewDecoderComparison comparison;
    std::map<uint64_t, v1::VesselVersion> bases;
  };
  std::deque<Viewer> viewers;
  while (viewers.size() < 8) viewers.push_back({ViewDecoderComparison(workspace_)});
  std::vector<v1::VesselVersion> heads(40, base_);
  for (v1::VesselVersion& head : heads) head.set_vessel_id(random_.generate_bits());
  uint64_t version_count = 0;
  for (int round = 0; round < 150; ++round) {
    for (v1::VesselVersion& head : heads) head = generate_update(head, random_);
    for (auto& [comparison, bases] : viewers) {
      v1::ViewUpdate update;
      update.set_is_landing(random_.generate_bool(0.02));
      update.set_cut_distance_m(9);
      for (v1::VesselVersion version : heads) {
        const uint64_t id = version.vessel_id();
        if (random_.generate_bool(0.3)) {
          if (update.is_landing()) bases.erase(id);
          continue;
        }
        const auto [base, is_new] = bases.emplace(id, version);
        const std::string record = make_difference(std::exchange(base->second, version), version);
        if (is_new || random_.generate_bool(0.05)) {
          version.mutable_attributes()->set_owner_id(random_.generate_below(2));
          *update.add_versions() = version;
        } else if (random_.generate_bool(0.1)) {
          v1::VesselVersion& event = *update.add_versions() = parse_message<v1::VesselVersion>(
              "write_kind: WRITE_KIND_TRADE has_only_cargo: true attributes <cargo <good_id: 1>>");
          event.set_difference(record);
        } else {
          update.mutable_differences()->append(record);
        }
      }
      ASSERT_TRUE(comparison.compare_frame(encode_frame(update))) << round;
      version_count += workspace_.versions.size();
    }
  }
  EXPECT_LT(workspace_.cache.get_miss_count(), version_count * 3 / 4);
}

TEST_F(ViewDecoderTest, SameBytesAreDecodedAgainOnlyForAnotherBase) {
  v1::VesselVersion other_base = base_;
  other_base.mutable_state()->set_payload("abX");
  const std::string frame = encode_differences(make_difference(base_, base_));
  std::deque<ViewDecoderComparison> viewers;
  const auto count_misses = [&](const v1::VesselVersion& base) {
    const uint64_t previous_count = workspace_.cache.get_miss_count();
    EXPECT_TRUE(viewers.emplace_back(workspace_).compare_frame(encode_whole(base)));
    EXPECT_TRUE(viewers.back().compare_frame(frame));
    EXPECT_EQ(workspace_.versions.at(0)->get_payload(), base.state().payload());
    return workspace_.cache.get_miss_count() - previous_count;
  };
  EXPECT_EQ(count_misses(base_), 2);
  EXPECT_EQ(count_misses(base_), 0);
  EXPECT_EQ(count_misses(other_base), 2);
}

TEST_F(ViewDecoderTest, CachedDifferenceIsRefusedWithoutItsBase) {
  const std::string frame = encode_differences(make_difference(base_, base_));
  ViewDecoderComparison first(workspace_);
  ASSERT_TRUE(first.compare_frame(encode_whole(base_)) && first.compare_frame(frame));
  for (const char* removal :
       {"view <left_vessel_ids: 5>", "view <is_landing: true>", "welcome <>"}) {
    ViewDecoderComparison second(workspace_);
    ASSERT_TRUE(second.compare_frame(encode_whole(base_)));
    ASSERT_TRUE(second.compare_frame(parse_message<v1::ServerFrame>(removal).SerializeAsString()));
    EXPECT_FALSE(second.compare_frame(frame)) << removal;
  }
}

TEST_F(ViewDecoderTest, TruncatedRecordIsRefused) {
  for (int round = 0; round < 20; ++round) {
    const std::string record = make_difference(base_, generate_update(base_, random_));
    for (size_t size = 1; size <= record.size(); ++size) {
      ViewDecoderComparison viewer(workspace_);
      ASSERT_TRUE(viewer.compare_frame(encode_whole(base_)));
      EXPECT_EQ(viewer.compare_frame(encode_differences(record.substr(0, size))),
                size == record.size());
    }
  }
}

}  // namespace
}  // namespace subspace::bench
