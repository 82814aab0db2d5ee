#pragma once

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/prefetch.h"

namespace subspace {

// A hash table for StrongType ids, with linear probing. The address of an id's first slot follows
// from the id alone, so prefetch() waits for no load, whereas a HashMap look-up waits for two
// dependent ones. Insertion and erasure invalidate pointers to values. The order of visit_entries()
// depends only on the operations performed.
template <typename Id, typename Value>
class IdMap {
 public:
  size_t get_size() const { return size_; }

  // Covers the key of the second slot too, which a quarter of the look-ups read.
  void prefetch(Id id) const {
    prefetch_bytes(&slots_[get_first_index(id)], sizeof(Slot) + kSlotKeyBytes);
  }

  const Value* find(Id id) const {
    const Slot& slot = slots_[find_index(id)];
    return slot.is_used ? &slot.value : nullptr;
  }
  Value* find(Id id) { return const_cast<Value*>(std::as_const(*this).find(id)); }

  // Inserts a default value if `id` is absent.
  Value& operator[](Id id) {
    if (Value* value = find(id)) return *value;
    if (++size_ > get_max_size()) rehash(2 * slots_.size());
    Slot& slot = slots_[find_index(id)];
    slot.id = id;
    slot.is_used = true;
    return slot.value;
  }

  // Moves later entries back, so that no look-up ends early at the vacant slot.
  void erase(Id id) {
    size_t vacant_index = find_index(id);
    if (!slots_[vacant_index].is_used) return;
    for (size_t index = wrap_index(vacant_index + 1); slots_[index].is_used;
         index = wrap_index(index + 1)) {
      const size_t probe_length = wrap_index(index - get_first_index(slots_[index].id));
      if (probe_length >= wrap_index(index - vacant_index)) {
        slots_[std::exchange(vacant_index, index)] = std::move(slots_[index]);
      }
    }
    slots_[vacant_index] = Slot();
    if (--size_ < slots_.size() / 8 && slots_.size() > kMinSlotCount) rehash(slots_.size() / 2);
  }

  void visit_entries(auto visit) const {
    for (const Slot& slot : slots_) {
      if (slot.is_used) visit(slot.id, slot.value);
    }
  }

 private:
  static constexpr size_t kMinSlotCount = 4;
  static constexpr size_t kSlotKeyBytes = sizeof(Id) + sizeof(bool);

  struct Slot {
    Id id;
    bool is_used = false;
    Value value{};
  };

  // A look-up that passes its first slot mispredicts a branch. Tables of middle size are few and
  // hot, so they stay sparser.
  size_t get_max_size() const {
    const bool is_sparse = slots_.size() >= 512 && slots_.size() * sizeof(Slot) < (2 << 20);
    return slots_.size() * 3 / (is_sparse ? 8 : 4);
  }

  // Fibonacci hashing. The shift brings a vessel id's slot bits down to its serial.
  size_t get_first_index(Id id) const {
    const uint64_t value = id.value;
    return (value ^ value >> 32) * 0x9e3779b97f4a7c15 >> std::countl_zero(index_mask_);
  }

  size_t wrap_index(size_t index) const { return index & index_mask_; }

  // The slot that holds `id`, or else the unused one at which it would be inserted.
  size_t find_index(Id id) const {
    size_t index = get_first_index(id);
    while (slots_[index].id != id && slots_[index].is_used) index = wrap_index(index + 1);
    return index;
  }

  void rehash(size_t slot_count) {
    index_mask_ = slot_count - 1;
    for (Slot& slot : std::exchange(slots_, std::vector<Slot>(slot_count))) {
      if (slot.is_used) slots_[find_index(slot.id)] = std::move(slot);
    }
  }

  // Their count is a power of two.
  std::vector<Slot> slots_ = std::vector<Slot>(kMinSlotCount);
  uint64_t index_mask_ = kMinSlotCount - 1;
  size_t size_ = 0;
};

}  // namespace subspace
