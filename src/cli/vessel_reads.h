#pragma once

#include <functional>

#include "cli/admin_session.h"
#include "subspace/internal/admin.pb.h"

namespace subspace {

StatusOr<internal::BodyList> list_bodies(const AdminSession& session);

using VesselVisitor = std::function<Status(v1::VesselRecord&)>;

// Calls `visit` for each vessel on all pages of `listing`, until it fails.
Status visit_vessels(const AdminSession& session, const v1::ListVesselsAtTime& listing,
                     const VesselVisitor& visit);

// The same for the vessels of all bodies, whichever body or owner `listing` names.
Status visit_vessels_of_all_bodies(const AdminSession& session, v1::ListVesselsAtTime listing,
                                   const VesselVisitor& visit);

}  // namespace subspace
