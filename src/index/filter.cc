#include "index/filter.h"

#include <span>

#include "common/prefetch.h"
#include "orbit/elementary.h"

// Highway includes this file again for each instruction set.
// clang-format off
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
#include <hwy/contrib/math/math-inl.h>
// clang-format on

HWY_BEFORE_NAMESPACE();
namespace subspace::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

using FloatTag = simd::CappedTag<float, kBlockRowCount>;
using DoubleTag = simd::CappedTag<double, kBlockRowCount>;
using Floats = simd::Vec<FloatTag>;
using Doubles = simd::Vec<DoubleTag>;
using Mask = simd::Mask<FloatTag>;

struct Vectors {
  Floats x;
  Floats y;
  Floats z;
};

HWY_INLINE Floats broadcast(float value) { return simd::Set(FloatTag(), value); }

HWY_INLINE Floats to_floats(Doubles lower, [[maybe_unused]] Doubles upper) {
  const simd::Rebind<float, DoubleTag> half_tag;
#if HWY_TARGET == HWY_SCALAR
  return DemoteTo(half_tag, lower);
#else
  return Combine(FloatTag(), DemoteTo(half_tag, upper), DemoteTo(half_tag, lower));
#endif
}

HWY_INLINE Floats dot(const Vectors& left, const Vectors& right) {
  return MulAdd(left.x, right.x, MulAdd(left.y, right.y, left.z * right.z));
}

HWY_INLINE Vectors cross(const Vectors& left, const Vectors& right) {
  return {left.y * right.z - left.z * right.y, left.z * right.x - left.x * right.z,
          left.x * right.y - left.y * right.x};
}

// base - vectors * factor
HWY_INLINE Vectors subtract_scaled(const Vectors& base, const Vectors& vectors, Floats factor) {
  return {NegMulAdd(vectors.x, factor, base.x), NegMulAdd(vectors.y, factor, base.y),
          NegMulAdd(vectors.z, factor, base.z)};
}

// One side of a comparison is consecutive rows of a block, and the other a single row in every
// lane. With these two readers, the same filters serve both directions.
template <typename Column, typename BlockType = Block<Column>>
struct BlockReader {
  HWY_INLINE Floats load(Column column, size_t offset = 0) const {
    return simd::Load(FloatTag(), &block.columns[static_cast<size_t>(column) + offset][first_lane]);
  }
  HWY_INLINE auto load_phase_factors(size_t lane) const {
    return simd::Load(DoubleTag(), &block.phase_factors[first_lane + lane]);
  }

  const BlockType& block;
  size_t first_lane = 0;
};

template <typename Column>
struct RowReader {
  HWY_INLINE Floats load(Column column, size_t offset = 0) const {
    return broadcast(row.values[static_cast<size_t>(column) + offset]);
  }
  HWY_INLINE auto load_phase_factors(size_t) const {
    return simd::Set(DoubleTag(), row.phase_factor);
  }

  const Row<Column>& row;
};

// The rounding errors count as `tube_radius`.
struct LeafReader {
  HWY_INLINE Floats load(KeyColumn column, size_t offset = 0) const {
    if (column == KeyColumn::kTubeRadius) return broadcast(tube_radius);
    if (column == KeyColumn::kEccentricity) return broadcast(leaf.max_eccentricity);
    const size_t index = QuantizedLeaf::get_column_index(column) + offset;
    const auto bytes =
        simd::LoadU(simd::Rebind<uint8_t, FloatTag>(), &leaf.columns[index][first_row]);
    return MulAdd(ConvertTo(FloatTag(), PromoteTo(simd::RebindToSigned<FloatTag>(), bytes)),
                  broadcast(leaf.steps[index]), broadcast(leaf.offsets[index]));
  }

  const QuantizedLeaf& leaf;
  size_t first_row = 0;
  float tube_radius = 0;
};

struct AzimuthReader {
  HWY_INLINE Floats load(KeyColumn column) const {
    const auto& values = column == KeyColumn::kMeanLongitude ? leaf.mean_longitudes : leaf.margins;
    return simd::Load(FloatTag(), &values[first_row]);
  }
  HWY_INLINE auto load_phase_factors(size_t lane) const {
    return simd::Load(DoubleTag(), &leaf.phase_factors[first_row + lane]);
  }

  const AzimuthLeaf& leaf;
  size_t first_row = 0;
};

