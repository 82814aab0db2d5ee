#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace subspace {

// An ordered map that is copied in constant time: a treap whose nodes are copied on write.
// A returned pointer is valid until this copy of the tree is modified, and null means "none".
class RecordTree {
 public:
  struct Record {
    std::string key;
    std::string value;
    uint64_t flush_generation = 0;
    bool is_corrupt = false;
  };

  void put(Record record);
  void erase(std::string_view key);
  void erase_range(std::string_view start_key, std::string_view end_key);

  const Record* find(std::string_view key) const;
  const Record* find_after(std::string_view key, bool is_inclusive) const;
  const Record* find_before(std::string_view key, bool is_inclusive) const;
  std::vector<const Record*> list_records() const;

 private:
  struct Node;
  using NodePointer = std::shared_ptr<Node>;

  NodePointer root_;
};

}  // namespace subspace
