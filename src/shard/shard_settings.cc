#include "shard/shard_settings.h"

#include <algorithm>

namespace subspace {

ShardSettings::ShardSettings(RecordSet& records, v1::Settings founding_settings, uint64_t epoch)
    : epoch_(epoch),
      settings_(std::move(founding_settings)),
      last_change_(records, RecordKind::kSettings) {}

StatusOr<std::optional<SetSettingsCommand>> ShardSettings::decode_last_change(
    std::string_view record, uint8_t format_version, uint64_t epoch) {
  Change change;
  if (!decode_versioned_record(record, format_version, change)) {
    return absl::DataLossError("the settings record of a shard is malformed");
  }
  return change.epoch == epoch ? std::optional(change.command) : std::nullopt;
}

void ShardSettings::select_stored_settings() {
  if (get_version() != 0) settings_ = last_change_.get().command.settings;
}

uint64_t ShardSettings::get_version() const {
  return last_change_.get().epoch == epoch_ ? last_change_.get().command.settings_version : 0;
}

void ShardSettings::apply_change(const SetSettingsCommand& command, ClusterTime now) {
  last_change_.get_mutable() = {epoch_, command, get_chat_expiry_time(now)};
  settings_ = command.settings;
}

std::optional<ClusterTime> ShardSettings::get_chat_expiry_time(ClusterTime now) const {
  std::optional<ClusterTime> expiry_time;
  if (settings_.chat_retention_ms() >= 0)
    expiry_time = now - Milliseconds(settings_.chat_retention_ms());
  return std::max(expiry_time, last_change_.get().chat_expiry_time);
}

}  // namespace subspace
