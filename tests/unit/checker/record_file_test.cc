#include <numeric>

#include <gtest/gtest.h>

#include "checker/recorder.h"
#include "checker/stream_format.h"
#include "checker/stream_reader.h"
#include "support/temporary_directory.h"

namespace subspace::checker {
namespace {

class UpdateCollector final : public StreamVisitor {
 public:
  explicit UpdateCollector(std::vector<uint64_t>& vessel_ids) : vessel_ids_(vessel_ids) {}

  void on_update(const EntryHeader&, const RecordedUpdate& update) override {
    vessel_ids_.push_back(update.vessel_id);
  }

 private:
  std::vector<uint64_t>& vessel_ids_;
};

TEST(RecordFileTest, ReadsBackManyBlocksInOrder) {
  const TemporaryDirectory directory;
  const auto recorder = Recorder::open(directory.get_path(), "stream").value();
  ClientObserver& observer = *recorder->add_observer();
  v1::ClientFrame frame;
  frame.mutable_login();
  observer.on_frame_sent(1, frame, {});
  frame.clear_login();
  v1::Update& update = *frame.add_requests()->mutable_update();
  std::vector<uint64_t> expected_ids;
  for (uint64_t index = 0; index < 20'000; ++index) {
    update.set_vessel_id(expected_ids.emplace_back(hash_sample(1, 1, index)));
    observer.on_frame_sent(1, frame, {});
  }
  ASSERT_TRUE(recorder->flush().ok());

  std::vector<uint64_t> vessel_ids;
  UpdateCollector collector(vessel_ids);
  ASSERT_TRUE(read_stream(open_record(directory.get_path()).value().at(0), collector).ok());
  EXPECT_EQ(vessel_ids, expected_ids);
}

TEST(RecordFileTest, ReadsBackSharedDigestsOfAnyAge) {
  struct VersionCollector final : StreamVisitor {
    void on_frame(const EntryHeader&, const RecordedFrame& frame) override {
      versions.insert(versions.end(), frame.view.versions.begin(), frame.view.versions.end());
    }
    std::vector<VersionDigest> versions;
  };
  std::vector<SharedDigest> shared(kRepetitionWindow + 1);
  for (uint32_t index = 0; index < shared.size(); ++index)
    shared[index].value = {index, index + 1, index * 3, v1::WRITE_KIND_TRADE, index + 2, index % 2};
  // Nothing is repeated at first. Then come the longest distance, one beyond it, and random ones.
  std::vector<size_t> indexes(shared.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  indexes.insert(indexes.end(), {1, 0, 0});
  for (uint64_t item = 0; item < 1000; ++item)
    indexes.push_back(hash_sample(1, 1, item) % shared.size());

  Recorder recorder([] { return MonotonicTime(); });
  ViewDigests digests;
  ClientObserver& observer = *recorder.add_observer(&digests);
  v1::ClientFrame login;
  login.mutable_login();
  observer.on_frame_sent(1, login, {});
  v1::ServerFrame frame;
  frame.mutable_view();
  std::vector<VersionDigest> expected;
  for (const size_t index : indexes) {
    digests = {&shared[index]};
    expected.push_back(shared[index].value);
    frame.set_universe_time(frame.universe_time() + 1);
    observer.on_frame_received(1, frame, {});
  }
  EXPECT_EQ(shared[0].copy_number, shared.size() + 1);

  VersionCollector collector;
  ASSERT_TRUE(read_stream(recorder.get_record().at(0), collector).ok());
  EXPECT_TRUE(collector.versions == expected);
}

}  // namespace
}  // namespace subspace::checker
