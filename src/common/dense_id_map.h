#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/id_map.h"
#include "common/prefetch.h"

namespace subspace {

// The interface of IdMap, for values that are large or scanned often. They are contiguous, and a
// probe reads only a small index. Insertion and erasure invalidate pointers to values.
template <typename Id, typename Value>
class DenseIdMap {
 public:
  size_t get_size() const { return ids_.size(); }

  // The first waits for no load, and the second for that of the first.
  void prefetch(Id id) const { indexes_.prefetch(id); }
  void prefetch_value(Id id) const { prefetch_object(find(id)); }

  const Value* find(Id id) const {
    const uint32_t* index = indexes_.find(id);
    return index == nullptr ? nullptr : &values_[*index];
  }
  Value* find(Id id) { return const_cast<Value*>(std::as_const(*this).find(id)); }

  // Inserts a default value if `id` is absent.
  Value& operator[](Id id) {
    if (Value* value = find(id)) return *value;
    indexes_[id] = ids_.size();
    ids_.push_back(id);
    return values_.emplace_back();
  }

  // The last entry takes the index of the erased one.
  void erase(Id id) {
    const uint32_t* found = indexes_.find(id);
    if (found == nullptr) return;
    if (const uint32_t index = *found; index + 1 < ids_.size()) {
      indexes_[ids_.back()] = index;
      ids_[index] = ids_.back();
      values_[index] = std::move(values_.back());
    }
    indexes_.erase(id);
    ids_.pop_back();
    values_.pop_back();
    if (ids_.size() + kMinShrunkSize < ids_.capacity() / 8) {
      ids_.shrink_to_fit();
      values_.shrink_to_fit();
    }
  }

  void visit_entries(auto visit) const {
    for (size_t index = 0; index < ids_.size(); ++index) visit(ids_[index], values_[index]);
  }

 private:
  static constexpr size_t kMinShrunkSize = 64;

  IdMap<Id, uint32_t> indexes_;
  // Parallel.
  std::vector<Id> ids_;
  std::vector<Value> values_;
};

}  // namespace subspace
