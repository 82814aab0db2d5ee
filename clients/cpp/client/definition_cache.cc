#include "client/definition_cache.h"

#include <algorithm>

namespace subspace {

void DefinitionCache::fetch_missing() {
  const ViewMirror& view = client_.get_view();
  // The vessels of a suspended view are likely to return.
  if (view.is_complete()) {
    auto previous = std::exchange(contents_by_hash_, {});
    for (const auto& [vessel, version] : view.get_vessels()) {
      contents_by_hash_.insert(previous.extract(version.attributes().definition_hash()));
    }
  }
  waiting_vessels_ = view.list_nearest_first(client_.get_time());
  std::ranges::reverse(waiting_vessels_);
  fetch_next();
}

const std::string* DefinitionCache::find_definition(VesselId vessel) const {
  const v1::VesselVersion* version = client_.get_view().find_vessel(vessel);
  if (version == nullptr) return nullptr;
  const auto position = contents_by_hash_.find(version->attributes().definition_hash());
  return position == contents_by_hash_.end() ? nullptr : &position->second;
}

void DefinitionCache::fetch_next() {
  for (; !is_fetching_ && !waiting_vessels_.empty(); waiting_vessels_.pop_back()) {
    const VesselId vessel = waiting_vessels_.back();
    const v1::VesselVersion* version = client_.get_view().find_vessel(vessel);
    if (version == nullptr || version->attributes().definition_hash().empty() ||
        find_definition(vessel) != nullptr) {
      continue;
    }
    v1::GetDefinition request;
    request.set_vessel_id(vessel.value);
    is_fetching_ = true;
    client_.send(request, tasks_.guard([this](const v1::Reply& reply) {
      if (reply.has_definition()) {
        contents_by_hash_.emplace(reply.definition().hash(), reply.definition().content());
      }
      is_fetching_ = false;
      fetch_next();
    }));
  }
}

}  // namespace subspace
