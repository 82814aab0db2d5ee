#include "checker/stream_writer.h"

#include <utility>

#include "common/bytes.h"

namespace subspace::checker {
namespace {

// Small, because the sink's thread may share a core with the clients while it compresses a block.
constexpr size_t kBlockSize = size_t{32} * 1024;

bool is_update_acknowledgement(const v1::Reply& reply) {
  const v1::WriteResult& result = reply.write();
  return reply.has_write() && result.vessel_id() == 0 && result.stamp() == 0 &&
         result.partner_sequence() == 0;
}

}  // namespace

void StreamWriter::finish_block() {
  if (buffer_.empty()) return;
  sink_->add_block(buffer_);
  buffer_.clear();
}

StreamWriter::Connection StreamWriter::write_login(v1::Login login, bool is_read_back) {
  const Connection connection{.index = connection_count_++, .is_read_back = is_read_back};
  begin_entry(is_read_back ? EntryType::kReadBackLogin : EntryType::kLogin, connection,
              get_send_time());
  login.clear_token();
  append_message(login);
  return connection;
}

void StreamWriter::write_requests(Connection& connection, const v1::ClientFrame& frame) {
  const MonotonicTime now = get_send_time();
  for (const v1::Request& request : frame.requests()) {
    if (request.has_update()) {
      begin_entry(EntryType::kUpdate, connection, now);
      append_update(request.request_id(), request.update(), connection);
    } else {
      begin_entry(EntryType::kRequest, connection, now);
      v1::Request copy = request;
      compact_request(copy);
      append_message(copy);
    }
  }
}

void StreamWriter::write_frame(Connection& connection, const v1::ServerFrame& frame,
                               const ViewDigests* view_digests) {
  const int64_t time = frame.universe_time();
  begin_entry(EntryType::kFrame, connection, get_receive_time());
  append_signed_varint(buffer_, subtract_wrapping(connection.universe_time, time));
  connection.universe_time = time;

  if (frame.has_welcome()) append_message(FrameField::kWelcome, frame.welcome());
  if (frame.has_clock()) append_message(FrameField::kClock, frame.clock());
  if (frame.has_view()) append_view(frame.view(), view_digests, time);
  for (const v1::VesselVersion& version : frame.tracked_versions()) {
    begin_field(FrameField::kTrackedVersion);
    append_version(version, time);
  }
  for (const v1::Reply& reply : frame.replies()) append_reply(reply, connection);
  for (const auto& message : frame.chat_messages()) append_chat(FrameField::kChatMessage, message);
  for (const auto& message : frame.chat_redactions()) {
    append_chat(FrameField::kChatRedaction, message);
  }
  if (frame.has_disconnect()) append_message(FrameField::kDisconnect, frame.disconnect());
  begin_field(FrameField::kEnd);
}

void StreamWriter::begin_entry(EntryType type, const Connection& connection, MonotonicTime now) {
  if (buffer_.size() >= kBlockSize) finish_block();
  buffer_.push_back(static_cast<char>(type));
  append_varint(buffer_, connection.index);
  const auto elapsed = std::chrono::floor<std::chrono::microseconds>(now - previous_time_);
  append_signed_varint(buffer_, elapsed.count());
  previous_time_ += elapsed;
}

void StreamWriter::append_message(const google::protobuf::MessageLite& message) {
  append_varint(buffer_, message.ByteSizeLong());
  message.AppendToString(&buffer_);
}

void StreamWriter::append_message(FrameField field, const google::protobuf::MessageLite& message) {
  begin_field(field);
  append_message(message);
}

void StreamWriter::append_update(uint64_t request_id, const v1::Update& update,
                                 Connection& connection) {
  append_varint(buffer_, request_id);
  append_big_endian(buffer_, update.vessel_id());
  append_signed_varint(buffer_, subtract_wrapping(connection.universe_time, update.stamp()));
  append_varint(buffer_, update.expected_sequence());
  append_big_endian(buffer_, hash_state(update.state(), Form::kOriginal));
  const Motion previous = std::exchange(connection.motion, to_motion(update.state().motion()));
  const Motion motion = subtract_from(previous, connection.motion);
  append_varint(buffer_, motion.body_id);
  const bool has_plan = !update.flight_plan().legs().empty();
  append_varint(buffer_,
                (motion.is_landed ? kUpdateIsLanded : 0) | (has_plan ? kUpdateHasPlan : 0));
  for (const int64_t value : motion.position) append_signed_varint(buffer_, value);
  for (const int64_t value : motion.velocity) append_signed_varint(buffer_, value);
  for (const int32_t value : motion.thrust) append_signed_varint(buffer_, value);
  if (has_plan) append_message(update.flight_plan());
}

void StreamWriter::append_version(const v1::VesselVersion& version, int64_t base_time) {
  append_digest(make_digest(version, Form::kOriginal), base_time);
}

void StreamWriter::append_digest(const VersionDigest& digest, int64_t base_time) {
  ++version_count_;
  // No valid kind is as high.
  const uint64_t kind =
      std::min<uint64_t>(digest.kind, (kFirstRepetition - 1) >> kVersionKindShift);
  append_varint(buffer_, kind << kVersionKindShift |
                             (digest.attributes_hash != 0 ? kVersionHasAttributes : 0) |
                             (digest.event_hash != 0 ? kVersionHasEventHash : 0));
  append_big_endian(buffer_, digest.vessel_id);
  append_varint(buffer_, digest.sequence);
  append_big_endian(buffer_, digest.state_hash);
  if (digest.attributes_hash != 0) append_big_endian(buffer_, digest.attributes_hash);
  if (digest.event_hash != 0) append_big_endian(buffer_, digest.event_hash);
  // Last, because the bytes before it are the same for all receivers and compress as one match.
  append_signed_varint(buffer_, subtract_wrapping(base_time, digest.stamp));
}

void StreamWriter::append_shared_digest(const SharedDigest& digest, int64_t base_time) {
  const uint64_t distance = version_count_ - digest.copy_number;
  if (digest.copy_number != 0 && distance < kRepetitionWindow)
    return append_varint(buffer_, kFirstRepetition + distance);
  append_digest(digest.value, base_time);
  digest.copy_number = version_count_;
}

void StreamWriter::append_view(const v1::ViewUpdate& view, const ViewDigests* digests,
                               int64_t universe_time) {
  begin_field(FrameField::kView);
  append_varint(buffer_, static_cast<uint64_t>(view.status()) << kViewStatusShift |
                             (view.is_landing() ? kViewIsLanding : 0) |
                             (view.has_cut_distance_m() ? kViewIsCut : 0));
  if (view.is_landing()) append_message(view.focus());
  if (view.has_cut_distance_m()) append_varint(buffer_, view.cut_distance_m());
  if (digests != nullptr) {
    append_varint(buffer_, digests->size());
    for (const SharedDigest* digest : *digests) append_shared_digest(*digest, universe_time);
  } else {
    append_varint(buffer_, view.versions().size());
    for (const v1::VesselVersion& version : view.versions()) append_version(version, universe_time);
  }
  append_varint(buffer_, view.left_vessel_ids().size());
  for (const uint64_t vessel_id : view.left_vessel_ids()) append_big_endian(buffer_, vessel_id);
  if (!view.has_degradation()) return;
  begin_field(FrameField::kViewDegradation);
  append_varint(buffer_, view.degradation().far_lag_ms());
  append_varint(buffer_, view.degradation().near_set_size());
  append_varint(buffer_, view.degradation().max_view_size());
}

void StreamWriter::append_reply(const v1::Reply& reply, const Connection& connection) {
  if (is_update_acknowledgement(reply)) {
    begin_field(FrameField::kUpdateAcknowledgement);
    append_varint(buffer_, reply.request_id());
    append_varint(buffer_, reply.write().sequence());
    return;
  }
  v1::Reply copy;
  if (connection.is_read_back && !reply.operator_result().versions().empty()) {
    copy.set_request_id(reply.request_id());
    for (const v1::VesselVersion& version : reply.operator_result().versions()) {
      // The first version of a page stays whole: the event that set its attributes may be gone.
      if (version.write_kind() == v1::WRITE_KIND_UPDATE && copy.has_operator_result()) {
        begin_field(FrameField::kRetainedUpdate);
        append_version(version, std::exchange(retained_stamp_, version.stamp()));
      } else {
        *copy.mutable_operator_result()->add_versions() = version;
      }
    }
    copy.mutable_operator_result()->set_has_more_versions(
        reply.operator_result().has_more_versions());
  } else {
    copy = reply;
  }
  compact_reply(copy);
  append_message(FrameField::kReply, copy);
}

void StreamWriter::append_chat(FrameField field, const v1::ChatMessage& message) {
  const ChatDigest digest = make_digest(message);
  begin_field(field);
  append_big_endian(buffer_, digest.channel_hash);
  append_varint(buffer_, digest.sequence);
  append_varint(buffer_, digest.sender_id);
  append_big_endian(buffer_, digest.text_hash);
  append_varint(buffer_, digest.is_redacted ? 1 : 0);
}

}  // namespace subspace::checker
