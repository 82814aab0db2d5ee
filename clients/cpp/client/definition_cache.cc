#include "client/definition_cache.h"

#include "client/definition_encoding.h"
#include "model/protocol.h"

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
  error_.reset();
  waiting_vessels_ = view.list_nearest_first(client_.get_time());
  fetch_next();
}

const std::string* DefinitionCache::find_definition(VesselId vessel) const {
  const v1::VesselVersion* version = client_.get_view().find_vessel(vessel);
  if (version == nullptr) return nullptr;
  const auto position = contents_by_hash_.find(version->attributes().definition_hash());
  return position == contents_by_hash_.end() ? nullptr : &position->second;
}

void DefinitionCache::fetch_next() {
  if (is_fetching_) return;
  std::erase_if(waiting_vessels_, [this](VesselId vessel) {
    const v1::VesselVersion* version = client_.get_view().find_vessel(vessel);
    return version == nullptr || version->attributes().definition_hash().empty() ||
           find_definition(vessel) != nullptr;
  });
  if (waiting_vessels_.empty()) return;
  v1::Request request;
  v1::GetViewDefinitions& download = *request.mutable_get_view_definitions();
  download.set_accepts_zstd(true);
  for (size_t index = 0; index < std::min(waiting_vessels_.size(), kMaxViewDefinitionCount);
       ++index)
    download.add_vessel_ids(waiting_vessels_[index].value);
  is_fetching_ = true;
  client_.send_in_place(request,
                        tasks_.guard([this](const v1::Reply& reply) { accept_reply(reply); }));
}

void DefinitionCache::accept_reply(const v1::Reply& reply) {
  is_fetching_ = false;
  if (reply.has_error()) error_ = reply.error();
  const size_t previous_count = contents_by_hash_.size();
  for (const v1::Definition& definition : reply.definitions().definitions()) {
    if (auto content = decode_definition(definition))
      contents_by_hash_.emplace(definition.hash(), *std::move(content));
  }
  // After a refusal or during a landing, the next fetch_missing() tries again.
  if (contents_by_hash_.size() > previous_count) fetch_next();
}

}  // namespace subspace
