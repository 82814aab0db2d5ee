#pragma once

#include <optional>

#include "shard/records/command.h"
#include "shard/records/record_map.h"

namespace subspace {

// The settings by which a shard decides. They are replicated state, unlike the node's, so that all
// replicas switch at the same log entry.
class ShardSettings {
 public:
  // `founding_settings` apply until the first change in `epoch`. A restore begins a new epoch, so
  // its settings override those in the backup.
  ShardSettings(RecordSet& records, v1::Settings founding_settings, uint64_t epoch);

  // Decodes the record of RecordKind::kSettings. Returns nothing if it predates `epoch`.
  static StatusOr<std::optional<SetSettingsCommand>> decode_last_change(std::string_view record,
                                                                        uint8_t format_version,
                                                                        uint64_t epoch);

  // Call once, after the records are loaded.
  void select_stored_settings();

  // The reference stays valid across changes.
  const v1::Settings& get_settings() const { return settings_; }
  uint64_t get_version() const;
  void apply_change(const SetSettingsCommand& command, ClusterTime now);

  // Chat before the result has expired. A longer retention does not bring it back.
  std::optional<ClusterTime> get_chat_expiry_time(ClusterTime now) const;

 private:
  struct Change {
    uint64_t epoch = 0;
    SetSettingsCommand command;
    std::optional<ClusterTime> chat_expiry_time;
  };

  const uint64_t epoch_;
  v1::Settings settings_;
  RecordValue<Change> last_change_;
};

}  // namespace subspace
