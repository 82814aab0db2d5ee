#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace subspace {

// Unlike Abseil's, these tables have no per-process seed: their iteration order depends only on
// the operations performed, so a simulation replays exactly. Never iterate over pointer keys.
template <typename Key, typename Value>
using HashMap = boost::unordered_flat_map<Key, Value>;

template <typename Key>
using HashSet = boost::unordered_flat_set<Key>;

}  // namespace subspace
