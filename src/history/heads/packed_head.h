#pragma once

#include <atomic>
#include <cstdint>
#include <new>
#include <string_view>

#include <boost/smart_ptr/intrusive_ptr.hpp>

namespace subspace {

// An immutable result of pack_head(), which the head tables of several threads share. A node holds
// millions, so it is one allocation with an 8-byte header, and a pointer to it has 8 bytes.
class PackedHead {
 public:
  static boost::intrusive_ptr<const PackedHead> create(std::string_view bytes) {
    auto* head = new (::operator new(sizeof(PackedHead) + bytes.size())) PackedHead(bytes.size());
    bytes.copy(reinterpret_cast<char*>(head + 1), bytes.size());
    return head;
  }

  std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this + 1), size_}; }

 private:
  explicit PackedHead(size_t size) : size_(static_cast<uint32_t>(size)) {}

  friend void intrusive_ptr_add_ref(const PackedHead* head) {
    head->reference_count_.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(const PackedHead* head) {
    if (head->reference_count_.fetch_sub(1, std::memory_order_acq_rel) == 1)
      ::operator delete(const_cast<PackedHead*>(head));
  }

  mutable std::atomic<uint32_t> reference_count_ = 0;
  const uint32_t size_;
};

using PackedHeadPtr = boost::intrusive_ptr<const PackedHead>;

}  // namespace subspace
