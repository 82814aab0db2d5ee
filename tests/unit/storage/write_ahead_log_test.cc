#include "storage/write_ahead_log.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kSalt = 7;

std::string make_segment(std::initializer_list<std::string_view> payloads) {
  std::string segment = encode_segment_header({.number = SegmentNumber(1), .salt = kSalt});
  for (const auto payload : payloads) segment += encode_log_record(kSalt, segment.size(), payload);
  return segment;
}

TEST(LogFormatTest, RecordIsValidOnlyWithItsSaltAndOffset) {
  std::string segment = make_segment({"first", "second"});
  EXPECT_THAT(decode_log_records({.salt = kSalt}, segment).payloads,
              ElementsAre("first", "second"));
  EXPECT_THAT(decode_log_records({.salt = kSalt + 1}, segment).payloads, IsEmpty());
  EXPECT_FALSE(decode_log_records({.salt = kSalt + 1}, segment).has_record_after_end);
  segment.erase(kDiskBlockBytes, kDiskBlockBytes);
  EXPECT_THAT(decode_log_records({.salt = kSalt}, segment).payloads, IsEmpty());
}

TEST(LogFormatTest, EveryBitFlipBeforeTheLastRecordIsDetected) {
  const std::string payload(kDiskBlockBytes - 16, 'x');  // leaves no padding
  for (size_t bit = 0; bit < 2 * kDiskBlockBytes * 8; ++bit) {
    if (bit == kSegmentHeaderBytes * 8) bit = kDiskBlockBytes * 8;  // skips the header's padding
    std::string segment = make_segment({payload, payload});
    segment[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_TRUE(absl::IsDataLoss(decode_segment_header(segment).status()) ||
                decode_log_records({.salt = kSalt}, segment).has_record_after_end)
        << "bit " << bit;
  }
}

TEST(LogFormatTest, TruncatedRecordIsATornTail) {
  const std::string segment = make_segment({"first", std::string(1000, 'x')});
  for (size_t size = 0; size < 2 * kDiskBlockBytes + 1000; ++size) {
    const auto records =
        decode_log_records({.salt = kSalt}, std::string_view(segment).substr(0, size));
    EXPECT_EQ(records.payloads.size(), size >= kDiskBlockBytes + 21 ? 1 : 0);
    EXPECT_FALSE(records.has_record_after_end);
  }
}

TEST(LogFormatTest, UnknownVersionIsRefusedAndNotTakenForCorruption) {
  std::string header = make_segment({}).substr(0, kSegmentHeaderBytes - 8);
  header[11] = 3;
  append_big_endian<uint64_t>(header, XXH3_64bits(header.data(), header.size()));
  const Status status = decode_segment_header(header).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(status.ToString(), HasSubstr("version 3 is not supported"));
}

// A log on a simulated machine whose record n holds make_payload(n).
class LogFixture {
 public:
  explicit LogFixture(uint64_t seed = 1, size_t max_spare_count = 1)
      : max_spare_segments(max_spare_count), simulation(seed) {
    reopen_log();
  }

  static std::string make_payload(uint64_t number) {
    std::string payload;
    append_varint(payload, number);
    return payload.append(number * 397 % 1500 * 8, 'x');
  }

  // Recovers the log in a new process, and continues its numbering.
  void reopen_log() {
    if (machine.is_running()) machine.kill_process();
    log.reset();
    machine.start_process();
    failure = absl::OkStatus();
    recovered_count = next_number = 0;
    recovery = read_log(machine.get_file_system(), [this](std::string_view payload) {
                 if (recovered_count++ == 0) next_number = ByteReader(payload).read_varint();
                 EXPECT_EQ(payload, make_payload(next_number++));
                 return absl::OkStatus();
               }).value();
    const WriteAheadLogOptions options{.segment_bytes = 8 * kDiskBlockBytes,
                                       .prewrite_bytes = 2 * kDiskBlockBytes,
                                       .max_spare_segments = max_spare_segments};
    const auto on_failure = [this](const Status& status) { failure = status; };
    log = WriteAheadLog::open(machine.get_loop(), machine.get_file_system(), options, recovery,
                              on_failure)
              .value();
  }

  // Returns false if a record does not become durable.
  bool commit_records(int count) {
    for (; count > 0; --count) {
      const uint64_t number = next_number;
      log->get_append_buffer() += make_payload(number);
      log->commit([this] { ++next_number; });
      if (!simulation.run_until([&] { return next_number > number; }, 1s)) return false;
    }
    return true;
  }

  size_t count_files(std::string_view prefix) {
    return std::ranges::count_if(machine.get_file_system().list_files().value(),
                                 [&](const std::string& name) { return name.starts_with(prefix); });
  }

  const size_t max_spare_segments;
  Simulation simulation;
  SimulatedMachine machine{simulation, "node"};
  std::unique_ptr<WriteAheadLog> log;
  LogRecovery recovery;
  Status failure;
  uint64_t recovered_count = 0;
  uint64_t next_number = 0;
};

TEST(WriteAheadLogTest, CommitsShareOneSyncAndCompleteInOrder) {
  LogFixture fixture;
  std::vector<int> completions;
  for (const int number : {1, 2, 3}) {
    fixture.log->get_append_buffer() += "bytes";
    fixture.log->commit([&, number] { completions.push_back(number); });
  }
  EXPECT_THAT(completions, IsEmpty());
  fixture.simulation.run_for(1s);
  EXPECT_THAT(completions, ElementsAre(1, 2, 3));
  EXPECT_EQ(fixture.log->get_sync_count(), 1);
}

bool contains_bytes(FileSystem& files, std::string_view bytes) {
  return std::ranges::any_of(files.list_files().value(), [&](const std::string& name) {
    return files.open_file(name).value()->read(0, 1 << 20)->find(bytes) != std::string::npos;
  });
}

// Depending on `later_record_count`, the text is in the current segment, a spare or a reused file.
TEST(WriteAheadLogTest, ReleasedTextLeavesAnIdleLogAfterThePurgeIntervalOrARestart) {
  for (int index = 0; index < 16; ++index) {
    const int later_record_count = index / 2;
    const bool restarts = index % 2 == 1;
    LogFixture fixture;
    const auto commit_and_release = [&] {
      ASSERT_TRUE(fixture.commit_records(1));
      fixture.log->release_segments_before(fixture.log->get_current_segment());
      fixture.simulation.run_for(1s);
    };
    for (int count = 0; count < 4 + later_record_count; ++count) commit_and_release();
    const std::string text = LogFixture::make_payload(3);
    ASSERT_TRUE(later_record_count > 4 || contains_bytes(fixture.machine.get_file_system(), text));

    restarts ? fixture.reopen_log() : fixture.simulation.run_for(6h);
    commit_and_release();
    EXPECT_FALSE(contains_bytes(fixture.machine.get_file_system(), text)) << "case " << index;
  }
}

TEST(WriteAheadLogTest, PowerLossAtAnyOperationKeepsEveryCommittedRecord) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    LogFixture fixture(seed, /*max_spare_count=*/1 + seed % 3 * 4);
    for (const uint64_t operation_count : {seed % 200, seed % 37}) {
      fixture.machine.cut_power_after_disk_operations(operation_count);
      while (fixture.commit_records(10)) {
        fixture.log->release_segments_before(fixture.log->get_current_segment());
      }
      const uint64_t committed_count = fixture.next_number;
      fixture.reopen_log();
      ASSERT_EQ(fixture.recovery.corruption, absl::OkStatus());
      ASSERT_GE(fixture.next_number, committed_count);
      ASSERT_LE(fixture.next_number, committed_count + 1);
    }
  }
}

