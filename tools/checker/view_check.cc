#include "checker/view_check.h"

#include <algorithm>

#include <boost/container/small_vector.hpp>

#include "checker/clock_check.h"
#include "checker/clock_formula.h"
#include "checker/privacy_check.h"

namespace subspace::checker {
namespace {

constexpr ViewQuality kLowestQuality{.far_lag = 5s, .near_set_size = 8, .max_view_size = 32};
// A shard may lag by 1 s before views are incomplete, and a gateway takes up to 1 s to notice.
constexpr Milliseconds kMaxUnnoticedLag = 2s;

uint32_t get_max_view_rate(const Run& run) {
  return std::max(run.settings.max_view_warp_rate(), 1U);
}

}  // namespace

bool is_sampled(const CheckOptions& options, const Read& frame, uint64_t population_size) {
  return hash_sample(options.sampling_seed, frame.player_id, frame.time) % population_size <
         options.max_scan_count;
}

void ViewCheck::on_track_sent(uint64_t request_id, MonotonicTime sent_at) {
  track_ = connection_.find_request(request_id);
  track_sent_at_ = sent_at;
}

void ViewCheck::on_focus_sent(const v1::Focus& focus, MonotonicTime sent_at) {
  focus_send_times_.try_emplace(focus.SerializeAsString(), sent_at);
}

void ViewCheck::on_frame(MonotonicTime received_at, const RecordedFrame& frame) {
  received_at_ = received_at;
  time_ = frame.universe_time;
  for (const VersionDigest& seen : frame.tracked_versions) {
    if (seen.sequence == 0) {
      check_inferred_removal(seen);
    } else {
      store_version(seen, make_read("tracking"), tracked_versions_);
    }
  }
  if (frame.has_view && frame.view.is_landing) {
    Read read = make_read("landing");
    read.barrier = std::max(find_landing_barrier(frame), find_request_barrier(frame.view.focus));
    apply_update(frame.view);
    if (view_.status == v1::VIEW_STATUS_COMPLETE) findings_.add_count("landings");
    check_whole_view(read,
                     is_sampled(run_.options, read, run_.landing_count) ||
                         std::ranges::count(run_.options.scanned_player_ids, read.player_id) > 0);
    return;
  }
  if (frame.has_view) apply_update(frame.view);
  if (view_.status == v1::VIEW_STATUS_COMPLETE && !frame.disconnect &&
      clock_.has_exceeded_rate(get_max_view_rate(run_))) {
    findings_.report(kCompleteView,
                     "{} stays complete without a landing, after a sync or a fast warp",
                     describe(make_read("view")));
  }
}

void ViewCheck::check_lag() {
  Read read = make_read("view");
  read.far_lag = view_.quality.far_lag + (run_.options.checks_lag ? 0ms : kMaxUnnoticedLag);
  uint32_t rate = get_max_view_rate(run_);
  if (read.far_lag == kMaxLag || !clock_.has_warped_within(read.far_lag)) {
    rate = std::min(rate, clock_.get_recent_rate());
  }
  read = make_lagged_read(run_, read, clock_.get_clock(), rate);
  if (!run_.options.checks_lag) {
    // The frame may have been delayed for any time, but was not built before the time that it
    // states.
    const MonotonicTime build_time = run_.get_real_time_before(clock_.get_cluster_time());
    read.barrier = std::min(read.barrier, build_time - read.far_lag);
    return check_whole_view(read, true);
  }
  check_whole_view(read, true);
  // Tracking has no status of its own for an unreachable shard. After a sync, it may still be at
  // the time before it.
  if (view_.status != v1::VIEW_STATUS_INCOMPLETE && !clock_.has_changed_recently()) {
    check_tracking_lag();
  }
}

// Replicas clean up at different times, so the read-back may still have the removal.
void ViewCheck::check_inferred_removal(const VersionDigest& seen) {
  findings_.add_count("inferred_removals");
  const Vessel* vessel = run_.find_vessel(seen.vessel_id);
  if (vessel != nullptr && seen.kind == v1::WRITE_KIND_REMOVE) {
    if (run_.can_be_deleted(*vessel)) return;
    if (vessel->has_head && vessel->versions.back().is_removal() &&
        vessel->versions.back().stamp <= std::min(time_, run_.cleanup_floor)) {
      tracked_versions_[seen.vessel_id] =
          static_cast<const VersionDigest&>(vessel->versions.back());
      return;
    }
  }
  findings_.report(kDurable, "{} has sequence 0 of vessel {}, which cleanup cannot have deleted",
                   describe(make_read("tracking")), seen.vessel_id);
}

void ViewCheck::check_tracking_lag() {
  Read read =
      make_lagged_read(run_, make_read("tracking"), clock_.get_clock(), clock_.get_recent_rate());
  // Live events may lag too.
  read.subspace_id.reset();
  if (track_ == nullptr || std::max(track_->acknowledged_at, track_sent_at_) >= read.barrier)
    return;
  for (const uint64_t vessel_id : track_->content.track().vessel_ids()) {
    findings_.add_count("tracked_vessels");
    const Vessel* vessel = run_.find_vessel(vessel_id);
    // Cleanup may have deleted the vessel before it was tracked.
    if (vessel == nullptr || !vessel->has_head) continue;
    if (const auto seen = tracked_versions_.find(vessel_id); seen != tracked_versions_.end()) {
      check_freshness(run_, seen->second, read, findings_);
    } else if (!find_candidates(run_, *vessel, read).can_be_absent) {
      findings_.report(kCompleteView, "{} lacks vessel {}", describe(read), vessel_id);
    }
  }
}

Read ViewCheck::make_read(std::string_view kind) const {
  return {kind, connection_.player_id, time_, received_at_};
}

// A real time that is certainly not after the cause of the landing in `frame`.
MonotonicTime ViewCheck::find_landing_barrier(const RecordedFrame& frame) const {
  MonotonicTime barrier = kNever;
  for (const v1::Reply& reply : frame.replies) {
    const SentRequest* sent = connection_.find_request(reply.request_id());
    if (sent != nullptr && !reply.has_error() &&
        (sent->content.has_sync() || sent->content.has_set_focus())) {
      barrier = std::min(barrier, sent->sent_at);
    }
  }
  if (barrier == kNever || barrier < connection_.login_sent_at) barrier = connection_.login_sent_at;
  for (const v1::Clock& warp : clock_.get_finished_warps()) {
    if (warp.rate() <= run_.settings.max_view_warp_rate()) continue;
    barrier = std::max(barrier, run_.get_real_time_before(get_stop_cluster_time(warp)));
  }
  if (view_.status != v1::VIEW_STATUS_SUSPENDED) return barrier;
  for (const SentRequest* sent : run_.players.at(connection_.player_id).clock_requests) {
    const v1::Clock& clock = sent->reply.clock().clock();
    // A StopWarp after the warp has ended returns its clock too, but caused no earlier landing.
    if (sent->acknowledged_at <= received_at_ && sent->reply.clock().time() <= time_ &&
        clock.rate() > run_.settings.max_view_warp_rate() && clock.start_time() < time_) {
      barrier = std::max(barrier, sent->sent_at);
    }
  }
  return barrier;
}

// The same from the requests that the landing's focus and time prove, whenever their replies come.
MonotonicTime ViewCheck::find_request_barrier(const v1::Focus& focus) const {
  const auto sent_focus = focus_send_times_.find(focus.SerializeAsString());
  MonotonicTime barrier =
      sent_focus == focus_send_times_.end() ? MonotonicTime::min() : sent_focus->second;
  if (can_be_moved_by_operator(run_, connection_.player_id, received_at_)) return barrier;
  const Player& player = run_.players.at(connection_.player_id);
  for (const SentRequest* sent : player.clock_requests) {
    if (sent->content.has_sync() && sent->is_acknowledged() && sent->sent_at <= received_at_ &&
        sent->reply.clock().subspace_id() == get_final_subspace(clock_.get_clock()) &&
        has_moved_player(player, *sent)) {
      barrier = std::max(barrier, sent->sent_at);
    }
  }
  return barrier;
}

void ViewCheck::apply_degradation(const RecordedView& update, const Read& read) {
  const ViewQuality usual{kMaxLag, run_.settings.near_set_size(), run_.settings.max_view_size()};
  view_.quality = usual;
  if (!update.degradation) return;
  findings_.add_count("degraded_view_updates");
  const auto& [far_lag, near_set_size, max_view_size] = *update.degradation;
  view_.quality = {std::max(far_lag, usual.far_lag), std::min(near_set_size, usual.near_set_size),
                   std::min(max_view_size, usual.max_view_size)};
  if (far_lag > kLowestQuality.far_lag ||
      near_set_size < std::min(kLowestQuality.near_set_size, usual.near_set_size) ||
      max_view_size < std::min(kLowestQuality.max_view_size, usual.max_view_size)) {
    findings_.report(kCompleteView,
                     "{} is degraded beyond the limits: far_lag_ms {}, near_set_size {}, "
                     "max_view_size {}",
                     describe(read), far_lag.count(), near_set_size, max_view_size);
  }
  if (update.status == v1::VIEW_STATUS_COMPLETE && !connection_.accepts_degraded_views) {
    findings_.report(kCompleteView,
                     "{} is degraded and marked complete, without Login.accepts_degraded_views",
                     describe(read));
  }
}

void ViewCheck::apply_update(const RecordedView& update) {
  view_.status = update.status;
  view_.cut_distance_m = update.cut_distance_m;
  const Read read = make_read(update.is_landing ? "landing" : "view");
  apply_degradation(update, read);
  boost::container::small_vector<uint64_t, 32> previous_sequences;
  for (const VersionDigest& seen : update.versions) {
    previous_sequences.push_back(store_version(seen, read, view_.versions));
  }
  if (update.is_landing) {
    view_.focus = update.focus;
    HashMap<uint64_t, VersionDigest> versions;
    for (const auto& seen : update.versions)
      versions[seen.vessel_id] = view_.versions[seen.vessel_id];
    view_.versions = std::move(versions);
  }
  for (const uint64_t vessel_id : update.left_vessel_ids) view_.versions.erase(vessel_id);
  if (update.status == v1::VIEW_STATUS_SUSPENDED || update.status == v1::VIEW_STATUS_NO_FOCUS) {
    view_.versions.clear();
  }
  for (size_t index = 0; index < update.versions.size(); ++index) {
    check_pairs(update.versions[index], previous_sequences[index]);
  }
}

uint64_t ViewCheck::store_version(VersionDigest seen, const Read& read,
                                  HashMap<uint64_t, VersionDigest>& versions) {
  check_seen_version(run_, seen, read, findings_);
  VersionDigest& entry = versions[seen.vessel_id];
  const Vessel* vessel = run_.find_vessel(seen.vessel_id);
  if (vessel != nullptr && seen.sequence < entry.sequence) {
    // A landing or a new Track reads history again, and cleanup may have thinned it meanwhile.
    const Version* newer = vessel->find_version(entry.sequence);
    if (read.kind == "view" || (newer != nullptr && !run_.can_be_thinned(*newer, received_at_))) {
      findings_.report(kCompleteView, "{} steps back from sequence {} to {}", describe(read),
                       entry.sequence, describe(seen));
    }
  }
  if (vessel != nullptr && seen.attributes_hash == 0) {
    seen.attributes_hash = entry.attributes_hash;
    const Version* known = vessel->find_version(seen.sequence);
    if (entry.sequence == 0 ||
        (known != nullptr && known->is_retained &&
         get_visible_attributes_hash(*vessel, *known, read.player_id) != seen.attributes_hash)) {
      findings_.report(kCompleteView, "{} omits the new attributes of {}", describe(read),
                       describe(seen));
    }
  }
  return std::exchange(entry, seen).sequence;
}

void ViewCheck::check_pairs(const VersionDigest& seen, uint64_t previous_sequence) {
  const Vessel* vessel = run_.find_vessel(seen.vessel_id);
  if (vessel == nullptr || vessel->pairs.empty() || !view_.versions.contains(seen.vessel_id))
    return;
  for (auto pair = vessel->pairs.upper_bound(previous_sequence); pair != vessel->pairs.end();
       ++pair) {
    const auto& [partner_id, partner_sequence] = pair->second;
    const bool is_shown = pair->first <= seen.sequence;
    // The later pairs of a vessel that stays in view are checked when their partners change.
    if (!is_shown && previous_sequence != 0) return;
    const auto partner = view_.versions.find(partner_id);
    if (partner == view_.versions.end()) continue;
    findings_.add_count("pairs_in_views");
    if (is_shown != (partner_sequence <= partner->second.sequence)) {
      findings_.report(kCompleteView,
                       "{} has {} and {}, but one write made their sequences {} and {}",
                       describe(make_read("view")), describe(seen), describe(partner->second),
                       pair->first, partner_sequence);
    }
  }
}

void ViewCheck::check_whole_view(const Read& read, bool needs_scan) {
  if (view_.status == v1::VIEW_STATUS_COMPLETE) {
    findings_.add_count("views");
    for (const auto& [id, seen] : view_.versions) check_freshness(run_, seen, read, findings_);
  } else if (view_.status != v1::VIEW_STATUS_NO_FOCUS) {
    // An incomplete landing may lack any vessel, but those that it has are current.
    if (read.kind != "landing" || view_.status != v1::VIEW_STATUS_INCOMPLETE) return;
    findings_.add_count("incomplete_landings");
    for (const auto& [id, seen] : view_.versions) check_freshness(run_, seen, read, findings_);
    return;
  }
  view_.read = read;
  if (needs_scan) {
    samples_.push_back(view_);
  } else {
    check_view_members(run_, view_, findings_);
  }
}

}  // namespace subspace::checker
