#include "backup/captured_settings.h"

#include "cluster/topology_format.h"
#include "replication/snapshot_format.h"
#include "shard/shard_settings.h"
#include "storage/key_prefix.h"

namespace subspace {

CapturedSettings::CapturedSettings(const internal::Topology& topology, ShardId shard)
    : shard_(shard), epoch_(topology.epoch()), last_change_{0, get_founding_settings(topology)} {}

Status CapturedSettings::scan_block(std::string_view block) {
  ByteReader reader(block);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string_view payload, decode_snapshot_block(reader));
  SUBSPACE_ASSIGN_OR_RETURN(const WriteBatch records, decode_snapshot_records(shard_, payload));
  const std::string prefix = make_shard_prefix(shard_);
  const std::string format_key = prefix + static_cast<char>(RecordKind::kFormatVersion);
  const std::string settings_key = prefix + static_cast<char>(RecordKind::kSettings);
  for (const WriteBatch::Operation& record : records.operations) {
    if (record.table != Table::kState) continue;
    if (record.key == format_key) {
      format_version_ = static_cast<uint8_t>(ByteReader(record.value).read_varint());
    } else if (record.key == settings_key) {
      SUBSPACE_ASSIGN_OR_RETURN(const auto change, ShardSettings::decode_last_change(
                                                       record.value, format_version_, epoch_));
      if (change) last_change_ = *change;
    }
  }
  return absl::OkStatus();
}

}  // namespace subspace
