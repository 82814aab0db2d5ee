#pragma once

#include <memory>

#include "cluster/cluster_clock.h"
#include "cluster/peer_network.h"
#include "cluster/router.h"
#include "model/refusal.h"
#include "orbit/solar_system.h"
#include "subspace/v1/request.pb.h"
#include "subspace/v1/settings.pb.h"
#include "view/output/delivery_waits.h"
#include "view/reads/searcher.h"
#include "view/view_options.h"
#include "view/view_statistics.h"
#include "view/viewer.h"

namespace subspace {

// A gateway's source of vessel data: the handler of Service::kFeedClient. All methods belong to the
// loop's thread. The constructor's arguments must outlive it, and it must outlive its viewers.
class ViewService {
 public:
  // The reply has a result or an error, and no request_id. The callback runs exactly once, within
  // request_timeout_ms, never before the call returns and never after the service is destroyed.
  using ReplyCallback = Callback<void(v1::Reply)>;
  // Gets a frame or a refusal, likewise.
  using DefinitionCallback = Callback<void(const DefinitionFrame&, const Refusal&)>;

  ViewService(EventLoop& loop, PeerNetwork& network, Router& router, const ClusterClock& clock,
              const v1::Settings& settings, const SolarSystem& system, ViewOptions options = {});
  ~ViewService();

  // `host` must outlive the viewer, and must already have the player's clock.
  std::unique_ptr<Viewer> create_viewer(ViewerHost& host, ViewerFeatures features = {});
  // How long after its deadline a frame was sent. Views degrade while many are late.
  void report_frame_lateness(Duration lateness);

  // One-shot reads, which reflect every write acknowledged before the call. For a player, `time` is
  // their time now; an operator may name any. They set Reply.vessel, .vessels and .approaches.
  void get_vessel(VesselId vessel, UniverseTime time, ReplyCallback on_done);
  void list_vessels(const v1::ListVessels& request, UniverseTime time, ReplyCallback on_done,
                    const Searcher& searcher = {});
  void find_approaches(const v1::FindApproaches& request, UniverseTime time, ReplyCallback on_done,
                       const Searcher& searcher = {});
  // As get_vessel(), but ahead of other reads, because a write or its refusal waits for it.
  void get_vessel_for_write(VesselId vessel, UniverseTime time, ReplyCallback on_done);
  // It decides nothing about visibility: take `definition` from a version that the reader may see.
  // The refusal is NOT_FOUND if cleanup has erased that version, and otherwise UNAVAILABLE.
  void read_definition(const DefinitionReference& definition, DefinitionCallback on_done);
  // Sets Reply.error; see model/history_errors.h.
  void finalize_refusal(const v1::Error& provisional, ReplyCallback on_done);
  // For operators only. Sets `versions` and `has_more_versions` of Reply.operator_result.
  void list_versions(const v1::ListVersions& request, ReplyCallback on_done);

  // False while some shard has no current feed, which makes every view incomplete.
  bool is_complete() const;
  ViewStatistics get_statistics() const;
  const DeliveryWaits& get_delivery_waits() const;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace subspace
