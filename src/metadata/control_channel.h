#pragma once

#include <map>
#include <vector>

#include "cluster/peer_network.h"
#include "common/status.h"
#include "common/task_scope.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

using ControlCallback = Callback<void(StatusOr<internal::ControlResult>)>;
// Of the nodes that answered.
using ControlResults = std::map<NodeId, internal::ControlResult>;

// Remote calls on Service::kControl. A callback runs once, never before its call returns and never
// after the channel is destroyed.
class ControlChannel final : private PeerHandler {
 public:
  using RequestHandler = Callback<void(const internal::ControlRequest&, ControlCallback)>;

  ControlChannel(EventLoop& loop, PeerNetwork& peers, RequestHandler on_request);
  ~ControlChannel() override;

  // Fails with kUnavailable if the link is down or no answer arrives within `timeout`.
  void call_node(NodeId node, const internal::ControlRequest& request, Duration timeout,
                 ControlCallback on_done);
  void call_nodes(const std::vector<NodeId>& nodes, const internal::ControlRequest& request,
                  Callback<void(const ControlResults&)> on_done);

 private:
  struct PendingCall {
    NodeId node;
    ControlCallback on_done;
  };

  bool on_message(Endpoint sender, std::string_view bytes) override;
  void on_link_down(NodeId peer) override;

  void send_answer(NodeId caller, uint64_t call_id, StatusOr<internal::ControlResult> result);
  void finish_call(uint64_t call_id, StatusOr<internal::ControlResult> result);

  EventLoop& loop_;
  PeerNetwork& peers_;
  RequestHandler on_request_;
  // Starts at random, so that an answer to an earlier process matches no call.
  uint64_t next_call_id_;
  std::map<uint64_t, PendingCall> pending_calls_;
  TaskScope scope_;
};

}  // namespace subspace
