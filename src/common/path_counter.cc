#include "common/path_counter.h"

#include <algorithm>

namespace subspace {
namespace {

// Modified during static initialization only.
std::vector<const PathCounter*>& get_registry() {
  static std::vector<const PathCounter*> registry;
  return registry;
}

}  // namespace

PathCounter::PathCounter(std::string_view name) : name_(name) {
  auto& registry = get_registry();
  registry.insert(std::ranges::lower_bound(registry, name, {}, &PathCounter::get_name), this);
}

const std::vector<const PathCounter*>& get_path_counters() { return get_registry(); }

}  // namespace subspace
