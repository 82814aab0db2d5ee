#include "view/cache/timeline.h"

#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr size_t kVersionCount = 60;
constexpr int64_t kStampInterval = 10;

// Version `index` has the sequence `index + 1`, and is in effect until the next one.
UniverseTime get_stamp(size_t index) {
  return UniverseTime(static_cast<int64_t>(index + 1) * kStampInterval);
}

std::vector<HeldVersionPtr> make_history(std::mt19937& random) {
  VersionDecoder decoder(SolarSystem::get_built_in());
  std::vector<HeldVersionPtr> history;
  for (size_t index = 0; index < kVersionCount; ++index) {
    const Version version{
        .vessel = VesselId(1),
        .sequence = index + 1,
        .stamp = get_stamp(index),
        .write_kind = random() % 8 == 0 ? v1::WRITE_KIND_DOCK : v1::WRITE_KIND_UPDATE,
        .motion = {.body = kEarth},
        .attributes = std::make_shared<const Attributes>(v1::VesselAttributes())};
    std::string bytes;
    append_version_record(version, true, bytes);
    ByteReader reader(bytes);
    const VersionRecord record = read_version_record(reader);
    history.push_back(
        decoder.decode_version(record, decoder.decode_attributes(record.attributes.value())));
  }
  return history;
}

TEST(TimelineTest, OverlappingRunsYieldExactlyTheirVersionsAndEvents) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::vector<HeldVersionPtr> history = make_history(random);
    Timeline timeline;
    std::vector<bool> is_held(kVersionCount);
    for (int run = 0; run < 8; ++run) {
      const size_t first = random() % kVersionCount;
      const size_t end = std::min(first + 1 + random() % 20, kVersionCount);
      timeline.add_run(std::span(history).subspan(first, end - first), get_stamp(end), {});
      for (size_t index = first; index < end; ++index) is_held[index] = true;
      ASSERT_EQ(timeline.get_version_count(), std::ranges::count(is_held, true));

      for (size_t index = 0; index < kVersionCount; ++index) {
        const UniverseTime time = get_stamp(index) + 1ms;
        const Timeline::Selection selection = timeline.select_version(time, kEndOfClusterTime);
        ASSERT_EQ(selection.is_exact, is_held[index]);
        if (!is_held[index]) continue;
        const size_t gap_index =
            std::find(is_held.begin() + static_cast<ptrdiff_t>(index), is_held.end(), false) -
            is_held.begin();
        ASSERT_EQ(timeline.find_gap(time, get_stamp(index + 10)),
                  gap_index <= index + 10 ? std::optional(get_stamp(gap_index)) : std::nullopt);
        ASSERT_EQ(selection.version, history[index].get());
        ASSERT_EQ(selection.next_stamp, get_stamp(index + 1));
        // Each earlier version is the one that a table may still show.
        bool has_event = false;
        for (size_t shown = index; shown-- > 0 && is_held[shown];) {
          has_event |= history[shown + 1]->is_event;
          ASSERT_EQ(timeline.may_have_event(shown + 1, time), has_event);
        }
      }
    }
  }
}

// A gateway that is behind may apply the head that a feed sent for a subscription that has closed.
TEST(TimelineTest, HeadThatMissedWritesIsFollowedByAGap) {
  std::mt19937 random(1);
  const std::vector<HeldVersionPtr> history = make_history(random);
  for (const bool is_write : {true, false}) {
    for (const size_t next_index : {5, 6}) {
      Timeline timeline;
      timeline.add_head(history[4], history[4]->sequence, {});
      if (is_write) {
        timeline.add_successor(history[next_index]->sequence, get_stamp(next_index));
        timeline.add_head(history[11], history[next_index]->sequence, {});
      } else {
        timeline.add_run({&history[next_index], 1}, kEndOfTime, {});
      }
      const UniverseTime time = get_stamp(next_index) - 1ms;
      EXPECT_EQ(timeline.select_version(time, kEndOfClusterTime).is_exact, next_index == 5)
          << "is_write " << is_write << ", next_index " << next_index;
    }
  }
}

TEST(TimelineTest, RetainedVersionsOutliveTheirRun) {
  std::mt19937 random(1);
  Timeline timeline;
  timeline.add_run(make_history(random), kEndOfTime, MonotonicTime(1s));
  const UniverseTime start = get_stamp(10) + 1ms;
  timeline.retain_versions(start, get_stamp(20), MonotonicTime(3s));

  timeline.evict_versions(MonotonicTime(2s));
  EXPECT_EQ(timeline.find_gap(start, kMaxUniverseTime), get_stamp(21));
  EXPECT_FALSE(timeline.select_version(get_stamp(9), kEndOfClusterTime).is_exact);
  timeline.evict_versions(MonotonicTime(3s));
  EXPECT_EQ(timeline.get_version_count(), 1);
}

}  // namespace
}  // namespace subspace