// Requests exactly the columns that a filter reads. The compiler drops the unused arithmetic.
template <typename Column>
struct PrefetchingReader {
  HWY_INLINE Floats load(Column column, size_t offset = 0) const {
    __builtin_prefetch(&block.columns[static_cast<size_t>(column) + offset]);
    return Zero(FloatTag());
  }
  HWY_INLINE auto load_phase_factors(size_t) const {
    __builtin_prefetch(&block.phase_factors.front());
    __builtin_prefetch(&block.phase_factors.back());
    return Zero(DoubleTag());
  }

  const Block<Column>& block;
};

template <typename Reader, typename Column>
HWY_INLINE Vectors load_vectors(const Reader& reader, Column x_column) {
  return {reader.load(x_column), reader.load(x_column, 1), reader.load(x_column, 2)};
}

template <typename Keys, typename Probes>
HWY_INLINE Mask filter_by_surface_position(const Keys& keys, const Probes& probes) {
  const Vectors offset =
      subtract_scaled(load_vectors(keys, KeyColumn::kAxisX),
                      load_vectors(probes, ProbeColumn::kSurfaceX), broadcast(1));
  const Floats limit = probes.load(ProbeColumn::kSurfaceRadius) + keys.load(KeyColumn::kTubeRadius);
  return dot(offset, offset) <= limit * limit;
}

// The chord must come close to the orbital plane.
template <typename Keys, typename Probes>
HWY_INLINE Mask filter_by_plane(const Keys& keys, const Probes& probes) {
  const Vectors normal = load_vectors(keys, KeyColumn::kAxisX);
  return Abs(dot(normal, load_vectors(probes, ProbeColumn::kCentreX))) <=
         Abs(dot(normal, load_vectors(probes, ProbeColumn::kHalfChordX))) +
             probes.load(ProbeColumn::kChordMargin) + keys.load(KeyColumn::kTubeRadius);
}

// The orbit must have the query's radius in the query's direction: every point r of a conic
// satisfies |r| + e . r = semi-latus rectum.
template <typename Keys, typename Probes>
HWY_INLINE Mask filter_by_radius(const Keys& keys, const Probes& probes) {
  const Vectors eccentricity = load_vectors(keys, KeyColumn::kEccentricityX);
  const Floats tube_radius = keys.load(KeyColumn::kTubeRadius);
  const Floats residual = probes.load(ProbeColumn::kDistance) -
                          keys.load(KeyColumn::kSemiLatusRectum) +
                          dot(eccentricity, load_vectors(probes, ProbeColumn::kCentreX));
  return Abs(residual) <=
         probes.load(ProbeColumn::kDistanceMargin) + tube_radius +
             Abs(dot(eccentricity, load_vectors(probes, ProbeColumn::kHalfChordX))) +
             keys.load(KeyColumn::kEccentricity) *
                 (probes.load(ProbeColumn::kChordMargin) + tube_radius);
}

struct MeanMotion {
  Floats longitude_rad;
  Floats error_rad;
  Floats rate_rad_s;
};

template <typename Keys, typename Probes>
HWY_INLINE MeanMotion compute_mean_motion(const Keys& keys, const Probes& probes) {
  const size_t upper_lane = Lanes(FloatTag()) / 2;
  const Doubles lower_frequency = keys.load_phase_factors(0);
  const Doubles upper_frequency = keys.load_phase_factors(upper_lane);
  const Doubles lower_turns = lower_frequency * probes.load_phase_factors(0);
  const Doubles upper_turns = upper_frequency * probes.load_phase_factors(upper_lane);
  const Floats fraction =
      to_floats(lower_turns - Round(lower_turns), upper_turns - Round(upper_turns));
  return {(fraction + keys.load(KeyColumn::kMeanLongitude)) * broadcast(kTwoPi),
          Abs(to_floats(lower_turns, upper_turns)) * broadcast(kPhaseErrorPerTurn),
          to_floats(lower_frequency, upper_frequency) * broadcast(1e3 * kTwoPi)};
}

