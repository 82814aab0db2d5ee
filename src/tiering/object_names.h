#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tiering/cold_segment.h"

// Names are relative to the cluster's prefix. The parsers return nothing for any other name, so an
// object that this program did not create is never deleted.

namespace subspace {

inline constexpr char kRegistrationPrefix[] = "nodes/";
inline constexpr char kLeasePrefix[] = "backups/";

std::string make_cluster_prefix(uint64_t cluster_id);

std::string make_segment_name_prefix(ShardId shard);
// Uploads with equal names have equal contents.
std::string make_segment_name(ShardId shard, const ColdSegment& segment);
// The result has no kind and no blocks.
std::optional<ColdSegment> parse_segment_name(ShardId shard, std::string_view name);

std::string make_registration_name(NodeId node, uint64_t boot_id);
// Zero if `name` is not a registration's.
NodeId parse_registered_node(std::string_view name);

// States that some copy of the shard has committed `revision` with `tag`.
struct RevisionMarker {
  uint64_t revision = 0;
  uint64_t tag = 0;
};
std::string make_marker_name_prefix(ShardId shard);
std::string make_marker_name(ShardId shard, RevisionMarker marker);
std::optional<RevisionMarker> parse_marker_name(ShardId shard, std::string_view name);

// Protects the objects of the backup at `backup_time` until `expiry_time`.
struct BackupLeaseName {
  ClusterTime backup_time;
  ClusterTime expiry_time;
};
// Later expiry times sort first, so the first page of a listing has the leases in force.
std::string make_lease_name(BackupLeaseName lease);
std::optional<BackupLeaseName> parse_lease_name(std::string_view name);

}  // namespace subspace
