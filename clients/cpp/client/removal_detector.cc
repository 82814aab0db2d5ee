#include "client/removal_detector.h"

#include <algorithm>

#include "client/requests.h"
#include "model/inferred_removal.h"

namespace subspace {
namespace {

// Tracked versions usually arrive within this time, so most reconnections need no look-up.
constexpr Duration kLookupDelay = 1s;

}  // namespace

void RemovalDetector::record_version(const v1::VesselVersion& version) {
  const VesselId vessel(version.vessel_id());
  std::erase(unconfirmed_vessels_, vessel);
  std::erase(live_vessels_, vessel);
  if (version.write_kind() != v1::WRITE_KIND_REMOVE) live_vessels_.push_back(vessel);
}

void RemovalDetector::retain_vessels(const v1::Track& tracking) {
  const auto is_untracked = [&](VesselId vessel) {
    return std::ranges::count(tracking.vessel_ids(), vessel.value) == 0;
  };
  std::erase_if(live_vessels_, is_untracked);
  std::erase_if(unconfirmed_vessels_, is_untracked);
}

void RemovalDetector::start_connection(MonotonicTime now) {
  unconfirmed_vessels_ = live_vessels_;
  lookup_time_ = now + kLookupDelay;
  lookup_request_id_ = 0;
}

MonotonicTime RemovalDetector::get_lookup_time() const {
  return unconfirmed_vessels_.empty() || lookup_request_id_ != 0 ? kNoDeadline : lookup_time_;
}

std::optional<std::string> RemovalDetector::take_lookup_request(uint64_t& last_request_id,
                                                                MonotonicTime now) {
  if (now < get_lookup_time()) return std::nullopt;
  lookup_vessel_ = unconfirmed_vessels_.front();
  lookup_request_id_ = ++last_request_id;
  // A vessel whose shard is unreachable must not block the others.
  std::ranges::rotate(unconfirmed_vessels_, unconfirmed_vessels_.begin() + 1);
  v1::Request request;
  request.set_request_id(lookup_request_id_);
  request.mutable_get_vessel()->set_vessel_id(lookup_vessel_.value);
  return encode_request_field(request);
}

std::optional<v1::VesselVersion> RemovalDetector::accept_reply(const v1::Reply& reply,
                                                               MonotonicTime now) {
  if (reply.request_id() != lookup_request_id_) return std::nullopt;
  lookup_request_id_ = 0;
  if (reply.has_error() && reply.error().code() != v1::NOT_FOUND) {
    lookup_time_ = now + kLookupDelay;
    return std::nullopt;
  }
  // If this connection has sent a version meanwhile, it sends the removal too.
  if (std::erase(unconfirmed_vessels_, lookup_vessel_) == 0 || !reply.has_error()) {
    return std::nullopt;
  }
  std::erase(live_vessels_, lookup_vessel_);
  return make_inferred_removal(lookup_vessel_);
}

}  // namespace subspace
