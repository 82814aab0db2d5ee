#include "checker/stream_reader.h"

#include <fmt/format.h>

#include "checker/block_codec.h"
#include "checker/stream_format.h"
#include "common/bytes.h"

namespace subspace::checker {
namespace {

class EntryDecoder {
 public:
  explicit EntryDecoder(StreamVisitor& visitor) : visitor_(visitor) {}

  // False if an entry is malformed.
  bool visit_entries(std::string_view entries) {
    input_ = ByteReader(entries);
    while (!input_.is_empty()) {
      if (!visit_entry()) return false;
    }
    return true;
  }

 private:
  bool visit_entry() {
    const auto type = static_cast<EntryType>(input_.read_big_endian<uint8_t>());
    header_.connection_index = static_cast<uint32_t>(input_.read_varint());
    header_.real_time += std::chrono::microseconds(input_.read_signed_varint());
    if (type == EntryType::kLogin || type == EntryType::kReadBackLogin) {
      const auto login = read_message<v1::Login>();
      if (!is_valid() || header_.connection_index != universe_times_.size()) return false;
      universe_times_.push_back(0);
      motions_.emplace_back();
      visitor_.on_login(header_, login, type == EntryType::kReadBackLogin);
      return true;
    }
    if (header_.connection_index >= universe_times_.size()) return false;
    if (type == EntryType::kUpdate) {
      const RecordedUpdate update = read_update();
      if (is_valid()) visitor_.on_update(header_, update);
    } else if (type == EntryType::kRequest) {
      const auto request = read_message<v1::Request>();
      if (is_valid()) visitor_.on_request(header_, request);
    } else if (type == EntryType::kFrame) {
      read_frame();
      if (is_valid()) visitor_.on_frame(header_, frame_);
    } else {
      is_malformed_ = true;
    }
    return is_valid();
  }

  bool is_valid() const { return !is_malformed_ && !input_.has_failed(); }

  template <typename Message>
  Message read_message() {
    Message message;
    const std::string_view bytes = input_.read_length_prefixed();
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) is_malformed_ = true;
    return message;
  }

  int64_t read_time() {
    return subtract_wrapping(universe_times_[header_.connection_index],
                             input_.read_signed_varint());
  }

  RecordedUpdate read_update() {
    RecordedUpdate update{.request_id = input_.read_varint(),
                          .vessel_id = input_.read_big_endian<uint64_t>(),
                          .stamp = read_time(),
                          .expected_sequence = input_.read_varint(),
                          .state_hash = input_.read_big_endian<uint32_t>()};
    update.motion.body_id = static_cast<uint16_t>(input_.read_varint());
    const uint64_t flags = input_.read_varint();
    update.motion.is_landed = (flags & kUpdateIsLanded) != 0;
    for (int64_t& value : update.motion.position) value = input_.read_signed_varint();
    for (int64_t& value : update.motion.velocity) value = input_.read_signed_varint();
    for (int32_t& value : update.motion.thrust) {
      value = static_cast<int32_t>(input_.read_signed_varint());
    }
    Motion& previous = motions_[header_.connection_index];
    update.motion = previous = subtract_from(previous, update.motion);
    if ((flags & kUpdateHasPlan) != 0) update.plan = &(plan_ = read_message<v1::FlightPlan>());
    return update;
  }

  VersionDigest read_version(int64_t base_time) {
    const uint64_t flags = input_.read_varint();
    if (flags >= kFirstRepetition) return repeat_version(flags - kFirstRepetition);
    VersionDigest digest{.vessel_id = input_.read_big_endian<uint64_t>(),
                         .sequence = input_.read_varint(),
                         .kind = static_cast<v1::WriteKind>(flags >> kVersionKindShift),
                         .state_hash = input_.read_big_endian<uint32_t>()};
    if ((flags & kVersionHasAttributes) != 0) {
      digest.attributes_hash = input_.read_big_endian<uint32_t>();
    }
    if ((flags & kVersionHasEventHash) != 0) digest.event_hash = input_.read_big_endian<uint32_t>();
    digest.stamp = subtract_wrapping(base_time, input_.read_signed_varint());
    if (recent_versions_.size() < kRepetitionWindow) recent_versions_.emplace_back();
    return recent_versions_[version_count_++ % kRepetitionWindow] = digest;
  }

  VersionDigest repeat_version(uint64_t distance) {
    if (distance < recent_versions_.size())
      return recent_versions_[(version_count_ - 1 - distance) % kRepetitionWindow];
    is_malformed_ = true;
    return {};
  }

