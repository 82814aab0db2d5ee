#include "tiering/object_names.h"

#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace subspace {
namespace {

// Empty unless `name` is `prefix` and decimal numbers separated by '-'.
std::vector<uint64_t> parse_name_fields(std::string_view prefix, std::string_view name) {
  if (!name.starts_with(prefix)) return {};
  std::vector<uint64_t> fields;
  for (const absl::string_view text :
       absl::StrSplit(std::string(name.substr(prefix.size())), '-')) {
    if (!absl::SimpleAtoi(text, &fields.emplace_back())) return {};
  }
  return fields;
}

}  // namespace

std::string make_cluster_prefix(uint64_t cluster_id) {
  return fmt::format("subspace-{}/", cluster_id);
}

std::string make_segment_name_prefix(ShardId shard) {
  return fmt::format("shard-{:04}/", shard.value);
}

std::string make_segment_name(ShardId shard, const ColdSegment& segment) {
  return fmt::format("{}{:010}-{}-{}", make_segment_name_prefix(shard), segment.id,
                     segment.revision, segment.checksum);
}

std::optional<ColdSegment> parse_segment_name(ShardId shard, std::string_view name) {
  const std::vector<uint64_t> fields = parse_name_fields(make_segment_name_prefix(shard), name);
  if (fields.size() != 3) return std::nullopt;
  return ColdSegment{.id = fields[0], .revision = fields[1], .checksum = fields[2]};
}

std::string make_registration_name(NodeId node, uint64_t boot_id) {
  return fmt::format("{}{}-{}", kRegistrationPrefix, node, boot_id);
}

NodeId parse_registered_node(std::string_view name) {
  const std::vector<uint64_t> fields = parse_name_fields(kRegistrationPrefix, name);
  return fields.empty() ? NodeId() : NodeId(static_cast<uint32_t>(fields[0]));
}

std::string make_marker_name_prefix(ShardId shard) {
  return fmt::format("revisions/{:04}-", shard.value);
}

std::string make_marker_name(ShardId shard, RevisionMarker marker) {
  return fmt::format("{}{:010}-{}", make_marker_name_prefix(shard), marker.revision, marker.tag);
}

std::optional<RevisionMarker> parse_marker_name(ShardId shard, std::string_view name) {
  const std::vector<uint64_t> fields = parse_name_fields(make_marker_name_prefix(shard), name);
  if (fields.size() != 2) return std::nullopt;
  return RevisionMarker{fields[0], fields[1]};
}

std::string make_lease_name(BackupLeaseName lease) {
  return fmt::format("{}{}-{}", kLeasePrefix, ~static_cast<uint64_t>(lease.expiry_time.value),
                     lease.backup_time);
}

std::optional<BackupLeaseName> parse_lease_name(std::string_view name) {
  const std::vector<uint64_t> fields = parse_name_fields(kLeasePrefix, name);
  if (fields.size() != 2) return std::nullopt;
  return BackupLeaseName{ClusterTime(static_cast<int64_t>(fields[1])),
                         ClusterTime(static_cast<int64_t>(~fields[0]))};
}

}  // namespace subspace
