#include "cli/vessel_reads.h"

namespace subspace {

StatusOr<internal::BodyList> list_bodies(const AdminSession& session) {
  return session.client.get_message<internal::BodyList>("/v1/bodies");
}

Status visit_vessels(const AdminSession& session, const v1::ListVesselsAtTime& listing,
                     const VesselVisitor& visit) {
  v1::OperatorRequest request;
  *request.mutable_list_vessels() = listing;
  v1::ListVessels& position = *request.mutable_list_vessels()->mutable_listing();
  do {
    SUBSPACE_ASSIGN_OR_RETURN(v1::OperatorResult page, session.send_request(request));
    for (v1::VesselRecord& vessel : *page.mutable_vessels()->mutable_vessels()) {
      SUBSPACE_RETURN_IF_ERROR(visit(vessel));
    }
    position.set_after_vessel_id(page.vessels().next_after_vessel_id());
  } while (position.after_vessel_id() != 0);
  return absl::OkStatus();
}

Status visit_vessels_of_all_bodies(const AdminSession& session, v1::ListVesselsAtTime listing,
                                   const VesselVisitor& visit) {
  SUBSPACE_ASSIGN_OR_RETURN(const internal::BodyList list, list_bodies(session));
  for (const internal::BodySummary& body : list.bodies()) {
    listing.mutable_listing()->set_body_id(body.body_id());
    SUBSPACE_RETURN_IF_ERROR(visit_vessels(session, listing, visit));
  }
  return absl::OkStatus();
}

}  // namespace subspace