// At the middle time, the orbit's mean direction must be close to the query's direction. The angle
// between them changes no faster than the difference of their angular velocities, so the filter
// stays tight for traffic that moves with the query, however long the arc is.
template <typename Keys, typename Probes>
HWY_INLINE Mask filter_by_phase(const Keys& keys, const Probes& probes) {
  const Floats one = broadcast(1);
  const Vectors normal = load_vectors(keys, KeyColumn::kAxisX);
  const Floats scale = normal.x / (one + Abs(normal.z));
  const Vectors first_axis{one - normal.x * scale, Neg(normal.y * scale),
                           Neg(CopySign(one, normal.z) * normal.x)};
  const MeanMotion mean = compute_mean_motion(keys, probes);
  const Vectors second_axis = cross(normal, first_axis);
  const Floats longitude_cos = simd::Cos(FloatTag(), mean.longitude_rad);
  const Floats longitude_sin = simd::Sin(FloatTag(), mean.longitude_rad);
  const Vectors direction = load_vectors(probes, ProbeColumn::kDirectionX);
  const Vectors offset = subtract_scaled(subtract_scaled(direction, first_axis, longitude_cos),
                                         second_axis, longitude_sin);

  const Floats sine =
      Min(one, (probes.load(ProbeColumn::kTubeRadius) + keys.load(KeyColumn::kTubeRadius)) *
                   probes.load(ProbeColumn::kInverseMinDistance));
  // At least asin(sine), and at 1 it reaches 2, the largest offset between two directions.
  const Floats contact_angle = sine * MulAdd(sine, sine, one);
  const Floats margin = contact_angle + probes.load(ProbeColumn::kAngleMargin) +
                        keys.load(KeyColumn::kLongitudeMargin) + mean.error_rad;
  const Floats half_duration = probes.load(ProbeColumn::kHalfDuration);
  const Vectors angular_velocity = load_vectors(probes, ProbeColumn::kAngularVelocityX);
  const Vectors drift = subtract_scaled(angular_velocity, normal, mean.rate_rad_s);
  const Floats drift_limit = MulAdd(Sqrt(dot(drift, drift)), half_duration, margin);

  // Crossing traffic also has to come close along the tangents of the two directions, from which
  // each deviates by at most half the square of the angle that it turns.
  const Vectors velocity =
      subtract_scaled(subtract_scaled(cross(angular_velocity, direction), second_axis,
                                      mean.rate_rad_s * longitude_cos),
                      first_axis, Neg(mean.rate_rad_s * longitude_sin));
  const Floats approach_s = dot(offset, velocity) / Max(dot(velocity, velocity), broadcast(1e-35F));
  const Vectors closest =
      subtract_scaled(offset, velocity, Min(Max(approach_s, Neg(half_duration)), half_duration));
  const Floats tangent_limit =
      MulAdd(MulAdd(mean.rate_rad_s, mean.rate_rad_s, dot(angular_velocity, angular_velocity)),
             broadcast(0.5F) * half_duration * half_duration, margin);
  return And(dot(offset, offset) <= drift_limit * drift_limit,
             dot(closest, closest) <= tangent_limit * tangent_limit);
}

// Equatorial orbits pass the plane filter together, and their phase is a single angle, which needs
// a third of the columns and no sine.
template <typename Keys, typename Probes>
HWY_INLINE Mask filter_by_azimuth(const Keys& keys, const Probes& probes) {
  const MeanMotion mean = compute_mean_motion(keys, probes);
  const Floats angle = mean.longitude_rad - probes.load(ProbeColumn::kAzimuth);
  const Floats drift = Abs(mean.rate_rad_s - probes.load(ProbeColumn::kAzimuthRate));
  return Abs(NegMulAdd(Round(angle * broadcast(1 / kTwoPi)), broadcast(kTwoPi), angle)) <=
         drift * probes.load(ProbeColumn::kHalfDuration) +
             probes.load(ProbeColumn::kAzimuthMargin) + keys.load(KeyColumn::kAzimuthMargin) +
             mean.error_rad;
}

HWY_INLINE LaneMask get_mask_bits(Mask mask) {
  uint8_t bits[8] = {};
  StoreMaskBits(FloatTag(), mask, bits);
  return bits[0] | bits[1] << 8;
}

// For each mask of 8 lanes, the lanes that are set.
constexpr auto kSetLanes = [] {
  std::array<std::array<uint8_t, 8>, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    for (size_t bits = mask, count = 0; bits != 0; bits &= bits - 1)
      table[mask][count++] = std::countr_zero(bits);
  }
  return table;
}();