TEST(WriteAheadLogTest, PowerLossDuringRecoveryKeepsEveryCommittedRecord) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    LogFixture fixture(seed);
    ASSERT_TRUE(fixture.commit_records(3));
    SimulatedMachine& machine = fixture.machine;
    machine.kill_process();
    fixture.log.reset();
    machine.start_process();
    FileSystem& files = machine.get_file_system();
    const auto recovery = read_log(files, [](std::string_view) { return absl::OkStatus(); });
    machine.cut_power_after_disk_operations(seed % 12);
    WriteAheadLog::open(machine.get_loop(), files, {}, recovery.value(), nullptr).IgnoreError();

    fixture.reopen_log();
    ASSERT_EQ(fixture.recovery.corruption, absl::OkStatus());
    ASSERT_EQ(fixture.recovered_count, 3);
  }
}

TEST(WriteAheadLogTest, ReleasedSegmentsAreReusedOrRemoved) {
  LogFixture fixture;
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(fixture.commit_records(10));
    fixture.log->release_segments_before(fixture.log->get_current_segment());
  }
  fixture.simulation.run_for(1s);
  EXPECT_EQ(fixture.machine.get_file_system().list_files()->size(), 2);
}

TEST(WriteAheadLogTest, CommitOvertakesTheReleaseOfManySegments) {
  LogFixture fixture;
  while (fixture.log->get_current_segment().value < 20) ASSERT_TRUE(fixture.commit_records(1));
  fixture.log->release_segments_before(fixture.log->get_current_segment());
  ASSERT_TRUE(fixture.commit_records(1));
  EXPECT_GE(fixture.count_files("log-"), 18);
  fixture.simulation.run_for(1s);
  EXPECT_LE(fixture.count_files("log-"), 2);
}

