#pragma once

#include <memory>
#include <string>

#include "checker/block_sink.h"
#include "checker/digest.h"
#include "checker/recorder.h"
#include "checker/stream_format.h"

namespace subspace::checker {

// Encodes the format of stream_format.h.
class StreamWriter {
 public:
  struct Connection {
    uint32_t index = 0;
    bool is_read_back = false;
    int64_t universe_time = 0;
    // Of the last update, against which the next is encoded.
    Motion motion;
  };

  StreamWriter(RecorderClock clock, std::unique_ptr<BlockSink> sink)
      : clock_(std::move(clock)), sink_(std::move(sink)) {}

  // Passes the buffered entries to the sink.
  void finish_block();
  BlockSink& get_sink() { return *sink_; }

  Connection write_login(v1::Login login, bool is_read_back);
  void write_requests(Connection& connection, const v1::ClientFrame& frame);
  // Unless `view_digests` is null, it stands for the versions of the view.
  void write_frame(Connection& connection, const v1::ServerFrame& frame,
                   const ViewDigests* view_digests = nullptr);

 private:
  MonotonicTime get_send_time() const { return clock_.time_source() - clock_.uncertainty; }
  MonotonicTime get_receive_time() const { return clock_.time_source() + clock_.uncertainty; }
  void begin_entry(EntryType type, const Connection& connection, MonotonicTime now);
  void begin_field(FrameField field) { buffer_.push_back(static_cast<char>(field)); }
  void append_message(const google::protobuf::MessageLite& message);
  void append_message(FrameField field, const google::protobuf::MessageLite& message);
  void append_update(uint64_t request_id, const v1::Update& update, Connection& connection);
  void append_version(const v1::VesselVersion& version, int64_t base_time);
  void append_digest(const VersionDigest& digest, int64_t base_time);
  void append_shared_digest(const SharedDigest& digest, int64_t base_time);
  void append_view(const v1::ViewUpdate& view, const ViewDigests* digests, int64_t universe_time);
  void append_reply(const v1::Reply& reply, const Connection& connection);
  void append_chat(FrameField field, const v1::ChatMessage& message);

  RecorderClock clock_;
  std::unique_ptr<BlockSink> sink_;
  MonotonicTime previous_time_;
  int64_t retained_stamp_ = 0;
  uint64_t version_count_ = 0;
  uint32_t connection_count_ = 0;
  std::string buffer_;
};

}  // namespace subspace::checker
