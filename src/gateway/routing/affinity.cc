#include "gateway/routing/affinity.h"

#include <xxhash.h>

#include <cmath>
#include <initializer_list>

#include "common/bytes.h"
#include "orbit/vector.h"

namespace subspace {
namespace {

// A cell in low orbit is 200 km wide, so its border divides few crews. Larger ones would put all
// equatorial orbits on one node.
constexpr double kSurfaceCellMm = 500e6;
constexpr double kCellsPerRadian = 32;
constexpr double kCellsPerOctave = 32;

uint64_t hash_integers(std::initializer_list<int64_t> values) {
  return XXH3_64bits(values.begin(), values.size() * sizeof(int64_t));
}

Vector3 to_vector(const std::array<int64_t, 3>& components) {
  const auto [x, y, z] = components;
  return {static_cast<double>(x), static_cast<double>(y), static_cast<double>(z)};
}

uint64_t hash_cell(BodyId body, const Vector3& point, double level) {
  return hash_integers({body.value, std::llround(point.x), std::llround(point.y),
                        std::llround(point.z), std::llround(level)});
}

uint64_t compute_site_key(const Motion& focus) {
  const Vector3 position = to_vector(focus.position_mm);
  if (focus.is_landed) return hash_cell(focus.body, position * (1 / kSurfaceCellMm), -1);
  const Vector3 momentum = cross(position, to_vector(focus.velocity_um_s));
  // A radial orbit has no angular momentum.
  const double magnitude = norm(momentum) + 1;
  return hash_cell(focus.body, momentum * (kCellsPerRadian / magnitude),
                   kCellsPerOctave * std::log2(magnitude));
}

}  // namespace

Affinity compute_affinity(const Motion& focus, SubspaceId subspace) {
  const uint64_t site_key = compute_site_key(focus);
  return {site_key, hash_integers({static_cast<int64_t>(site_key), subspace.value})};
}

Affinity compute_affinity(PlayerId player) {
  const uint64_t key = hash_integers({static_cast<int64_t>(player.value)});
  return {key, key};
}

std::string encode_routing_hint(const Affinity& affinity) {
  std::string hint;
  append_big_endian(hint, affinity.site_key);
  append_big_endian(hint, affinity.crew_key);
  return hint;
}

std::optional<Affinity> decode_routing_hint(std::string_view hint) {
  if (hint.size() != 2 * sizeof(uint64_t)) return std::nullopt;
  ByteReader reader(hint);
  return Affinity{reader.read_big_endian<uint64_t>(), reader.read_big_endian<uint64_t>()};
}

uint64_t compute_rank(uint64_t key, NodeId node) {
  return hash_integers({static_cast<int64_t>(key), node.value});
}

}  // namespace subspace
