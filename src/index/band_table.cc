#include "index/band_table.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "common/prefetch.h"

namespace subspace {
namespace {

// The leading bits of a float are a logarithmic scale, here 32 steps per doubling or 131 km in low
// orbit.
constexpr int kDistanceStepShift = 18;
constexpr size_t kBandsPerMask = 64;

// Two adjacent cells of the finest grid on that scale in which two suffice for a band.
struct GridCells {
  explicit GridCells(const OrbitBand& band) {
    const auto low = std::bit_cast<uint32_t>(std::max(band.min_distance_m, 1.F));
    const auto high = std::bit_cast<uint32_t>(std::max(band.max_distance_m, 1.F));
    while ((high >> shift) > (low >> shift) + 1) ++shift;
    first_cell = low >> shift;
    key = uint64_t{band.body.value} << 32 | first_cell << 8 | shift;
  }

  float get_min_distance() const {
    const auto distance_m = std::bit_cast<float>(first_cell << shift);
    return distance_m > 1 ? distance_m : -kUnbounded;
  }
  float get_max_distance() const {
    const uint64_t bits = uint64_t{first_cell + 2} << shift;
    return bits < std::bit_cast<uint32_t>(kUnbounded)
               ? std::bit_cast<float>(static_cast<uint32_t>(bits))
               : kUnbounded;
  }

  uint32_t shift = kDistanceStepShift;
  uint32_t first_cell;
  uint64_t key;
};

}  // namespace

void BandTable::prefetch_band(VesselId vessel, PrefetchStage stage) const {
  if (stage == 0) return entries_.prefetch(vessel);
  if (const Entry* entry = stage == 1 ? entries_.find(vessel) : nullptr)
    prefetch_object(&shells_[entry->address.shell_index].bands[entry->address.row_index]);
}

void BandTable::extend_band(VesselId vessel, const OrbitBand& band) {
  const Entry* entry = entries_.find(vessel);
  if (entry == nullptr) return insert_vessel(vessel, band);
  OrbitBand extended_band = entry->band;
  extended_band.extend(band);
  replace_band(vessel, extended_band);
}

void BandTable::replace_band(VesselId vessel, const OrbitBand& band) {
  if (Entry* entry = entries_.find(vessel)) {
    Shell& shell = shells_[entry->address.shell_index];
    if (GridCells(band).key == shell.key) {
      shell.bands[entry->address.row_index] = entry->band = band;
      return;
    }
    erase_vessel(vessel);
  }
  insert_vessel(vessel, band);
}

void BandTable::insert_vessel(VesselId vessel, const OrbitBand& band) {
  const GridCells cells(band);
  const auto [entry, is_new] = shell_indexes_.try_emplace(cells.key, shells_.size());
  if (is_new) {
    shells_.push_back({.key = cells.key});
    ranges_by_body_[band.body.value].push_back(
        {cells.get_min_distance(), cells.get_max_distance(), entry->second});
  }
  Shell& shell = shells_[entry->second];
  entries_[vessel] = {{entry->second, static_cast<uint32_t>(shell.bands.size())}, band};
  shell.bands.push_back(band);
  shell.vessels.push_back(vessel);
}

void BandTable::erase_vessel(VesselId vessel) {
  const Address address = entries_.find(vessel)->address;
  auto& [bands, vessels, key] = shells_[address.shell_index];
  entries_[vessels.back()].address = address;
  entries_.erase(vessel);
  bands[address.row_index] = bands.back();
  vessels[address.row_index] = vessels.back();
  bands.pop_back();
  vessels.pop_back();
  if (bands.size() + kBandsPerMask < bands.capacity() / 8) {
    bands.shrink_to_fit();
    vessels.shrink_to_fit();
  }
}

VesselId BandTable::choose_next_vessel() {
  auto& [shell_index, row_index] = next_chosen_address_;
  while (row_index >= shells_[shell_index].vessels.size()) {
    shell_index = (shell_index + 1) % shells_.size();
    row_index = 0;
  }
  return shells_[shell_index].vessels[row_index++];
}

std::vector<VesselId> BandTable::find_vessels(BodyId body, std::span<const Probe> probes) const {
  if (probes.empty()) return {};
  RadialRange range;
  for (const Probe& probe : probes) range.extend(get_radial_range(probe));
  const auto overlaps = [low_m = static_cast<float>(range.low),
                         high_m = static_cast<float>(range.high)](const auto& other) {
    return uint64_t{other.min_distance_m <= high_m} & uint64_t{low_m <= other.max_distance_m};
  };

  boost::container::small_vector<const Shell*, 32> shells;
  for (const BodyId shell_body : {BodyId(), body}) {
    for (const ShellRange& shell_range : ranges_by_body_[shell_body.value]) {
      if (overlaps(shell_range) != 0)
        prefetch_object(shells.emplace_back(&shells_[shell_range.shell_index]));
    }
  }
  for (const Shell* shell : shells)
    prefetch_bytes(shell->bands.data(), std::span(shell->bands).size_bytes());

  const float end_ms = probes.back()[ProbeColumn::kEndTime];
  std::vector<VesselId> vessels;
  for (const Shell* shell : shells) {
    // The first pass does not branch on a band, since they are in no order.
    for (size_t first = 0; first < shell->bands.size(); first += kBandsPerMask) {
      const auto bands = std::span(shell->bands).subspan(first);
      uint64_t mask = 0;
      for (size_t index = 0; index < std::min(bands.size(), kBandsPerMask); ++index)
        mask |= (overlaps(bands[index]) & uint64_t{bands[index].start_ms <= end_ms}) << index;
      for (; mask != 0; mask &= mask - 1) {
        const size_t index = std::countr_zero(mask);
        const auto may_meet = [&](const Probe& probe) {
          return may_meet_plane(bands[index], probe);
        };
        if (std::ranges::any_of(probes, may_meet)) vessels.push_back(shell->vessels[first + index]);
      }
    }
  }
  return vessels;
}

}  // namespace subspace
