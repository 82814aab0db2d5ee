#pragma once

#include "cluster/cluster_clock.h"
#include "common/task_scope.h"
#include "operations/account_export.h"
#include "operations/event_reader.h"
#include "operations/page_read_queue.h"
#include "shard_link/shard_client.h"
#include "shard_link/subspace_directory.h"
#include "view/view_service.h"

namespace subspace {

// The operator requests that change nothing.
class OperatorReads {
 public:
  OperatorReads(EventLoop& loop, const v1::Settings& settings, uint64_t cluster_id,
                const ClusterClock& clock, ShardClient& shards, ViewService& views,
                const SubspaceDirectory& directory)
      : loop_(loop),
        settings_(settings),
        clock_(clock),
        shards_(shards),
        views_(views),
        directory_(directory),
        account_export_(settings.shard_count(), shards, views),
        event_reader_(loop, settings, cluster_id, shards),
        page_reads_(loop, settings),
        scope_(loop) {}

  static bool is_read(const v1::OperatorRequest& request);
  // True for a read whose reply can take megabytes.
  static bool is_page_read(const v1::OperatorRequest& request);
  void execute_read(const v1::OperatorRequest& request, ReplyCallback on_reply);

 private:
  void start_read(const v1::OperatorRequest& request, ReplyCallback on_reply);
  // Waits until `deadline` for a current directory.
  void list_subspaces(const v1::ListSubspaces& request, MonotonicTime deadline,
                      ReplyCallback on_reply);
  void read_universe_status(const v1::GetUniverseStatus& request, ReplyCallback on_reply);
  void list_versions(const v1::ListVersions& request, ReplyCallback on_reply);
  void add_real_times(v1::Reply page, ReplyCallback on_reply);

  EventLoop& loop_;
  const v1::Settings& settings_;
  const ClusterClock& clock_;
  ShardClient& shards_;
  ViewService& views_;
  const SubspaceDirectory& directory_;
  AccountExport account_export_;
  EventReader event_reader_;
  PageReadQueue page_reads_;
  TaskScope scope_;
};

}  // namespace subspace
