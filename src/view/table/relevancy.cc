#include "view/table/relevancy.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include <absl/container/fixed_array.h>
#include <boost/endian/conversion.hpp>

namespace subspace {
namespace {

using Rank = uint64_t;
constexpr uint32_t kVisitorBit = 1U << 31;
constexpr size_t kInlineRankCount = 2048;
// The cut rarely moves further between two passes.
constexpr double kSearchMargin = 1.1;
// On each side of the cut.
constexpr size_t kBoundaryRowCount = 20;
// A row this close to the cut distance may stay out, which spares it entering and leaving again.
constexpr double kCutTolerance = 1.005;

uint32_t get_row(Rank rank) { return rank & (kVisitorBit - 1); }
double get_distance(Rank rank) {
  return std::sqrt(std::bit_cast<float>(static_cast<uint32_t>(rank >> 32)));
}

Rank make_rank(float squared_distance, uint32_t row) {
  return Rank{std::bit_cast<uint32_t>(squared_distance)} << 32 | row;
}

// Bit i is set if row i of `block` is within the square root of `limit`.
uint64_t scan_block(const OffsetBlock& block, Offset centre, float limit) {
  std::array<uint8_t, OffsetBlock::kRowCount> flags;
  for (size_t index = 0; index < flags.size(); ++index) {
    const Offset offset{block.axes[0][index], block.axes[1][index], block.axes[2][index]};
    flags[index] = get_squared_distance(offset, centre) <= limit;
  }
  // The product has the low bit of each byte in its high byte.
  constexpr uint64_t kBitGatherFactor = 0x0102'0408'1020'4080;
  uint64_t mask = 0;
  for (size_t index = 0; index < flags.size(); index += 8)
    mask |= boost::endian::load_little_u64(&flags[index]) * kBitGatherFactor >> 56 << index;
  return mask;
}

// The same for up to 64 rows. Without stores or branches, so that they overlap in the pipeline.
uint64_t scan_positions(std::span<const Position> positions, Offset centre, float limit) {
  uint64_t mask = 0;
  for (size_t index = std::min(OffsetBlock::kRowCount, positions.size()); index-- > 0;)
    mask = 2 * mask + (get_squared_distance(positions[index].offset, centre) <= limit);
  return mask;
}

// Returns the prefix of `buffer` that ranks the rows within `radius_m`, in the order of the rows.
std::span<Rank> rank_rows(std::span<const Position> positions, const RelevancyQuery& query,
                          double radius_m, std::span<Rank> buffer) {
  const auto limit = static_cast<float>(radius_m * radius_m);
  const Offset centre = query.centre;
  size_t count = 0;
  for (uint32_t start = 0; start < positions.size(); start += OffsetBlock::kRowCount) {
    const size_t block_index = start / OffsetBlock::kRowCount;
    uint64_t mask = block_index < query.offset_blocks.size()
                        ? scan_block(query.offset_blocks[block_index], centre, limit)
                        : scan_positions(positions.subspan(start), centre, limit);
    for (; mask != 0; mask &= mask - 1) {
      const uint32_t row = start + std::countr_zero(mask);
      buffer[count++] = make_rank(get_squared_distance(positions[row].offset, centre), row);
    }
  }
  const std::span<Rank> ranks = buffer.first(count);
  for (Rank& rank : ranks) rank |= positions[get_row(rank)].is_visitor ? kVisitorBit : 0;
  return ranks;
}

std::span<Rank> remove_rows(std::span<Rank> ranks, std::span<const RowRelevance> rows) {
  for (const RowRelevance& removed : rows) {
    const auto found = std::ranges::lower_bound(ranks, removed.row, {}, get_row);
    if (found == ranks.end() || get_row(*found) != removed.row) continue;
    std::move(found + 1, ranks.end(), found);
    ranks = ranks.first(ranks.size() - 1);
  }
  return ranks;
}

// The extra quarter covers vessels that change places between two passes.
size_t get_near_count(uint32_t near_set_size) { return near_set_size + near_set_size / 4; }

// Rows with a lower rank are near. Those that do not move take no place in the near set.
Rank find_near_limit(std::span<const Position> positions, std::span<const Rank> ranks,
                     uint32_t near_set_size) {
  const size_t near_count = get_near_count(near_set_size);
  if (ranks.size() <= near_count) return std::numeric_limits<Rank>::max();
  absl::FixedArray<Rank, kInlineRankCount> moving_ranks(ranks.size());
  size_t moving_count = 0;
  for (const Rank rank : ranks) {
    moving_ranks[moving_count] = rank;
    moving_count += positions[get_row(rank)].is_moving;
  }
  if (moving_count <= near_count) return std::numeric_limits<Rank>::max();
  std::nth_element(moving_ranks.data(), &moving_ranks[near_count],
                   moving_ranks.data() + moving_count);
  return moving_ranks[near_count];
}

}  // namespace

bool RelevancyFilter::can_skip_pass(std::span<const Position> positions, size_t moving_count,
                                    const RelevancyQuery& query) {
  const std::optional<RowMask> previous_rows = std::exchange(near_rows_, std::nullopt);
  RowMask rows{};
  if (positions.size() > rows.size() * OffsetBlock::kRowCount) return false;
  size_t count = 0;
  for (size_t start = 0; start < positions.size(); start += OffsetBlock::kRowCount) {
    uint64_t& mask = rows[start / OffsetBlock::kRowCount];
    mask = scan_positions(positions.subspan(start), query.centre,
                          static_cast<float>(query.radius_m * query.radius_m));
    count += std::popcount(mask);
  }
  if (count > query.quality.max_view_size ||
      std::min(count, moving_count) > get_near_count(query.quality.near_set_size))
    return false;
  near_rows_ = rows;
  return previous_rows == rows && query.radius_m == radius_m_;
}

RowRelevances RelevancyFilter::run_pass(std::span<const Position> positions,
                                        const RelevancyQuery& query) {
  radius_m_ = query.radius_m;
  RowRelevances rows;
  for (const uint32_t row : query.pinned_rows) {
    if (get_squared_distance(positions[row].offset, query.centre) <=
        static_cast<float>(radius_m_ * radius_m_))
      rows.push_back({row, Relevance::kNear});
  }
  const size_t free_count =
      std::max<size_t>(query.quality.max_view_size, rows.size()) - rows.size();

  absl::FixedArray<Rank, kInlineRankCount> buffer(positions.size());
  std::span<Rank> ranks;
  for (double reach_m = get_outer_distance() * kSearchMargin + 1;; reach_m *= 2) {
    ranks = remove_rows(rank_rows(positions, query, std::min(reach_m, radius_m_), buffer), rows);
    if (ranks.size() > free_count + kBoundaryRowCount / 2 || reach_m >= radius_m_) break;
  }
  cut_distance_m_.reset();
  if (ranks.size() > free_count) {
    cut_ranks(ranks, free_count);
    ranks = ranks.first(free_count);
  }

  near_limit_ = find_near_limit(positions, ranks, query.quality.near_set_size);
  for (const Rank rank : ranks)
    rows.push_back({get_row(rank), rank < near_limit_ ? Relevance::kNear : Relevance::kFar});
  return rows;
}

void RelevancyFilter::cut_ranks(std::span<Rank> ranks, size_t kept_count) {
  cut_index_ = std::min(kept_count, kBoundaryRowCount);
  Rank* first = ranks.data() + kept_count - cut_index_;
  Rank* last = ranks.data() + std::min(kept_count + kBoundaryRowCount, ranks.size());
  std::nth_element(ranks.data(), first, ranks.data() + ranks.size());
  std::partial_sort(first, last, ranks.data() + ranks.size());
  boundary_.assign(first, last);
  vacancy_count_ = 0;
  update_cut_distance();
}

// Halfway between the two sides, the distance stays true for longest as vessels move.
void RelevancyFilter::update_cut_distance() {
  cut_distance_m_ = (get_distance(boundary_[std::max(cut_index_, 1U) - 1]) +
                     get_distance(boundary_[cut_index_])) /
                    2;
}

double RelevancyFilter::get_outer_distance() const {
  return cut_distance_m_ ? get_distance(boundary_.back()) : radius_m_;
}

std::optional<absl::InlinedVector<RowRelevance, 2>> RelevancyFilter::apply_jump(
    uint32_t row, float squared_distance, bool was_relevant) {
  const double distance_m = std::sqrt(squared_distance);
  const bool is_relevant = distance_m <= get_outer_distance();
  if (!cut_distance_m_ || std::ranges::count(boundary_, row, get_row) != 0 ||
      (is_relevant && distance_m >= get_distance(boundary_.front()))) {
    return std::nullopt;
  }
  absl::InlinedVector<RowRelevance, 2> changes{
      {row, is_relevant ? Relevance::kNear : Relevance::kNone}};
  if (is_relevant == was_relevant) return changes;

  if (is_relevant && vacancy_count_ > 0) {
    --vacancy_count_;
  } else if (is_relevant) {
    if (cut_index_ <= 1) return std::nullopt;
    changes.push_back({get_row(boundary_[--cut_index_]), Relevance::kNone});
  } else if (cut_index_ + vacancy_count_ + 1 >= boundary_.size()) {
    return std::nullopt;
  } else {
    ++vacancy_count_;
    while (vacancy_count_ > 0 && get_distance(boundary_[cut_index_ + vacancy_count_ - 1]) >=
                                     kCutTolerance * *cut_distance_m_) {
      const Rank rank = boundary_[cut_index_++];
      changes.push_back({get_row(rank), rank < near_limit_ ? Relevance::kNear : Relevance::kFar});
      --vacancy_count_;
    }
  }
  update_cut_distance();
  return changes;
}

}  // namespace subspace