// Appends `first_index` plus each lane of `mask`, and returns the new end. It overwrites up to a
// whole vector, and has no branch. Highway's Compress() copies its table to the stack on each call
// with AVX2.
HWY_INLINE uint32_t* append_indexes(Mask mask, size_t first_index, uint32_t* output) {
  const simd::CappedTag<uint32_t, 8> tag;
  const LaneMask bits = get_mask_bits(mask);
  for (size_t lane = 0; lane < Lanes(FloatTag()); lane += 8) {
    const uint8_t byte = bits >> lane;
    const auto lanes = LoadU(simd::Rebind<uint8_t, decltype(tag)>(), kSetLanes[byte].data());
    StoreU(PromoteTo(tag, lanes) + Set(tag, static_cast<uint32_t>(first_index + lane)), tag,
           output);
    output += std::popcount(byte);
  }
  return output;
}

enum class Stage { kSurfacePosition, kAzimuth, kPlane, kRadius, kPhase };

template <Stage kStage, typename Keys, typename Probes>
HWY_INLINE Mask apply_stage(const Keys& keys, const Probes& probes) {
  if constexpr (kStage == Stage::kSurfacePosition) return filter_by_surface_position(keys, probes);
  if constexpr (kStage == Stage::kAzimuth) return filter_by_azimuth(keys, probes);
  if constexpr (kStage == Stage::kPlane) return filter_by_plane(keys, probes);
  if constexpr (kStage == Stage::kRadius) return filter_by_radius(keys, probes);
  if constexpr (kStage == Stage::kPhase) return filter_by_phase(keys, probes);
}

template <Stage kStage, typename Reader>
HWY_INLINE Mask compare_rows(const Reader& keys, const Probe& probe) {
  return apply_stage<kStage>(keys, RowReader<ProbeColumn>{probe});
}

template <Stage kStage, typename Reader>
HWY_INLINE Mask compare_rows(const Reader& probes, const OrbitKey& key) {
  return apply_stage<kStage>(RowReader<KeyColumn>{key}, probes);
}

// A stage passes over all blocks before the next one starts. It thus knows which columns it will
// read, so that their cache misses overlap, and it has no branch that depends on them.
template <Stage kStage, typename Column, typename Value, typename Other>
HWY_INLINE void run_stage(Selection<Column, Value>& selection, const Row<Other> row) {
  constexpr size_t kPrefetchDistance = 8;
  const std::span blocks(selection.data(), selection.size());
  size_t kept_count = 0;
  for (size_t index = 0; index < std::min(kPrefetchDistance, blocks.size()); ++index) {
    compare_rows<kStage>(PrefetchingReader<Column>{*blocks[index].block}, row);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (index + kPrefetchDistance < blocks.size()) {
      compare_rows<kStage>(PrefetchingReader<Column>{*blocks[index + kPrefetchDistance].block},
                           row);
    }
    auto [block, values, lanes] = blocks[index];
    LaneMask passed_lanes = 0;
    for (size_t lane = 0; lane < kBlockRowCount; lane += Lanes(FloatTag())) {
      passed_lanes |= get_mask_bits(compare_rows<kStage>(BlockReader<Column>{*block, lane}, row))
                      << lane;
    }
    lanes &= passed_lanes;
    blocks[kept_count] = {block, values, lanes};
    kept_count += lanes != 0 ? 1 : 0;
  }
  selection.resize(kept_count);
}

// Cheapest first.
void filter_key_blocks(KeySelection& keys, bool is_landed, const Probe& probe) {
  if (is_landed) return run_stage<Stage::kSurfacePosition>(keys, probe);
  if (is_equatorial(probe)) run_stage<Stage::kAzimuth>(keys, probe);
  run_stage<Stage::kPlane>(keys, probe);
  run_stage<Stage::kRadius>(keys, probe);
  run_stage<Stage::kPhase>(keys, probe);
}

