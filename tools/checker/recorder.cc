#include "checker/recorder.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "checker/stream_writer.h"

namespace subspace::checker {
namespace {

class RecordingObserver final : public ClientObserver {
 public:
  RecordingObserver(StreamWriter& writer, bool is_read_back, const ViewDigests* view_digests)
      : writer_(writer), is_read_back_(is_read_back), view_digests_(view_digests) {}

  // A connection enters the record with its Login.
  void on_connection_open(uint64_t, std::string_view) override {}

  void on_frame_sent(uint64_t number, const v1::ClientFrame& frame, std::string_view) override {
    if (frame.has_login()) connections_[number] = writer_.write_login(frame.login(), is_read_back_);
    if (!frame.requests().empty()) writer_.write_requests(connections_.at(number), frame);
  }

  void on_frame_received(uint64_t number, const v1::ServerFrame& frame, std::string_view) override {
    writer_.write_frame(connections_.at(number), frame, view_digests_);
  }

  void on_connection_close(uint64_t number, const v1::Error&) override {
    connections_.erase(number);
  }

 private:
  StreamWriter& writer_;
  bool is_read_back_;
  const ViewDigests* view_digests_;
  boost::container::small_flat_map<uint64_t, StreamWriter::Connection, 1> connections_;
};

}  // namespace

Recorder::Recorder(TimeSource time_source, std::unique_ptr<BlockSink> sink,
                   Duration clock_uncertainty)
    : writer_(std::make_unique<StreamWriter>(
          RecorderClock{std::move(time_source), clock_uncertainty}, std::move(sink))) {}

Recorder::~Recorder() = default;

StatusOr<std::unique_ptr<Recorder>> Recorder::open(const std::filesystem::path& directory,
                                                   const std::string& name, RecorderClock clock) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + directory.string());
  SUBSPACE_ASSIGN_OR_RETURN(auto sink,
                            open_file_sink(directory / (name + std::string(kStreamExtension))));
  return std::make_unique<Recorder>(std::move(clock.time_source), std::move(sink),
                                    clock.uncertainty);
}

ClientObserver* Recorder::add_observer(const ViewDigests* view_digests) {
  return observers_.emplace_back(std::make_unique<RecordingObserver>(*writer_, false, view_digests))
      .get();
}

ClientObserver* Recorder::add_read_back_observer() {
  return observers_.emplace_back(std::make_unique<RecordingObserver>(*writer_, true, nullptr))
      .get();
}

Record Recorder::get_record() const {
  writer_->finish_block();
  const auto bytes = std::make_shared<const std::string>(writer_->get_sink().get_bytes());
  return {Stream{"memory", *bytes, bytes}};
}

Status Recorder::flush() {
  writer_->finish_block();
  return writer_->get_sink().flush();
}

}  // namespace subspace::checker
