#pragma once

#include <algorithm>
#include <vector>

#include "model/protocol.h"
#include "model/refusal.h"
#include "subspace/v1/request.pb.h"

// The checks of RequestValidator that depend on no setting.
namespace subspace::field_checks {

inline Refusal check_limit(const char* parameter, uint64_t value, const char* limit_name,
                           uint64_t limit) {
  if (value <= limit) return std::nullopt;
  return make_error(v1::LIMIT_EXCEEDED, "{} {} exceeds {} {}", parameter, value, limit_name, limit);
}

inline Refusal check_range(const char* parameter, int64_t value, int64_t minimum, int64_t maximum) {
  if (minimum <= value && value <= maximum) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "{} {} is outside the range {} to {}", parameter, value,
                    minimum, maximum);
}

inline Refusal check_present(const char* parameter, bool is_present) {
  if (is_present) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "{} is missing", parameter);
}

inline Refusal check_id(const char* parameter, uint64_t id) {
  return check_present(parameter, id != 0);
}

inline Refusal check_time(const char* parameter, int64_t time) {
  return check_range(parameter, time, 0, kMaxUniverseTime.value);
}

inline Refusal check_subspace_id(int64_t subspace_id) {
  return check_range("subspace_id", subspace_id, -kMaxUniverseTime.value / 2,
                     kMaxUniverseTime.value);
}

inline Refusal check_lead_limit(int64_t lead_limit_ms) {
  return check_range("lead_limit_ms", lead_limit_ms, -kMaxUniverseTime.value,
                     kMaxUniverseTime.value / 2);
}

inline Refusal check_sequence(uint64_t sequence) {
  return check_limit("sequence", sequence, "the highest sequence", kMaxSequence);
}

inline Refusal check_distinct(const char* parameter, std::vector<uint64_t> ids) {
  std::sort(ids.begin(), ids.end());
  const auto repeated = std::adjacent_find(ids.begin(), ids.end());
  if (repeated == ids.end()) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "{} {} is listed twice", parameter, *repeated);
}

template <typename PairRequest>
Refusal check_pair(const PairRequest& request) {
  SUBSPACE_RETURN_IF_REFUSED(check_id("visitor_id", request.visitor_id()));
  SUBSPACE_RETURN_IF_REFUSED(check_id("host_id", request.host_id()));
  if (request.visitor_id() != request.host_id()) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "visitor_id and host_id are both {}", request.host_id());
}

inline Refusal check_kinds(const google::protobuf::RepeatedField<int>& kinds) {
  for (const int kind : kinds)
    SUBSPACE_RETURN_IF_REFUSED(check_range("kind", kind, v1::VesselKind_MIN, v1::VesselKind_MAX));
  return check_distinct("kind", {kinds.begin(), kinds.end()});
}

inline Refusal check_approach_search(const v1::FindApproaches& search) {
  SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", search.vessel_id()));
  SUBSPACE_RETURN_IF_REFUSED(
      check_range("duration_ms", search.duration_ms(), 1, kMaxApproachDuration.count()));
  SUBSPACE_RETURN_IF_REFUSED(
      check_range("max_distance_m", search.max_distance_m(), 1, kMaxApproachDistanceM));
  SUBSPACE_RETURN_IF_REFUSED(
      check_limit("limit", search.limit(), "the protocol's limit", kMaxApproachCount));
  return check_kinds(search.kinds());
}

inline Refusal check_stored_name(const char* description, const std::string& name) {
  return check_limit(description, name.size(), "the highest max_name_bytes", 1024);
}

}  // namespace subspace::field_checks
