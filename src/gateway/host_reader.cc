#include "gateway/host_reader.h"

#include "model/version.h"

namespace subspace {

void read_host(ViewService& views, VesselId visitor, const Clock& clock, ClusterTime now,
               Callback<void(const HostReading&)> on_done) {
  auto on_host = [subspace = clock.get_subspace(now),
                  on_done = std::move(on_done)](const v1::Reply& reply) mutable {
    const Version host = decode_version(reply.vessel().version());
    on_done({subspace, host.vessel, host.motion});
  };
  const UniverseTime time = clock.get_time(now);
  views.get_vessel(visitor, time,
                   [&views, time, on_host = std::move(on_host)](const v1::Reply& reply) mutable {
                     const VesselId host(reply.vessel().version().attributes().host_id());
                     if (host == VesselId()) return on_host({});
                     views.get_vessel(host, time, std::move(on_host));
                   });
}

}  // namespace subspace
