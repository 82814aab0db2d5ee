#include "shard/records/record_set.h"

#include "shard/records/record_codec.h"

namespace subspace {

Status RecordSet::load_records(const KeyValueReader& store) {
  const std::string prefix = make_shard_prefix(shard_);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kState);
  for (cursor->seek_at_or_after(prefix);
       cursor->is_valid() && cursor->get_key().starts_with(prefix); cursor->move_next()) {
    ByteReader key(cursor->get_key().substr(prefix.size()));
    const auto kind = static_cast<RecordKind>(key.read_big_endian<uint8_t>());
    SUBSPACE_RETURN_IF_ERROR(load_record(kind, key.get_remainder(), cursor->get_value()));
  }
  return cursor->get_status();
}

Status RecordSet::load_record(RecordKind kind, std::string_view key, std::string_view value) {
  if (kind == RecordKind::kFormatVersion) {
    const uint64_t version = ByteReader(value).read_varint();
    stored_version_ = static_cast<uint8_t>(version);
    if (is_supported_shard_format(version)) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("shard {} is stored in format version {}; this program reads versions {} to {}",
                    shard_, version, kOldestShardFormatVersion, kShardFormatVersion));
  }
  const auto table = tables_.find(kind);
  if (table != tables_.end() && table->second->load_record(key, value, stored_version_)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(
      fmt::format("shard {} has a malformed record of kind {}", shard_, static_cast<int>(kind)));
}

RecordChanges RecordSet::collect_changes() {
  RecordChanges changes(last_change_bytes_ + last_change_bytes_ / 4);
  changes.put_record(make_prefix(RecordKind::kFormatVersion), kEmptyRecordKey, kShardFormatVersion);
  for (const auto& [kind, table] : tables_) table->collect_changes(make_prefix(kind), changes);
  last_change_bytes_ = changes.get_byte_count();
  return changes;
}

std::string RecordSet::make_prefix(RecordKind kind) const {
  return make_shard_prefix(shard_) + static_cast<char>(kind);
}

}  // namespace subspace
