#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include <boost/container/deque.hpp>

#include "client/view_mirror.h"
#include "common/id_map.h"
#include "model/version_difference.h"

namespace subspace {

// The bases that one connection holds, for as long as docs/protocol.md requires.
template <typename Base>
class BaseTable {
 public:
  void prefetch_base(VesselId vessel) const { entries_.prefetch(vessel); }
  // Null if there is none.
  const Base* find_base(VesselId vessel) const {
    const Entry* entry = entries_.find(vessel);
    return entry == nullptr ? nullptr : &entry->base;
  }
  // For a vessel of which a version has arrived. A new base is value-initialized.
  Base& acquire_base(VesselId vessel) {
    Entry& entry = entries_[vessel];
    entry.departure_number = 0;
    return entry.base;
  }

  // Prefetches what drop_bases() will read.
  void prefetch_departures(const v1::ViewUpdate& update) const {
    for (int index = 0; index < std::min(update.left_vessel_ids_size(), 16); ++index) {
      prefetch_base(VesselId(update.left_vessel_ids(index)));
      if (std::cmp_less(index, departures_.size())) prefetch_base(departures_[index]);
    }
  }

  // Call it after decoding each update. `get_vessel` maps its decoded `versions` to their ids.
  void drop_bases(const v1::ViewUpdate& update, const auto& versions, auto get_vessel) {
    // A version that came as a difference may have no attributes, so its base cannot be rebuilt.
    if (clears_view(update)) {
      BaseTable previous = std::exchange(*this, {});
      for (const auto& version : versions) {
        const VesselId vessel = get_vessel(version);
        if (find_base(vessel) == nullptr)
          acquire_base(vessel) = std::move(previous.acquire_base(vessel));
      }
    }
    for (const uint64_t vessel_id : update.left_vessel_ids()) add_departure(VesselId(vessel_id));
    while (departures_.size() > (update.has_cut_distance_m() ? kRetainedDepartureCount : 0))
      drop_oldest_departure();
  }

 private:
  struct Entry {
    Base base{};
    // The position of the vessel's departure among all, from 1. Zero while it is in view.
    uint64_t departure_number = 0;
  };

  void add_departure(VesselId vessel) {
    departures_.push_back(vessel);
    ++departure_count_;
    if (Entry* entry = entries_.find(vessel)) entry->departure_number = departure_count_;
  }

  void drop_oldest_departure() {
    const Entry* entry = entries_.find(departures_.front());
    if (entry != nullptr && entry->departure_number == departure_count_ - departures_.size() + 1)
      entries_.erase(departures_.front());
    departures_.pop_front();
  }

  IdMap<VesselId, Entry> entries_;
  // The newest ones. Unlike std::deque, it allocates nothing until it is used.
  boost::container::deque<VesselId> departures_;
  uint64_t departure_count_ = 0;
};

}  // namespace subspace
