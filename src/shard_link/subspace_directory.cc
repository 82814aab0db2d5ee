#include "shard_link/subspace_directory.h"

#include <limits>

#include "model/clock.h"

namespace subspace {

SubspaceDirectory::SubspaceDirectory(EventLoop& loop, Duration retention)
    : loop_(loop),
      retention_(retention),
      expiry_timer_(loop, [this] { remove_expired_entries(); }) {
  expiry_timer_.start_periodic(100ms);
}

void SubspaceDirectory::on_population_changed(SubspaceId subspace, int64_t change) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[subspace];
  if (entry.online_count > 1) by_population_.erase({entry.online_count, subspace});
  if (entry.online_count > 0) --populated_count_;
  entry.online_count += change;
  if (entry.online_count > 1) by_population_.emplace(entry.online_count, subspace);
  if (entry.online_count > 0) {
    ++populated_count_;
  } else {
    schedule_expiry(subspace, entry, retention_);
  }
}

void SubspaceDirectory::on_subspace_left(SubspaceId subspace, Duration age) {
  if (age >= retention_) return;
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[subspace];
  const Duration delay = retention_ - age;
  if (entry.expiry_time < loop_.get_time() + delay) schedule_expiry(subspace, entry, delay);
}

void SubspaceDirectory::on_events_changed(const EventsByName& events) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, event] : events_) {
    const auto position = entries_.find(event.subspace);
    if (position == entries_.end()) continue;
    Entry& entry = position->second;
    entry.event = nullptr;
    if (entry.online_count == 0 && entry.expiry_time <= loop_.get_time()) entries_.erase(position);
  }
  events_ = events;
  pinned_reference_.reset();
  for (const auto& named_event : events_) {
    if (named_event.second.is_reference) pinned_reference_ = named_event.second.subspace;
    // A subspace is listed with one of its names, which must not hide a ceiling.
    auto& listed = entries_[named_event.second.subspace].event;
    if (listed == nullptr || !listed->second.is_ceiling) listed = &named_event;
  }
}

void SubspaceDirectory::on_latest_start_changed(SubspaceId subspace) {
  const std::scoped_lock lock(mutex_);
  latest_start_ = subspace;
}

bool SubspaceDirectory::contains(SubspaceId subspace) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(subspace);
}

std::optional<SubspaceId> SubspaceDirectory::find_event(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const auto position = events_.find(name);
  if (position == events_.end()) return std::nullopt;
  return position->second.subspace;
}

std::optional<SubspaceId> SubspaceDirectory::find_latest() const {
  const std::scoped_lock lock(mutex_);
  if (entries_.empty()) return std::nullopt;
  return entries_.rbegin()->first;
}

std::optional<SubspaceId> SubspaceDirectory::find_at_or_after(SubspaceId subspace) const {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_.lower_bound(subspace);
  if (position == entries_.end()) return std::nullopt;
  return position->first;
}

std::optional<SubspaceId> SubspaceDirectory::find_initial_subspace() const {
  constexpr SubspaceId kEarliest(std::numeric_limits<int64_t>::min());
  const std::scoped_lock lock(mutex_);
  // Visits only the earliest subspace of each population, in descending order of population.
  for (auto position = by_population_.end(); position != by_population_.begin();) {
    position = by_population_.lower_bound({std::prev(position)->first, kEarliest});
    if (position->second <= latest_start_) return position->second;
  }
  const auto earliest = std::ranges::find_if(
      entries_, [](const auto& entry) { return entry.second.online_count > 0; });
  if (earliest != entries_.end() && earliest->first <= latest_start_) return earliest->first;
  return std::nullopt;
}

v1::SubspacePage SubspaceDirectory::list_subspaces(const v1::ListSubspaces& request,
                                                   uint32_t max_page_size, ClusterTime now) const {
  const int64_t limit = request.limit() == 0 ? max_page_size : request.limit();
  const std::scoped_lock lock(mutex_);
  auto position = std::make_reverse_iterator(
      request.has_before_subspace_id()
          ? entries_.lower_bound(SubspaceId(request.before_subspace_id()))
          : entries_.end());
  v1::SubspacePage page;
  for (; position != entries_.rend() && page.subspaces_size() < limit; ++position) {
    const auto& [id, entry] = *position;
    v1::Subspace& subspace = *page.add_subspaces();
    subspace.set_subspace_id(id.value);
    subspace.set_time(get_subspace_time(id, now).value);
    subspace.set_online_count(entry.online_count);
    if (entry.event != nullptr) {
      subspace.set_name(entry.event->first);
      subspace.set_is_ceiling(entry.event->second.is_ceiling);
      subspace.set_is_reference(id == pinned_reference_);
    }
  }
  page.set_has_more(position != entries_.rend());
  page.set_total_count(entries_.size());
  return page;
}

void SubspaceDirectory::schedule_expiry(SubspaceId subspace, Entry& entry, Duration delay) {
  entry.expiry_time = loop_.get_time() + delay;
  expiry_queue_.emplace(entry.expiry_time, subspace);
}

void SubspaceDirectory::remove_expired_entries() {
  const MonotonicTime now = loop_.get_time();
  for (; !expiry_queue_.empty() && expiry_queue_.top().first <= now; expiry_queue_.pop()) {
    const std::scoped_lock lock(mutex_);
    const auto position = entries_.find(expiry_queue_.top().second);
    if (position == entries_.end()) continue;
    const Entry& entry = position->second;
    if (entry.online_count == 0 && entry.event == nullptr && entry.expiry_time <= now) {
      entries_.erase(position);
    }
  }
}

}  // namespace subspace
