#pragma once

#include "auth/token.h"
#include "cluster/cluster_selector.h"
#include "cluster/peer_mesh.h"
#include "gateway/gateway_context.h"
#include "metadata/control_options.h"
#include "object_store/object_store.h"
#include "replication/replication_options.h"
#include "shard_link/shard_server_context.h"
#include "storage/file_system.h"
#include "storage/key_value_store.h"
#include "view/view_options.h"

namespace subspace {

// All of these outlive the node. `files` and `store` also outlive the loop's background work.
struct NodeDependencies {
  // The main loop: links, replicas and control.
  EventLoop& loop;
  Network& peer_network;
  FileSystem& files;
  KeyValueStore& store;
  // Its keys may be replaced at any time, on the main loop; call GatewayLoops::publish_tokens()
  // then.
  const TokenVerifier& tokens;
  // Limits new logins; see AdmissionControl. Any loop may ask about any other.
  Callback<double(const EventLoop&)> get_pressure = [](const EventLoop& /*loop*/) { return 0.0; };
  // Called when the node can no longer hold replicas, because its disk has failed or is full. The
  // owner should restart it, but must not destroy it within the call.
  Callback<void(Status)> on_fatal_error = [](const Status& /*error*/) {};
  // The wall clock, since 1970. It labels events and proposes the incarnation number.
  Callback<Milliseconds()> get_real_time;
  // Null if the node has none.
  ObjectStore* object_store = nullptr;
  // Changes with every job of a background queue of `loop`, and stands still while one is blocked.
  Callback<uint64_t(BackgroundQueue)> get_finished_job_count;
  // Optional. Returns at once, and keeps half of the node's CPUs busy for that long.
  Callback<void(Duration)> generate_cpu_load;
  // Loops on other threads, which run only between Node::open() and the node's destruction. Work
  // that has none runs on the main loop.
  std::vector<EventLoop*> scene_loops;
  std::vector<EventLoop*> gateway_loops;
};

struct NodeOptions {
  // local_node, boot_id and listen_address are required.
  PeerMeshOptions mesh;
  ReplicationOptions replication;
  // The cluster's settings override the fields that they share with it.
  HistoryOptions history;
  ShardServerOptions shard_server;
  ControlOptions control;
  ViewOptions view;
  // `epoch` is taken from the topology, and a gateway-only node never redirects players.
  GatewayOptions gateway;
  // With mesh.advertised_address, the addresses that the topology should list for this node.
  std::string client_address;
  std::string admin_url;
  // The label under which an ephemeral gateway joins.
  std::string machine;
  JoinPolicy join_policy;
  // The operator states that the cluster has never had another data node.
  bool is_sole_data_node = false;
};

}  // namespace subspace
