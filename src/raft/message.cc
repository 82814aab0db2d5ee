#include "raft/message.h"

#include <tuple>

#include <boost/mp11/algorithm.hpp>

namespace subspace {
namespace {

constexpr uint8_t kFormatVersion = 1;

// The fields of each message body, in wire order.
template <typename Body>
auto tie_fields(Body& body) {
  using Type = std::remove_const_t<Body>;
  if constexpr (std::same_as<Type, AppendRequest>) {
    return std::tie(body.previous, body.commit_index, body.sequence, body.entries,
                    body.replicated_index);
  } else if constexpr (std::same_as<Type, AppendResponse>) {
    return std::tie(body.sequence, body.match_index);
  } else if constexpr (std::same_as<Type, AppendRejection>) {
    return std::tie(body.sequence, body.hint);
  } else if constexpr (std::same_as<Type, VoteRequest>) {
    return std::tie(body.kind, body.incarnation, body.last_position);
  } else if constexpr (std::same_as<Type, VoteResponse>) {
    return std::tie(body.kind, body.incarnation, body.is_granted);
  } else if constexpr (std::same_as<Type, ReadIndexRequest>) {
    return std::tie(body.incarnation, body.read_id);
  } else if constexpr (std::same_as<Type, ReadIndexResponse>) {
    return std::tie(body.incarnation, body.read_id, body.index);
  } else if constexpr (std::same_as<Type, RecoveryRequest>) {
    return std::tie(body.nonce);
  } else if constexpr (std::same_as<Type, RecoveryResponse>) {
    return std::tie(body.nonce, body.has_replica, body.is_leader, body.last_position,
                    body.commit_position, body.committed_configuration, body.latest_configuration);
  } else {
    static_assert(std::is_empty_v<Type>);
    return std::tie();
  }
}

using EntryList = decltype(AppendRequest::entries);

struct FieldWriter {
  void write(uint64_t value) { append_varint(output, value); }
  void write(LogIndex index) { write(index.value); }
  void write(VoteKind kind) { write(static_cast<uint8_t>(kind)); }
  void write(LogPosition position) { encode_log_position(position, output); }
  void write(const RaftConfiguration& configuration) {
    encode_configuration(configuration, output);
  }
  void write(const EntryList& entries) {
    write(entries.size());
    for (const RaftEntry& entry : entries) encode_raft_entry(entry, output);
  }

  std::string& output;
};

struct FieldReader {
  void read(uint64_t& value) { value = input.read_varint(); }
  void read(LogIndex& index) { read(index.value); }
  void read(bool& flag) { flag = read_at_most(1) != 0; }
  void read(VoteKind& kind) {
    kind = static_cast<VoteKind>(read_at_most(static_cast<uint8_t>(VoteKind::kTransfer)));
  }
  void read(LogPosition& position) { position = decode_log_position(input); }
  void read(RaftConfiguration& configuration) {
    configuration = unwrap(decode_configuration(input));
  }
  void read(EntryList& entries) {
    const uint64_t entry_count = input.read_varint();
    while (is_valid && entries.size() < entry_count)
      entries.push_back(unwrap(decode_raft_entry(input)));
  }

  uint64_t read_at_most(uint64_t limit) {
    const uint64_t value = input.read_varint();
    is_valid &= value <= limit;
    return value;
  }

  template <typename Value>
  Value unwrap(std::optional<Value> value) {
    is_valid &= value.has_value();
    return std::move(value).value_or(Value());
  }

  ByteReader& input;
  bool is_valid = true;
};

bool has_ordered_entries(const AppendRequest& request, Term leader_term) {
  LogPosition previous = request.previous;
  for (const RaftEntry& entry : request.entries) {
    if (entry.index <= previous.index || entry.index != previous.index + 1 ||
        entry.term < previous.term) {
      return false;
    }
    previous = entry.get_position();
  }
  return previous.term <= leader_term;
}

}  // namespace

void encode_raft_message(const RaftMessage& message, std::string& output) {
  FieldWriter writer{output};
  writer.write(kFormatVersion);
  writer.write(message.body.index());
  writer.write(message.term.value);
  const auto write_fields = [&](const auto&... fields) { (writer.write(fields), ...); };
  std::visit([&](const auto& body) { std::apply(write_fields, tie_fields(body)); }, message.body);
}

StatusOr<RaftMessage> decode_raft_message(NodeId sender, ByteReader& reader) {
  constexpr size_t kTypeCount = std::variant_size_v<RaftMessage::Body>;
  if (const uint64_t version = reader.read_varint(); version != kFormatVersion) {
    return absl::InvalidArgumentError(
        fmt::format("Raft message from node {} has format version {}; expected {}", sender, version,
                    kFormatVersion));
  }
  FieldReader field_reader{reader};
  const uint64_t type = field_reader.read_at_most(kTypeCount - 1);
  RaftMessage message{.peer = sender, .term = Term(reader.read_varint())};
  if (field_reader.is_valid) {
    const auto read_fields = [&](auto&... fields) { (field_reader.read(fields), ...); };
    boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) {
      std::apply(read_fields, tie_fields(message.body.emplace<index>()));
    });
  }
  const auto* append = std::get_if<AppendRequest>(&message.body);
  if (!field_reader.is_valid || reader.has_failed() ||
      (append && !has_ordered_entries(*append, message.term))) {
    return absl::InvalidArgumentError(
        fmt::format("Raft message of type {} from node {} is malformed", type, sender));
  }
  return message;
}

}  // namespace subspace
