#pragma once

#include <string_view>

#include "shard/records/command.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

// Finds the settings by which one shard decided at a backup's cut, in the blocks of its snapshot.
// The topology cannot tell: it may change at any time before or after the cut.
class CapturedSettings {
 public:
  // `topology` is any of the backup's epoch.
  CapturedSettings(const internal::Topology& topology, ShardId shard);

  // Call it with each block after the header, in order.
  Status scan_block(std::string_view block);

  uint64_t get_version() const { return last_change_.settings_version; }
  const v1::Settings& get_settings() const { return last_change_.settings; }

 private:
  ShardId shard_;
  uint64_t epoch_;
  uint8_t format_version_ = 0;
  SetSettingsCommand last_change_;
};

}  // namespace subspace