  void read_view() {
    RecordedView& view = frame_.view;
    const uint64_t flags = input_.read_varint();
    frame_.has_view = true;
    view.status = static_cast<v1::ViewStatus>(flags >> kViewStatusShift);
    view.is_landing = (flags & kViewIsLanding) != 0;
    if (view.is_landing) view.focus = read_message<v1::Focus>();
    view.cut_distance_m.reset();
    view.degradation.reset();
    if ((flags & kViewIsCut) != 0) view.cut_distance_m = input_.read_varint();
    view.versions.clear();
    for (uint64_t count = input_.read_varint(); count > 0 && is_valid(); --count) {
      view.versions.push_back(read_version(frame_.universe_time));
    }
    view.left_vessel_ids.clear();
    for (uint64_t count = input_.read_varint(); count > 0 && is_valid(); --count) {
      view.left_vessel_ids.push_back(input_.read_big_endian<uint64_t>());
    }
  }

  ChatDigest read_chat() {
    return {.channel_hash = input_.read_big_endian<uint64_t>(),
            .sequence = input_.read_varint(),
            .sender_id = input_.read_varint(),
            .text_hash = input_.read_big_endian<uint32_t>(),
            .is_redacted = input_.read_varint() != 0};
  }

  void read_field(FrameField field) {
    switch (field) {
      case FrameField::kWelcome:
        frame_.welcome = read_message<v1::Welcome>();
        break;
      case FrameField::kClock:
        frame_.clock = read_message<v1::Clock>();
        break;
      case FrameField::kView:
        read_view();
        break;
      case FrameField::kViewDegradation:
        frame_.view.degradation = ViewQuality{Milliseconds(input_.read_varint()),
                                              input_.read_varint(), input_.read_varint()};
        break;
      case FrameField::kTrackedVersion:
        frame_.tracked_versions.push_back(read_version(frame_.universe_time));
        break;
      case FrameField::kRetainedUpdate:
        frame_.retained_updates.push_back(read_version(retained_stamp_));
        retained_stamp_ = frame_.retained_updates.back().stamp;
        break;
      case FrameField::kUpdateAcknowledgement:
        frame_.acknowledgements.push_back({input_.read_varint(), input_.read_varint()});
        break;
      case FrameField::kReply:
        frame_.replies.push_back(read_message<v1::Reply>());
        break;
      case FrameField::kChatMessage:
        frame_.chat_messages.push_back(read_chat());
        break;
      case FrameField::kChatRedaction:
        frame_.chat_redactions.push_back(read_chat());
        break;
      case FrameField::kDisconnect:
        frame_.disconnect = read_message<v1::Error>();
        break;
      default:
        is_malformed_ = true;
    }
  }

  void read_frame() {
    frame_.universe_time = read_time();
    universe_times_[header_.connection_index] = frame_.universe_time;
    frame_.welcome.reset();
    frame_.clock.reset();
    frame_.has_view = false;
    frame_.tracked_versions.clear();
    frame_.retained_updates.clear();
    frame_.acknowledgements.clear();
    frame_.replies.clear();
    frame_.chat_messages.clear();
    frame_.chat_redactions.clear();
    frame_.disconnect.reset();
    while (is_valid()) {
      const auto field = static_cast<FrameField>(input_.read_big_endian<uint8_t>());
      if (field == FrameField::kEnd) break;
      read_field(field);
    }
  }

  ByteReader input_{std::string_view()};
  StreamVisitor& visitor_;
  bool is_malformed_ = false;
  EntryHeader header_;
  // The last stated time of each connection, against which its times are encoded.
  std::vector<int64_t> universe_times_;
  // The motion of the last update of each connection.
  std::vector<Motion> motions_;
  v1::FlightPlan plan_;
  int64_t retained_stamp_ = 0;
  // A ring.
  std::vector<VersionDigest> recent_versions_;
  uint64_t version_count_ = 0;
  RecordedFrame frame_;
};

}  // namespace

Status read_stream(const Stream& stream, StreamVisitor& visitor) {
  ByteReader input(stream.bytes);
  if (input.read_bytes(kStreamMagic.size()) != kStreamMagic) {
    return absl::InvalidArgumentError(fmt::format("{} is not a record stream", stream.name));
  }
  if (const uint64_t version = input.read_varint();
      version < kOldestStreamFormatVersion || version > kStreamFormatVersion) {
    return absl::InvalidArgumentError(
        fmt::format("{} has format version {}, but this program reads versions {} to {}",
                    stream.name, version, kOldestStreamFormatVersion, kStreamFormatVersion));
  }
  BlockDecompressor decompressor;
  EntryDecoder decoder(visitor);
  while (!input.is_empty()) {
    const size_t offset = stream.bytes.size() - input.get_remainder().size();
    const std::optional<std::string_view> entries = decompressor.read_block(input);
    if (!entries || !decoder.visit_entries(*entries)) {
      return absl::DataLossError(
          fmt::format("{} has a malformed or truncated block at byte {}", stream.name, offset));
    }
  }
  return absl::OkStatus();
}

}  // namespace subspace::checker
