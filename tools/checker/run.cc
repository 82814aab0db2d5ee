#include "checker/run.h"

#include <algorithm>
#include <span>

namespace subspace::checker {

void OutcomeTable::add_outcome(uint64_t request_id, Outcome& outcome) {
  if (request_id == consecutive_outcomes_.size() + 1) {
    consecutive_outcomes_.push_back(&outcome);
  } else {
    other_outcomes_[request_id] = &outcome;
  }
}

Outcome* OutcomeTable::find_outcome(uint64_t request_id) const {
  if (request_id - 1 < consecutive_outcomes_.size()) return consecutive_outcomes_[request_id - 1];
  const auto found = other_outcomes_.find(request_id);
  return found == other_outcomes_.end() ? nullptr : found->second;
}

const Version* Vessel::find_version(uint64_t sequence) const {
  if (sequence - 1 < versions.size() && versions[sequence - 1].sequence == sequence) {
    return &versions[sequence - 1];
  }
  const auto found = std::ranges::lower_bound(versions, sequence, {}, &Version::sequence);
  return found != versions.end() && found->sequence == sequence ? &*found : nullptr;
}

size_t Vessel::count_versions_until(int64_t time) const {
  return std::ranges::upper_bound(versions, time, {}, &Version::stamp) - versions.begin();
}

size_t Vessel::count_versions_until(int64_t time, MonotonicTime real_time) const {
  const auto is_sent_later = [&](size_t index) {
    return versions[index].write != nullptr && versions[index].write->sent_at > real_time;
  };
  const auto stamped = std::span(versions).first(count_versions_until(time));
  size_t end =
      std::ranges::upper_bound(stamped, real_time, {}, &Version::suffix_sent_at) - stamped.begin();
  while (end > 0 && is_sent_later(end - 1)) --end;
  return end;
}

bool Vessel::has_gap_before(size_t index) const {
  if (index == versions.size()) {
    return versions.empty() || !(has_head || versions.back().is_removal());
  }
  return versions[index].sequence != (index == 0 ? 1 : versions[index - 1].sequence + 1);
}

Vessel& Run::get_or_add_vessel(uint64_t vessel_id) {
  Vessel*& vessel = vessels_by_id[vessel_id];
  if (vessel == nullptr) vessel = &vessels.emplace_back(Vessel{.id = vessel_id});
  return *vessel;
}

const Vessel* Run::find_vessel(uint64_t vessel_id) const {
  const auto found = vessels_by_id.find(vessel_id);
  return found == vessels_by_id.end() ? nullptr : found->second;
}

const SentRequest* Connection::find_request(uint64_t request_id) const {
  const Outcome* outcome = find_outcome(request_id);
  return outcome == nullptr || outcome->is_update ? nullptr
                                                  : static_cast<const SentRequest*>(outcome);
}

const v1::VesselAttributes* Run::find_previous_attributes(const Vessel& vessel,
                                                          const Version& version) const {
  if (version.sequence == 1) return &v1::VesselAttributes::default_instance();
  const size_t index = &version - vessel.versions.data();
  if (index == 0) return nullptr;
  const Version& previous = vessel.versions[index - 1];
  // After the cleanup floor, a gap holds only updates.
  const bool can_miss_event = vessel.has_gap_before(index) && previous.stamp <= cleanup_floor;
  return previous.message == nullptr || can_miss_event ? nullptr : &previous.message->attributes();
}

int64_t Run::get_max_cluster_ms(Duration real_duration) const {
  constexpr int64_t kRoundingMs = 5;
  const int64_t real_ms = std::chrono::ceil<Milliseconds>(real_duration).count();
  return real_ms + real_ms * options.max_clock_drift_ppm / 1'000'000 +
         options.total_clock_steps.count() + kRoundingMs;
}

int64_t Run::get_max_cluster_time(MonotonicTime real_time) const {
  // How far the first player's shard may have trailed the other nodes' cluster time.
  constexpr int64_t kMaxOriginLagMs = 2000;
  return origin_cluster_time + kMaxOriginLagMs + get_max_cluster_ms(real_time - origin_real_time);
}

MonotonicTime Run::get_real_time_before(int64_t cluster_time) const {
  const int64_t cluster_ms = cluster_time - get_max_cluster_time(origin_real_time) - 1;
  return origin_real_time +
         Milliseconds(cluster_ms - std::abs(cluster_ms) * options.max_clock_drift_ppm / 1'000'000);
}

bool Run::can_be_thinned(const Version& version, MonotonicTime real_time) const {
  if (version.is_event() || settings.exact_retention_ms() < 0) return false;
  return version.write == nullptr ||
         get_max_cluster_ms(real_time - version.write->sent_at) >= settings.exact_retention_ms();
}

bool Run::can_be_deleted(const Vessel& vessel) const {
  if (vessel.has_head) return false;
  if (!vessel.versions.empty() && vessel.versions.back().stamp > cleanup_floor) return false;
  return std::ranges::any_of(vessel.requests, [&](const SentRequest* sent) {
    const auto& versions = sent->reply.operator_result().versions();
    const int64_t stamp = versions.empty() ? sent->reply.write().stamp() : versions[0].stamp();
    return get_vessel_write_kind(sent->content, vessel.id) == v1::WRITE_KIND_REMOVE &&
           !sent->is_refused && std::max(sent->time_when_sent, stamp) <= cleanup_floor;
  });
}

std::vector<uint64_t> get_named_vessels(const v1::Request& request) {
  const v1::OperatorRequest& operation = request.operator_request();
  if (operation.has_grant_goods()) return {operation.grant_goods().vessel_id()};
  if (operation.has_set_lead_limit()) return {operation.set_lead_limit().vessel_id()};
  if (operation.has_set_vendor_offers()) return {operation.set_vendor_offers().vessel_id()};
  if (operation.has_take_goods()) return {operation.take_goods().vessel_id()};
  if (operation.has_rename_vessel()) return {operation.rename_vessel().vessel_id()};
  if (operation.has_remove_vessel()) return {operation.remove_vessel().vessel_id()};
  if (operation.has_undock_vessel()) {
    return {operation.undock_vessel().visitor_id(), operation.undock_vessel().host_id()};
  }
  switch (request.kind_case()) {
    case v1::Request::kChangeDefinition:
      return {request.change_definition().vessel_id()};
    case v1::Request::kSeparate:
      return {request.separate().vessel_id()};
    case v1::Request::kRemove:
      return {request.remove().vessel_id()};
    case v1::Request::kDock:
      return {request.dock().visitor_id(), request.dock().host_id()};
    case v1::Request::kUndock:
      return {request.undock().visitor_id(), request.undock().host_id()};
    case v1::Request::kDetach:
      return {request.detach().visitor_id()};
    case v1::Request::kTrade:
      return {request.trade().visitor_id(), request.trade().host_id()};
    case v1::Request::kSetOffers:
      return {request.set_offers().vessel_id()};
    case v1::Request::kTransferOwnership:
      return {request.transfer_ownership().vessel_id()};
    case v1::Request::kSetAccess:
      return {request.set_access().vessel_id()};
    case v1::Request::kRename:
      return {request.rename().vessel_id()};
    case v1::Request::kDiscardCargo:
      return {request.discard_cargo().vessel_id()};
    case v1::Request::kMerge:
      return {request.merge().visitor_id(), request.merge().host_id()};
    case v1::Request::kSplit:
      return {request.split().vessel_id()};
    case v1::Request::kSetDockedState:
      return {request.set_docked_state().vessel_id()};
    case v1::Request::kPurchase:
      return {request.purchase().vessel_id()};
    case v1::Request::kTakeControl:
      return {request.take_control().vessel_id()};
    case v1::Request::kReleaseControl:
      return {request.release_control().vessel_id()};
    default:
      return {};
  }
}

std::vector<uint64_t> get_named_vessels(const Outcome& outcome) {
  if (outcome.is_update) return {static_cast<const SentUpdate&>(outcome).content.vessel_id};
  return get_named_vessels(static_cast<const SentRequest&>(outcome).content);
}

std::optional<int64_t> get_client_stamp(const Outcome& outcome) {
  if (outcome.is_update) return static_cast<const SentUpdate&>(outcome).content.stamp;
  const v1::Request& request = static_cast<const SentRequest&>(outcome).content;
  if (request.has_launch()) return request.launch().stamp();
  if (request.has_separate()) return request.separate().stamp();
  return std::nullopt;
}

std::optional<v1::WriteKind> get_write_kind(const v1::Request& request) {
  const v1::OperatorRequest& operation = request.operator_request();
  if (operation.has_create_vessels() || operation.has_relaunch()) return v1::WRITE_KIND_LAUNCH;
  if (operation.has_grant_goods()) return v1::WRITE_KIND_GRANT_GOODS;
  if (operation.has_set_lead_limit()) return v1::WRITE_KIND_SET_ACCESS;
  if (operation.has_set_vendor_offers()) return v1::WRITE_KIND_SET_VENDOR_OFFERS;
  if (operation.has_take_goods()) return v1::WRITE_KIND_TAKE_GOODS;
  if (operation.has_rename_vessel()) return v1::WRITE_KIND_RENAME;
  if (operation.has_remove_vessel()) return v1::WRITE_KIND_REMOVE;
  if (operation.has_undock_vessel()) return v1::WRITE_KIND_UNDOCK;
  switch (request.kind_case()) {
    case v1::Request::kLaunch:
      return v1::WRITE_KIND_LAUNCH;
    case v1::Request::kChangeDefinition:
      return v1::WRITE_KIND_CHANGE_DEFINITION;
    case v1::Request::kSeparate:
      return v1::WRITE_KIND_SEPARATE;
    case v1::Request::kRemove:
      return v1::WRITE_KIND_REMOVE;
    case v1::Request::kDock:
      return v1::WRITE_KIND_DOCK;
    case v1::Request::kUndock:
      return v1::WRITE_KIND_UNDOCK;
    case v1::Request::kDetach:
      return v1::WRITE_KIND_DETACH;
    case v1::Request::kTrade:
      return v1::WRITE_KIND_TRADE;
    case v1::Request::kSetOffers:
      return v1::WRITE_KIND_SET_OFFERS;
    case v1::Request::kTransferOwnership:
      return v1::WRITE_KIND_TRANSFER_OWNERSHIP;
    case v1::Request::kSetAccess:
      return v1::WRITE_KIND_SET_ACCESS;
    case v1::Request::kRename:
      return v1::WRITE_KIND_RENAME;
    case v1::Request::kDiscardCargo:
      return v1::WRITE_KIND_DISCARD_CARGO;
    case v1::Request::kMerge:
      return v1::WRITE_KIND_MERGE;
    case v1::Request::kSplit:
      return v1::WRITE_KIND_SPLIT;
    case v1::Request::kSetDockedState:
      return v1::WRITE_KIND_SET_DOCKED_STATE;
    case v1::Request::kPurchase:
      return v1::WRITE_KIND_PURCHASE;
    default:
      return std::nullopt;
  }
}

std::optional<v1::WriteKind> get_vessel_write_kind(const v1::Request& request, uint64_t vessel_id) {
  if (request.has_merge() && request.merge().visitor_id() == vessel_id)
    return v1::WRITE_KIND_REMOVE;
  return get_write_kind(request);
}

uint64_t get_expected_sequence(const Outcome& outcome, uint64_t vessel_id) {
  if (outcome.is_update) {
    return static_cast<const SentUpdate&>(outcome).content.expected_sequence;
  }
  const v1::Request& request = static_cast<const SentRequest&>(outcome).content;
  const auto get_for_role = [&](const auto& write) {
    return write.visitor_id() == vessel_id ? write.expected_visitor_sequence()
                                           : write.expected_host_sequence();
  };
  return std::max(
      {request.change_definition().expected_sequence(), request.separate().expected_sequence(),
       request.remove().expected_sequence(), request.set_offers().expected_sequence(),
       request.transfer_ownership().expected_sequence(), request.set_access().expected_sequence(),
       request.rename().expected_sequence(), request.discard_cargo().expected_sequence(),
       get_for_role(request.dock()), get_for_role(request.undock()), get_for_role(request.trade()),
       get_for_role(request.merge()), request.split().expected_sequence(),
       request.set_docked_state().expected_sequence(), request.purchase().expected_sequence()});
}

std::string describe(const VersionDigest& version) {
  return fmt::format("vessel {} sequence {} ({}, stamp {})", version.vessel_id, version.sequence,
                     v1::WriteKind_Name(version.kind), version.stamp);
}

std::string describe(const Outcome& outcome) {
  constexpr size_t kMaxContentSize = 300;
  std::string content;
  if (outcome.is_update) {
    const RecordedUpdate& update = static_cast<const SentUpdate&>(outcome).content;
    content = fmt::format("request_id: {} update {{ vessel_id: {} stamp: {} }}", update.request_id,
                          update.vessel_id, update.stamp);
  } else {
    content = static_cast<const SentRequest&>(outcome).content.ShortDebugString();
  }
  std::string result = outcome.is_refused ? "refused" : "outcome unknown";
  if (outcome.is_acknowledged()) result = "acknowledged at " + describe(outcome.acknowledged_at);
  return fmt::format("[player {} {}; sent at {}, {}]", outcome.player_id,
                     content.substr(0, kMaxContentSize), describe(outcome.sent_at), result);
}

std::string describe(MonotonicTime real_time) {
  return fmt::format("{:.6f} s",
                     std::chrono::duration<double>(real_time.time_since_epoch()).count());
}

}  // namespace subspace::checker
