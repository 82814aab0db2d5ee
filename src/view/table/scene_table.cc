#include "view/table/scene_table.h"

#include <algorithm>

#include "feed/lag_bounds.h"
#include "view/table/visit_prefetched.h"

namespace subspace {
namespace {

constexpr Milliseconds kRequirementDuration = 30s;
constexpr Milliseconds kWatchCheckInterval = 10s;
constexpr Milliseconds kWatchRenewalLead = 1min;
static_assert(kWatchCheckInterval + lag::kMaxDegradedFarLag < kRequirementDuration);

// Rows are not reused, so a table takes no more viewers once they have added this many by id.
constexpr size_t kMaxRequestedRowCount = 1024;

// Covers the tube.
constexpr size_t kPrefetchedSceneBytes = 192;

// About 50 pilots under thrust.
constexpr double kMinCrowdWritesPerSecond = 240;

// From profiles. Only their ratios matter, and unlike a stopwatch they ignore preemption.
constexpr Duration kWriteCost = 30ns;
constexpr Duration kRowScanCost = 3ns;
// Enough to keep a full view degradable while overload starves it of writes and deliveries.
constexpr Duration kRelevantRowCost = 100ns;
constexpr Duration kLocationCost = 200ns;
constexpr Duration kDeliveryCost = 150ns;

}  // namespace

SceneTable::SceneTable(ViewContext& context, SubscriptionPtr scene,
                       std::optional<SubspaceId> subspace, UniverseTime time,
                       Degradation degradation)
    : cursors_(context, *this, time),
      context_(context),
      scene_(std::move(scene)),
      subspace_(subspace),
      last_tick_time_(time),
      degradation_(degradation),
      has_scene_change_(scene_ != nullptr),
      watch_check_time_(time),
      scene_waiter_([this] {
        has_scene_change_ = true;
        notify_viewers();
      }) {
  ++context_.statistics.table_count;
  account_.degradation = degradation;
  account_.on_degradation_changed = [this] {
    next_tick_time_ = get_time();
    notify_viewers();
  };
  if (!scene_) return;
  // Its own cost is known only after two ticks, by when its viewers would have landed in full.
  if (scene_->is_large(context.options))
    account_.degradation = std::max(degradation, context.quality.get_highest_degradation());
  is_duplicate_ =
      subspace && std::ranges::count(scene_->tables, subspace, &SceneTable::subspace_) > 0;
  scene_->tables.push_back(this);
  positions_.emplace(context.system, scene_->tube.reference, time, initial_view_radius_m_);
  const size_t row_count = scene_->members.size() + scene_->members.size() / 8 + 2;
  cursors_.reserve_rows(row_count);
  positions_->reserve_rows(row_count);
  rows_by_vessel_.reserve(row_count);
}

SceneTable::~SceneTable() {
  --context_.statistics.table_count;
  // The scene and the watches hold the vessels of the rows.
  cursors_.clear_rows();
  if (scene_) std::erase(scene_->tables, this);
}

std::shared_ptr<SceneTable> SceneTable::find_table(const Subscription& scene, SubspaceId subspace,
                                                   ClusterTime log_time) {
  for (SceneTable* table : scene.tables) {
    if (table->subspace_ != subspace || table->requested_row_count_ >= kMaxRequestedRowCount)
      continue;
    const bool is_in_step = table->viewers_.get_size() == 0
                                ? table->get_time() <= get_subspace_time(subspace, log_time)
                                : std::chrono::abs(log_time - table->viewers_.get_min_log_time()) <=
                                      table->get_max_log_time_skew() / 2;
    if (!is_in_step) continue;
    table->schedule_tick_if_imprecise();
    return table->shared_from_this();
  }
  return nullptr;
}

void SceneTable::notify_viewers() {
  ++change_count_;
  change_signal_.notify_all();
}

void SceneTable::advance_time(UniverseTime time) {
  cursors_.set_time(time);
  if (has_scene_change_) add_new_members();
  apply_events();
  if (!is_tick_settled_ && are_subscriptions_settled()) next_tick_time_ = time;
}

bool SceneTable::are_subscriptions_settled() {
  if (!scene_ && watches_.empty()) return true;
  FeedSet& feeds = context_.feeds;
  const ClusterTime now = context_.clock.get_time();
  // Its signal then wakes the viewers when the feeds have caught up.
  feeds.check_completeness(now);
  if (!is_loaded() || (scene_ && !feeds.is_settled(now))) return false;
  return std::ranges::all_of(watches_, [&](const auto& entry) {
    return entry.second.subscription->lagging_feed_ids.empty() &&
           feeds.is_settled(entry.first, now);
  });
}

void SceneTable::add_new_members() {
  has_scene_change_ = false;
  scene_->change_signal.add_waiter(scene_waiter_);
  // Loading may have shrunk the radius that the scene covers.
  const bool is_loaded = scene_->is_current();
  if (!std::exchange(is_scene_loaded_, is_loaded) && is_loaded) next_tick_time_ = get_time();
  visit_prefetched(
      std::span(scene_->members).subspan(added_member_count_),
      [](const Subscription::Member& member) { prefetch_object(member.vessel); },
      [this](const Subscription::Member& member) {
        const RowIndex row = find_row(member.vessel->id);
        if (row == kNoRow) {
          add_row(*member.vessel, member.first_contact);
        } else {
          cursors_.lower_first_time(row, member.first_contact);
          watches_.erase(member.vessel->id);
        }
      });
  added_member_count_ = scene_->members.size();
}

RowIndex SceneTable::add_row(HeldVessel& vessel, UniverseTime first_time) {
  if (positions_) {
    positions_->add_row();
    schedule_tick_if_imprecise();
  }
  return rows_by_vessel_[vessel.id] = cursors_.add_row(vessel, first_time);
}

// A scene omits docked visitors, even those whose dock is still above the low watermark.
void SceneTable::apply_events() {
  while (cursors_.get_event_time() <= get_time() || !changed_hosts_.empty()) {
    cursors_.apply_events();
    for (const VesselId vessel : cursors_.list_withheld_visitors()) add_requirement(vessel);
    for (const RowIndex row : std::exchange(changed_hosts_, {})) {
      const HeldVersionPtr host = cursors_.get_rows()[row].version;
      if (!host) continue;
      for (const VesselId vessel : host->attributes->visitors) add_requirement(vessel);
    }
    notify_viewers();
  }
}

void SceneTable::apply_corrections() {
  cursors_.apply_corrections();
  apply_events();
  notify_viewers();
}

void SceneTable::update_all_rows() {
  if (positions_) positions_->set_time(get_time());
  cursors_.advance_all_rows();
  apply_events();
  if (!positions_) return;
  if (!positions_->is_precise() && needs_precision()) positions_->require_precision();
  absl::InlinedVector<RowIndex, 256> expired_rows;
  const std::span<const Position> positions = positions_->get_positions();
  for (RowIndex row = 0; row < positions.size(); ++row) {
    if (positions[row].validity_s < 0 && !positions[row].is_visitor) expired_rows.push_back(row);
  }
  visit_prefetched(
      expired_rows,
      [this](RowIndex row) { prefetch_object(cursors_.get_rows()[row].version.get()); },
      [this](RowIndex row) { locate_row(row, false); });
}

// Otherwise no view is cut and every vessel is near, so only the radius matters.
void SceneTable::schedule_tick_if_imprecise() {
  if (!positions_->is_precise() && needs_precision()) next_tick_time_ = get_time();
}

bool SceneTable::needs_precision() const {
  if (context_.settings.view_radius_m() < initial_view_radius_m_) return true;
  // This many may start to move before the next tick.
  constexpr size_t kMovingMargin = 8;
  const ViewQuality quality = get_view_quality(context_.settings, degradation_);
  return positions_->get_positions().size() > quality.max_view_size ||
         positions_->get_moving_count() + kMovingMargin > quality.near_set_size;
}

void SceneTable::run_tick() {
  report_cost();
  degradation_ = account_.degradation;
  cursors_.set_degraded(degradation_ != Degradation::kNone);
  last_tick_time_ = get_time();
  next_tick_time_ = get_time() + lag::get_tick_interval(get_far_lag(degradation_));
  ++tick_count_;
  is_tick_settled_ = are_subscriptions_settled();
  if (positions_) positions_->reset_jump_limit(get_far_lag(degradation_));
  if (get_time() >= watch_check_time_) release_unneeded_watches();
  update_all_rows();
  cursors_.apply_corrections();
  cursors_.look_ahead(next_tick_time_ + lag::kFetchLead);
  notify_viewers();
}

void SceneTable::report_cost() {
  const double elapsed_s = to_seconds(
      std::max(get_time() - last_tick_time_, lag::get_tick_interval(lag::kMaxFarLag) / 2));
  const uint32_t write_count = cursors_.take_write_count();
  cost_ += kWriteCost * write_count;
  const double cost = std::chrono::duration<double>(std::exchange(cost_, {})).count() / elapsed_s;
  // A degraded table is told of few writes, and the tick that degrades it may follow another at
  // once.
  const bool is_degraded = std::max(degradation_, account_.degradation) != Degradation::kNone;
  account_.is_crowd =
      is_large() ||
      (is_degraded ? account_.is_crowd : write_count >= kMinCrowdWritesPerSecond * elapsed_s);
  context_.quality.report_cost(account_, cost, viewers_.get_size());
}

void SceneTable::record_relevancy_pass(double reach_m, size_t relevant_count) {
  positions_->include_reach(reach_m);
  cost_ += kRowScanCost * std::ssize(cursors_.get_rows()) +
           kRelevantRowCost * static_cast<int64_t>(relevant_count);
}

void SceneTable::record_deliveries(size_t version_count) {
  cost_ += kDeliveryCost * static_cast<int64_t>(version_count);
}

void SceneTable::prefetch_pass(RowIndex anchor_row) const {
  const std::span<const CursorTable::Row> rows = cursors_.get_rows();
  prefetch_object(&watches_);
  prefetch_bytes(scene_.get(), kPrefetchedSceneBytes);
  prefetch_bytes(rows.data(), std::min(rows.size_bytes(), kMaxPrefetchBytes));
  if (anchor_row < rows.size()) prefetch_object(&rows[anchor_row]);
  if (!positions_) return;
  const std::span<const Position> positions = positions_->get_positions();
  prefetch_bytes(positions.data(), std::min(positions.size_bytes(), kMaxPrefetchBytes));
}

RowIndex SceneTable::find_row(VesselId vessel) const {
  const auto found = rows_by_vessel_.find(vessel);
  return found == rows_by_vessel_.end() ? kNoRow : found->second;
}

RowIndex SceneTable::require_vessel(VesselId vessel, RowIndex row_hint) {
  const size_t row_count = cursors_.get_rows().size();
  if (row_hint < row_count && watches_.empty()) {
    const HeldVersionPtr& version = cursors_.get_rows()[row_hint].version;
    if (version && version->vessel == vessel) return row_hint;
  }
  const RowIndex row = add_requirement(vessel);
  requested_row_count_ += row == row_count;
  apply_events();
  return row;
}

RowIndex SceneTable::add_requirement(VesselId vessel) {
  const RowIndex row = find_row(vessel);
  if (row != kNoRow && !watches_.contains(vessel)) {
    cursors_.lower_first_time(row, kDistantPast);
    return row;
  }
  Watch& watch = watches_[vessel];
  watch.required_until = get_time() + kRequirementDuration;
  if (row == kNoRow || get_time() + kWatchRenewalLead >= watch.subscription->tube.interval.end)
    watch.subscription = context_.subscriptions.watch_vessel(vessel, get_time());
  return row != kNoRow ? row : add_row(*watch.subscription->members[0].vessel, kDistantPast);
}

void SceneTable::release_unneeded_watches() {
  watch_check_time_ = get_time() + kWatchCheckInterval;
  if (watches_.empty()) return;
  const std::span<const CursorTable::Row> rows = cursors_.get_rows();
  for (RowIndex row = 0; row < rows.size(); ++row) {
    if (rows[row].version && rows[row].version->has_visitors) changed_hosts_.push_back(row);
  }
  apply_events();
  erase_if(watches_, [this](const auto& entry) {
    if (get_time() < entry.second.required_until) return false;
    cursors_.release_row(find_row(entry.first));
    rows_by_vessel_.erase(entry.first);
    return true;
  });
}

void SceneTable::on_version_changed(RowIndex row, const HeldVersion* previous) {
  const HeldVersion* next = cursors_.get_rows()[row].version.get();
  const bool has_docking_change = !have_equal_docking(previous, next);
  if (has_docking_change) {
    if (previous != nullptr && previous->is_docked) std::erase(visitor_rows_, row);
    if (next != nullptr && next->is_docked) visitor_rows_.push_back(row);
    if (next != nullptr && next->has_visitors) changed_hosts_.push_back(row);
    are_visitors_stale_ = true;
  }
  if (!positions_) return;
  // A view of this vessel has to find its new anchor, wherever that is.
  const bool has_new_host =
      has_docking_change && (previous != nullptr ? previous->get_host() : VesselId()) !=
                                (next != nullptr ? next->get_host() : VesselId());
  if (has_new_host || next == nullptr || !next->is_docked) locate_row(row, has_new_host);
}

void SceneTable::locate_row(RowIndex row, bool is_forced_jump) {
  const HeldVersion* version = cursors_.get_rows()[row].version.get();
  Position position;
  if (version != nullptr && version->has_position()) {
    position = positions_->locate_version(*version);
    are_visitors_stale_ |= version->has_visitors;
    cost_ += kLocationCost;
    ++context_.statistics.propagation_count;
  }
  const uint32_t jump_count = get_jump_count();
  positions_->set_position(row, position, is_forced_jump);
  if (get_jump_count() != jump_count) notify_viewers();
}

const PositionTable& SceneTable::get_positions() {
  if (std::exchange(are_visitors_stale_, false)) locate_visitors();
  return *positions_;
}

void SceneTable::locate_visitors() {
  for (const RowIndex row : visitor_rows_) {
    const RowIndex host = find_row(cursors_.get_rows()[row].version->get_host());
    Position position;
    if (host != kNoRow && !positions_->get_positions()[host].is_visitor)
      position = positions_->get_positions()[host];
    position.is_moving = false;
    position.is_visitor = true;
    positions_->set_position(row, position);
  }
}

std::vector<RowIndex> SceneTable::list_visitors(RowIndex host) const {
  const std::span<const CursorTable::Row> rows = cursors_.get_rows();
  std::vector<RowIndex> visitors;
  if (!rows[host].version->has_visitors) return visitors;
  for (const RowIndex row : visitor_rows_) {
    if (rows[row].version->get_host() == rows[host].version->vessel) visitors.push_back(row);
  }
  return visitors;
}

}  // namespace subspace