template <bool kIsLanded>
HWY_INLINE void run_bounds_stage(const BoundsQuery query, std::span<const BoundsBlock> blocks,
                                 const std::span<const uint32_t> block_indexes, RowIndexes& rows) {
  using enum ProbeColumn;
  constexpr size_t kPrefetchDistance = 4;
  const auto prefetch_block = [&](uint32_t block_index) {
    const auto first = static_cast<size_t>(kIsLanded ? kDistance : kCentreX);
    const auto end = static_cast<size_t>(kIsLanded ? kDirectionX : kSurfaceX);
#pragma GCC unroll 16
    for (size_t index = first; index < end; ++index)
      __builtin_prefetch(&blocks[block_index].columns[index]);
  };
  const RowReader<KeyColumn> keys{query.key};
  const auto landed_distance_m =
      static_cast<float>(kIsLanded ? norm(query.key.get_vector(KeyColumn::kAxisX)) : 0);
  rows.clear();
  rows.resize(block_indexes.size() * kBlockRowCount, boost::container::default_init);
  uint32_t* output = rows.data();
  for (size_t index = 0; index < std::min(kPrefetchDistance, block_indexes.size()); ++index)
    prefetch_block(block_indexes[index]);
  for (size_t index = 0; index < block_indexes.size(); ++index) {
    if (index + kPrefetchDistance < block_indexes.size())
      prefetch_block(block_indexes[index + kPrefetchDistance]);
    const uint32_t block_index = block_indexes[index];
    for (size_t lane = 0; lane < kBlockRowCount; lane += Lanes(FloatTag())) {
      const BlockReader<ProbeColumn, BoundsBlock> probes{blocks[block_index], lane};
      Mask mask = And(broadcast(query.start_time) <= probes.load(kEndTime),
                      probes.load(kStartTime) <= broadcast(query.end_time));
      if constexpr (kIsLanded) {
        mask = And(mask, Abs(probes.load(kDistance) - broadcast(landed_distance_m)) <=
                             probes.load(kDistanceMargin) + keys.load(KeyColumn::kTubeRadius));
        mask = And(mask, filter_by_surface_position(keys, probes));
      } else {
        mask = And(mask, And(filter_by_plane(keys, probes), filter_by_radius(keys, probes)));
      }
      output = append_indexes(mask, block_index * kBlockRowCount + lane, output);
    }
  }
  rows.resize(output - rows.data());
}

void filter_bounds_blocks(const BoundsQuery& query, std::span<const BoundsBlock> blocks,
                          std::span<const uint32_t> block_indexes, RowIndexes& rows) {
  query.is_landed ? run_bounds_stage<true>(query, blocks, block_indexes, rows)
                  : run_bounds_stage<false>(query, blocks, block_indexes, rows);
}

template <bool kIsLanded>
HWY_INLINE void run_leaf_stage(std::span<const LeafSelection> leaves, const Probe probe,
                               RowIndexes& rows) {
  using enum KeyColumn;
  constexpr size_t kPrefetchDistance = 4;
  // Covers the float arithmetic of decoding a value, and of the errors themselves.
  constexpr float kErrorFactor = 1.01F;
  constexpr size_t kLeafBytes =
      kIsLanded ? offsetof(QuantizedLeaf, columns) + 3 * kLeafRowCount : sizeof(QuantizedLeaf);
  const RowReader<ProbeColumn> probes{probe};
  // No point of the chord is further from the centre of the body.
  const auto reach_m = static_cast<float>(norm(probe.get_vector(ProbeColumn::kCentreX)) +
                                          norm(probe.get_vector(ProbeColumn::kHalfChordX)));
  rows.clear();
  rows.resize(leaves.size() * kLeafRowCount, boost::container::default_init);
  uint32_t* output = rows.data();
  const auto prefetch_leaf = [](const LeafSelection& selection) {
    prefetch_bytes(selection.leaf, kLeafBytes);
    prefetch_object(selection.azimuths);
  };
  std::ranges::for_each(leaves.first(std::min(kPrefetchDistance, leaves.size())), prefetch_leaf);
  for (size_t index = 0; index < leaves.size(); ++index) {
    if (index + kPrefetchDistance < leaves.size()) prefetch_leaf(leaves[index + kPrefetchDistance]);
    const QuantizedLeaf& leaf = *leaves[index].leaf;
    const auto widen = [&](float error_m) { return leaf.max_tube_radius + kErrorFactor * error_m; };
    const float axis_radius = widen(leaf.get_vector_error(kAxisX) * (kIsLanded ? 1 : reach_m));
    const float conic_radius =
        widen(leaf.get_error(kSemiLatusRectum) + leaf.get_vector_error(kEccentricityX) * reach_m);
    const auto [_, first_row, row_count, azimuths] = leaves[index];
    for (size_t row = 0; row < row_count; row += Lanes(FloatTag())) {
      Mask mask = FirstN(FloatTag(), row_count - row);
      const LeafReader axes{leaf, row, axis_radius};
      if constexpr (kIsLanded) {
        mask = And(mask, filter_by_surface_position(axes, probes));
      } else {
        if (azimuths != nullptr) {
          mask = And(mask, filter_by_azimuth(AzimuthReader{*azimuths, row}, probes));
          if (AllFalse(FloatTag(), mask)) continue;
        }
        mask = And(mask, And(filter_by_plane(axes, probes),
                             filter_by_radius(LeafReader{leaf, row, conic_radius}, probes)));
      }
      output = append_indexes(mask, first_row + row, output);
    }
  }
  rows.resize(output - rows.data());
}