TEST(WriteAheadLogTest, SpareFilesFollowTheSegmentsStartedBetweenReleases) {
  LogFixture fixture(/*seed=*/1, /*max_spare_count=*/64);
  const auto start_and_release = [&](uint64_t segment_count) {
    const uint64_t last_segment = fixture.log->get_current_segment().value + segment_count;
    while (fixture.log->get_current_segment().value < last_segment)
      ASSERT_TRUE(fixture.commit_records(1));
    fixture.log->release_segments_before(fixture.log->get_current_segment());
    fixture.simulation.run_for(1s);
  };
  for (int cycle = 0; cycle < 3; ++cycle) {
    start_and_release(20);
    EXPECT_EQ(fixture.count_files(kSpareSegmentPrefix), 20);
  }
  start_and_release(1);
  EXPECT_EQ(fixture.count_files(kSpareSegmentPrefix), 3);
}

TEST(WriteAheadLogTest, FailedSyncIsFinalAndARecoveredRecordIsMadeDurable) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    LogFixture fixture(seed);
    ASSERT_TRUE(fixture.commit_records(2));
    fixture.machine.get_disk().fail_next_sync();
    EXPECT_FALSE(fixture.commit_records(1));
    EXPECT_FALSE(fixture.failure.ok());
    EXPECT_FALSE(fixture.commit_records(1));

    fixture.reopen_log();
    const uint64_t recovered_count = fixture.recovered_count;
    fixture.machine.cut_power();
    fixture.reopen_log();
    EXPECT_EQ(fixture.recovery.corruption, absl::OkStatus());
    EXPECT_EQ(fixture.recovered_count, recovered_count);
  }
}

TEST(WriteAheadLogTest, CorruptionInAnySegmentIsReportedOnceAndTheLogContinues) {
  for (const uint64_t offset : {size_t{20}, kDiskBlockBytes + 8}) {
    for (SegmentNumber segment(1); segment.value <= 4; ++segment.value) {
      LogFixture fixture;
      while (fixture.log->get_current_segment().value < 4) ASSERT_TRUE(fixture.commit_records(1));
      ASSERT_TRUE(fixture.commit_records(1));
      fixture.machine.get_disk().corrupt_file(make_segment_name(segment), offset);
      fixture.reopen_log();
      EXPECT_TRUE(absl::IsDataLoss(fixture.recovery.corruption));

      const uint64_t expected_count = fixture.recovered_count + 20;
      ASSERT_TRUE(fixture.commit_records(20));
      fixture.reopen_log();
      EXPECT_EQ(fixture.recovery.corruption, absl::OkStatus());
      EXPECT_EQ(fixture.recovered_count, expected_count);
    }
  }
}

TEST(WriteAheadLogTest, MissingSegmentIsCorruption) {
  LogFixture fixture;
  ASSERT_TRUE(fixture.commit_records(20));
  ASSERT_TRUE(
      fixture.machine.get_file_system().remove_file(make_segment_name(SegmentNumber(2))).ok());
  fixture.reopen_log();
  EXPECT_THAT(fixture.recovery.corruption.ToString(), HasSubstr("segment is missing"));
}

}  // namespace
}  // namespace subspace
