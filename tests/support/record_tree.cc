#include "support/record_tree.h"

#include <utility>

#include <xxhash.h>

namespace subspace {

struct RecordTree::Node {
  // Callers descend from the root, so a node with one owner is reachable from one tree only.
  static void make_writable(NodePointer& node) {
    if (node.use_count() > 1) node = std::make_shared<Node>(*node);
  }

  // Leaves the keys below `key` in `tree` and returns the others.
  static NodePointer split_tree(NodePointer& tree, std::string_view key) {
    if (!tree) return nullptr;
    make_writable(tree);
    if (tree->record->key < key) return split_tree(tree->right, key);
    NodePointer upper = std::exchange(tree, nullptr);
    tree = std::move(upper->left);
    upper->left = split_tree(tree, key);
    return upper;
  }

  // Every key of `lower` must be below every key of `upper`.
  static NodePointer join_trees(NodePointer lower, NodePointer upper) {
    if (!lower) return upper;
    if (!upper) return lower;
    if (lower->priority > upper->priority) {
      make_writable(lower);
      lower->right = join_trees(std::move(lower->right), std::move(upper));
      return lower;
    }
    make_writable(upper);
    upper->left = join_trees(std::move(lower), std::move(upper->left));
    return upper;
  }

  void append_records(std::vector<const Record*>& records) const {
    if (left) left->append_records(records);
    records.push_back(record.get());
    if (right) right->append_records(records);
  }

  std::shared_ptr<const Record> record;
  uint64_t priority = 0;
  NodePointer left;
  NodePointer right;
};

void RecordTree::put(Record record) {
  erase(record.key);
  NodePointer upper = Node::split_tree(root_, record.key);
  auto node = std::make_shared<Node>();
  node->priority = XXH3_64bits(record.key.data(), record.key.size());
  node->record = std::make_shared<const Record>(std::move(record));
  root_ = Node::join_trees(Node::join_trees(std::move(root_), std::move(node)), std::move(upper));
}

void RecordTree::erase(std::string_view key) {
  if (find(key)) erase_range(key, std::string(key) + '\0');
}

void RecordTree::erase_range(std::string_view start_key, std::string_view end_key) {
  NodePointer erased = Node::split_tree(root_, start_key);
  NodePointer upper = Node::split_tree(erased, end_key);
  root_ = Node::join_trees(std::move(root_), std::move(upper));
}

const RecordTree::Record* RecordTree::find(std::string_view key) const {
  const Record* record = find_after(key, /*is_inclusive=*/true);
  return record && record->key == key ? record : nullptr;
}

const RecordTree::Record* RecordTree::find_after(std::string_view key, bool is_inclusive) const {
  const Record* nearest = nullptr;
  for (const Node* node = root_.get(); node;) {
    const int order = node->record->key.compare(key);
    if (order == 0 && is_inclusive) return node->record.get();
    if (order > 0) nearest = node->record.get();
    node = (order > 0 ? node->left : node->right).get();
  }
  return nearest;
}

const RecordTree::Record* RecordTree::find_before(std::string_view key, bool is_inclusive) const {
  const Record* nearest = nullptr;
  for (const Node* node = root_.get(); node;) {
    const int order = node->record->key.compare(key);
    if (order == 0 && is_inclusive) return node->record.get();
    if (order < 0) nearest = node->record.get();
    node = (order < 0 ? node->right : node->left).get();
  }
  return nearest;
}

std::vector<const RecordTree::Record*> RecordTree::list_records() const {
  std::vector<const Record*> records;
  if (root_) root_->append_records(records);
  return records;
}

}  // namespace subspace