void filter_leaf_rows(std::span<const LeafSelection> leaves, bool is_landed, const Probe& probe,
                      RowIndexes& rows) {
  is_landed ? run_leaf_stage<true>(leaves, probe, rows)
            : run_leaf_stage<false>(leaves, probe, rows);
}

// Transposes the selected rows into full blocks.
template <typename Column, typename Partial, typename Other>
HWY_INLINE void run_phase_stage(std::span<const Partial> partial_rows, const Row<Other> other,
                                RowIndexes& rows) {
  if (rows.empty()) return;
  constexpr size_t kPrefetchDistance = 2 * kBlockRowCount;
  for (size_t index = 0; index < std::min(kPrefetchDistance, rows.size()); ++index)
    __builtin_prefetch(&partial_rows[rows[index]]);
  Block<Column> block;
  size_t kept_count = 0;
  for (size_t first = 0; first < rows.size(); first += kBlockRowCount) {
    const size_t lane_count = std::min(kBlockRowCount, rows.size() - first);
    for (size_t lane = 0; lane < lane_count; ++lane) {
      __builtin_prefetch(
          &partial_rows[rows[std::min(first + lane + kPrefetchDistance, rows.size() - 1)]]);
      partial_rows[rows[first + lane]].copy_to_block(block, lane);
    }
    LaneMask lanes = 0;
    for (size_t lane = 0; lane < lane_count; lane += Lanes(FloatTag())) {
      lanes |= get_mask_bits(compare_rows<Stage::kPhase>(BlockReader<Column>{block, lane}, other))
               << lane;
    }
    for (lanes &= (1U << lane_count) - 1; lanes != 0; lanes &= lanes - 1)
      rows[kept_count++] = rows[first + std::countr_zero(lanes)];
  }
  rows.resize(kept_count);
}

void filter_phase_keys(std::span<const PhaseKey> keys, const Probe& probe, RowIndexes& rows) {
  run_phase_stage<KeyColumn>(keys, probe, rows);
}

void filter_phase_probes(const OrbitKey& key, std::span<const PhaseProbe> probes,
                         RowIndexes& rows) {
  run_phase_stage<ProbeColumn>(probes, key, rows);
}

}  // namespace
}  // namespace subspace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace subspace {

HWY_EXPORT(filter_key_blocks);
HWY_EXPORT(filter_bounds_blocks);
HWY_EXPORT(filter_leaf_rows);
HWY_EXPORT(filter_phase_keys);
HWY_EXPORT(filter_phase_probes);

void filter_keys(KeySelection& keys, bool is_landed, const Probe& probe) {
  HWY_DYNAMIC_DISPATCH(filter_key_blocks)(keys, is_landed, probe);
}

void filter_bounds(const BoundsQuery& query, std::span<const BoundsBlock> blocks,
                   const RowIndexes& block_indexes, RowIndexes& rows) {
  HWY_DYNAMIC_DISPATCH(filter_bounds_blocks)
  (query, blocks, {block_indexes.data(), block_indexes.size()}, rows);
}

void filter_leaves(std::span<const LeafSelection> leaves, bool is_landed, const Probe& probe,
                   RowIndexes& rows) {
  HWY_DYNAMIC_DISPATCH(filter_leaf_rows)(leaves, is_landed, probe, rows);
}

void filter_phases(std::span<const PhaseKey> keys, const Probe& probe, RowIndexes& rows) {
  HWY_DYNAMIC_DISPATCH(filter_phase_keys)(keys, probe, rows);
}

void filter_phases(const OrbitKey& key, std::span<const PhaseProbe> probes, RowIndexes& rows) {
  HWY_DYNAMIC_DISPATCH(filter_phase_probes)(key, probes, rows);
}

}  // namespace subspace
#endif
