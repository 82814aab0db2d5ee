#pragma once

#include <fstream>
#include <string>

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
  };

  explicit StreamWriter(TimeSource time_source);

  // Without a file, the buffer keeps the whole stream.
  Status open_file(const std::filesystem::path& path);
  Status flush();
  const std::string& get_buffer() const { return buffer_; }

  Connection write_login(v1::Login login, bool is_read_back);
  void write_requests(const Connection& connection, const v1::ClientFrame& frame);
  void write_frame(Connection& connection, const v1::ServerFrame& frame);

 private:
  void begin_entry(EntryType type, const Connection& connection, MonotonicTime now);
  void begin_field(FrameField field) { buffer_.push_back(static_cast<char>(field)); }
  void append_message(const google::protobuf::MessageLite& message);
  void append_message(FrameField field, const google::protobuf::MessageLite& message);
  void append_update(uint64_t request_id, const v1::Update& update, int64_t universe_time);
  void append_version(const v1::VesselVersion& version, int64_t universe_time);
  void append_view(const v1::ViewUpdate& view, int64_t universe_time);
  void append_reply(const v1::Reply& reply, const Connection& connection);
  void append_chat(FrameField field, const v1::ChatMessage& message);

  TimeSource time_source_;
  MonotonicTime previous_time_;
  uint32_t connection_count_ = 0;
  std::string buffer_;
  std::filesystem::path path_;
  std::ofstream file_;
  Status status_;
};

}  // namespace subspace::checker
