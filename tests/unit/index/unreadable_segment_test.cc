#include <filesystem>

#include <gtest/gtest.h>

#include "index/segment_file.h"
#include "storage/posix_file_system.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"
#include "unit/index/tube_generator.h"

namespace subspace {
namespace {

// A page beyond the end of a truncated file raises SIGBUS, as an unreadable sector does.
TEST(UnreadableSegmentTest, IsReportedAsDamaged) {
  const TemporaryDirectory directory;
  const auto files = open_posix_file_system(directory.get_path()).value();
  const SolarSystem& system = SolarSystem::get_built_in();
  TubeGenerator generator(1);
  std::vector<IndexEntry> entries(1000);
  for (IndexEntry& entry : entries) entry = {VesselId(1), generator.draw_query()};
  for (const bool has_read_before : {false, true}) {
    const auto segment = SegmentFile::create(*files, "segment", system, entries).value();
    std::vector<IndexEntry> output;
    if (has_read_before) segment->append_all_entries(output);
    SUBSPACE_ASSERT_OK(segment->get_status());
    std::filesystem::resize_file(directory.get_path() / "segment", 0);
    segment->append_all_entries(output);
    EXPECT_TRUE(absl::IsDataLoss(segment->get_status()));
    EXPECT_THAT(segment->get_status(), FailsWith("the disk cannot read a part of segment"));
  }
}

}  // namespace
}  // namespace subspace
