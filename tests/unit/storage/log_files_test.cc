// The write-ahead log on real files.
#include <gmock/gmock.h>

#include "storage/posix_file_system.h"
#include "storage/segment_writer.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

class LogFilesTest : public testing::Test {
 protected:
  // Recovers the log as a new process would, and returns its payloads.
  std::vector<std::string> reopen_log() {
    std::vector<std::string> payloads;
    const auto add_payload = [&](std::string_view payload) {
      payloads.emplace_back(payload);
      return absl::OkStatus();
    };
    const LogRecovery recovery = read_log(*files, add_payload).value();
    SUBSPACE_EXPECT_OK(recovery.corruption);
    writer = std::make_unique<SegmentWriter>(*files, WriteAheadLogOptions(), salt += 100);
    SUBSPACE_EXPECT_OK(writer->resume_log(recovery));
    return payloads;
  }

  // Appends `payload`, and then overwrites every block that this has changed.
  void append_and_scramble(std::string_view payload) {
    const auto file = files->open_file(make_segment_name(writer->get_current_segment())).value();
    const std::string before = file->read(0, file->get_size().value()).value();
    SUBSPACE_ASSERT_OK(writer->append_record(payload));
    for (size_t offset = 0; offset < before.size(); offset += kDiskBlockBytes) {
      if (file->read(offset, kDiskBlockBytes).value() == before.substr(offset, kDiskBlockBytes)) {
        continue;
      }
      SUBSPACE_ASSERT_OK(file->write(offset, std::string(kDiskBlockBytes, '#')));
    }
  }

  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> files = open_posix_file_system(directory.get_path()).value();
  uint64_t salt = 0;
  std::unique_ptr<SegmentWriter> writer;
};

TEST_F(LogFilesTest, InterruptedWriteDamagesNoEarlierRecord) {
  std::vector<std::string> expected = reopen_log();
  for (const size_t size : {1, 500, 4079, 4080, 4081, 9000}) {
    SUBSPACE_ASSERT_OK(writer->append_record(expected.emplace_back(size, 'x')));
    append_and_scramble("unacknowledged");
    ASSERT_EQ(reopen_log(), expected) << "size " << size;
  }
}

TEST_F(LogFilesTest, Version1SegmentIsReadAndNeverWritten) {
  constexpr size_t kSectorBytes = 512;
  std::vector<std::string> expected = {"first", "second", "third"};
  std::string segment = encode_segment_header({.number = SegmentNumber(7), .format_version = 1});
  segment.resize(kSectorBytes);
  for (const std::string& payload : expected) {
    segment += encode_log_record(/*salt=*/0, segment.size(), payload).substr(0, kSectorBytes);
  }
  const auto file = files->open_file(make_segment_name(SegmentNumber(7))).value();
  SUBSPACE_ASSERT_OK(file->write(0, segment));

  EXPECT_EQ(reopen_log(), expected);
  SUBSPACE_ASSERT_OK(writer->append_record(expected.emplace_back("fourth")));
  EXPECT_EQ(reopen_log(), expected);
  EXPECT_EQ(reopen_log(), expected);
  EXPECT_EQ(file->map().value()->get_bytes(), segment);
}

}  // namespace
}  // namespace subspace
