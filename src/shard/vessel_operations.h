#pragma once

#include "shard/vessel_table.h"

namespace subspace {

// The operator's writes to vessels. A vessel that a request names holds no intent.
class VesselOperations {
 public:
  VesselOperations(const ShardContext& context, VesselTable& vessels)
      : context_(context), vessels_(vessels) {}

  void create_vessels(const v1::CreateVessels& request, v1::OperatorResult& result);
  VesselId relaunch_vessel(const v1::VesselVersion& retained, const std::string& definition);
  Refusal grant_goods(const v1::GrantGoods& request, v1::OperatorResult& result);
  Refusal set_lead_limit(const v1::SetLeadLimit& request, v1::OperatorResult& result);

 private:
  // The operator, acting in the subspace whose time is `stamp`.
  Actor make_actor(UniverseTime stamp) const;
  Refusal begin_event(VesselId vessel, v1::WriteKind kind, EventDraft& draft) const;
  VesselId append_new_vessel(EventDraft draft);

  const ShardContext& context_;
  VesselTable& vessels_;
};

}  // namespace subspace
