#include "checker/definition_sample.h"

#include "common/slot.h"

namespace subspace::checker {

void DefinitionSample::add_page(const v1::OperatorResult& page, uint32_t shard_count) {
  if (page.versions().empty()) return;
  const VesselId vessel(page.versions(0).vessel_id());
  const std::scoped_lock lock(mutex_);
  DefinitionUse& use = unfinished_uses_[vessel.value];
  for (const v1::VesselVersion& version : page.versions()) {
    std::string_view hash;
    if (version.write_kind() != v1::WRITE_KIND_REMOVE)
      hash = version.attributes().definition_hash();
    if (hash == use.hash) continue;
    use.end_time = UniverseTime(version.stamp());
    add_use(use, shard_count);
    use = {vessel, std::string(hash), UniverseTime(version.stamp())};
  }
  if (page.has_more_versions()) return;
  add_use(use, shard_count);
  unfinished_uses_.erase(vessel.value);
}

void DefinitionSample::add_use(const DefinitionUse& use, uint32_t shard_count) {
  if (use.hash.empty() || use.start_time == use.end_time) return;
  const bool is_current = use.end_time == kEndOfTime;
  UsesByHash& uses = is_current ? current_uses_ : superseded_uses_;
  uses.try_emplace({use.hash, get_shard(get_slot(use.vessel), shard_count)}, use);
  if (uses.size() > (is_current ? kMaxCurrentCount : kMaxSupersededCount)) {
    uses.erase(std::prev(uses.end()));
  }
}

std::vector<DefinitionUse> DefinitionSample::list_uses(const UsesByHash& uses) {
  std::vector<DefinitionUse> list;
  list.reserve(uses.size());
  for (const auto& [key, use] : uses) list.push_back(use);
  return list;
}

}  // namespace subspace::checker
