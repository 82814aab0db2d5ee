#pragma once

#include <algorithm>
#include <initializer_list>
#include <vector>

#include "support/seeded_random.h"

namespace subspace {

template <typename Value>
Value choose_value(SeededRandom& random, std::initializer_list<Value> values) {
  return random.choose_element(values);
}

// Both bounds are inclusive.
inline int64_t generate_between(SeededRandom& random, int64_t min, int64_t max) {
  return min + static_cast<int64_t>(random.generate_below(max - min + 1));
}

// A weighted choice for swarm testing: each seed disables some alternatives and amplifies others,
// which reaches states that a uniform mix would keep undoing.
template <typename Value>
class SwarmChoice {
 public:
  void add_fixed(uint64_t weight, Value value) {
    weight_sums_.push_back(get_total_weight() + weight);
    values_.push_back(std::move(value));
  }
  void add_varied(SeededRandom& random, uint64_t weight, Value value) {
    add_fixed(weight * choose_value(random, {0, 0, 1, 1, 1, 4}), std::move(value));
  }

  bool is_empty() const { return get_total_weight() == 0; }
  const Value& choose_alternative(SeededRandom& random) const {
    const uint64_t point = random.generate_below(get_total_weight());
    return values_[std::ranges::upper_bound(weight_sums_, point) - weight_sums_.begin()];
  }

 private:
  uint64_t get_total_weight() const { return weight_sums_.empty() ? 0 : weight_sums_.back(); }

  std::vector<uint64_t> weight_sums_;
  std::vector<Value> values_;
};

}  // namespace subspace
