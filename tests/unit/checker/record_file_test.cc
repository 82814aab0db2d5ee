#include <gtest/gtest.h>

#include "checker/recorder.h"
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

}  // namespace
}  // namespace subspace::checker
