#include "tiering/object_sweeper.h"

#include <algorithm>
#include <functional>

#include "common/path_counter.h"
#include "tiering/object_names.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

// The listing pauses for deletions once it has found this many.
constexpr size_t kMaxGarbageCount = 1000;

struct ClassifiedObjects {
  std::vector<std::string> garbage;
  bool has_undecided_object = false;
};

StatusOr<ClassifiedObjects> classify_objects(KeyValueStore& store, ShardId shard,
                                             const std::vector<std::string>& names) {
  const std::unique_ptr<KeyValueReader> snapshot = store.create_snapshot();
  const SegmentCatalog catalog(shard, *snapshot);
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t revision, catalog.read_revision());
  ClassifiedObjects result;
  for (const std::string& name : names) {
    const std::optional<ColdSegment> object = parse_segment_name(shard, name);
    if (!object) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const ColdSegment segment, catalog.read_segment(object->id));
    if (object->revision > revision) {
      result.has_undecided_object = true;
    } else if (name != make_segment_name(shard, segment)) {
      result.garbage.push_back(name);
    }
  }
  return result;
}

}  // namespace

ObjectSweeper::ObjectSweeper(const TieringContext& context, BranchDetector& branches,
                             Task on_undecided_object)
    : context_(context),
      branches_(branches),
      on_undecided_object_(std::move(on_undecided_object)),
      list_timer_(context.loop, [this] { list_page(); }),
      publication_timer_(context.loop, [this] { publish_revision(); }),
      deletion_timer_(context.loop, [this] { confirm_only_branch(); }),
      scope_(context.loop) {
  const Duration interval = context.tier.get_options().sweep_interval;
  list_timer_.start(Duration(context.loop.generate_random() % interval.count()));
}

void ObjectSweeper::list_page() {
  context_.tier.get_bucket().list_objects(
      make_segment_name_prefix(context_.shard.get_id()), last_listed_name_,
      scope_.guard(std::bind_front(&ObjectSweeper::classify_page, this)));
}

// A replica's records are erased or replaced only after its sweeper is destroyed, so a result from
// a partial catalog is discarded with `scope_`.
void ObjectSweeper::classify_page(StatusOr<ObjectListing> page) {
  const Duration delay = context_.tier.get_options().get_deletion_delay();
  if (!page.ok()) return list_timer_.start(delay);
  auto on_classified = [this, delay, last_name = page->is_truncated ? page->names.back() : ""](
                           StatusOr<ClassifiedObjects> objects) {
    if (!objects.ok()) return list_timer_.start(delay);
    if (objects->has_undecided_object) on_undecided_object_();
    std::ranges::move(objects->garbage, std::back_inserter(garbage_));
    garbage_time_ = context_.shard.get_log_time();
    last_listed_name_ = last_name;
    if (!last_name.empty() && garbage_.size() < kMaxGarbageCount) return list_page();
    if (garbage_.empty()) return deletion_timer_.start(delay);
    publish_revision();
  };
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = context_.store, shard = context_.shard.get_id(), names = std::move(page->names)] {
        return classify_objects(store, shard, names);
      },
      std::move(on_classified));
}

// The marker is at least as new as the revision that decided `garbage_`. A running branch that
// lacks it publishes its own before the timeout.
void ObjectSweeper::publish_revision() {
  branches_.check_markers(scope_.guard([this](bool is_only_branch) {
    const TieringOptions& options = context_.tier.get_options();
    if (!is_only_branch) return publication_timer_.start(options.get_deletion_delay());
    deletion_timer_.start(
        std::max(options.get_deletion_delay(), options.get_branch_reply_timeout()));
  }));
}

void ObjectSweeper::confirm_only_branch() {
  branches_.check_markers(scope_.guard([this](bool is_only_branch) {
    if (is_only_branch) return list_leases();
    deletion_timer_.start(context_.tier.get_options().get_deletion_delay());
  }));
}

void ObjectSweeper::list_leases() {
  context_.tier.get_bucket().list_objects(
      kLeasePrefix, "", scope_.guard(std::bind_front(&ObjectSweeper::check_leases, this)));
}

void ObjectSweeper::check_leases(const StatusOr<ObjectListing>& leases) {
  const Duration delay = context_.tier.get_options().get_deletion_delay();
  if (!leases.ok()) return deletion_timer_.start(delay);
  std::vector<std::string> expired_leases;
  for (const std::string& name : leases->names) {
    const std::optional<BackupLeaseName> lease = parse_lease_name(name);
    if (!lease) continue;
    if (lease->expiry_time < context_.shard.get_log_time()) {
      expired_leases.push_back(name);
    } else if (lease->backup_time <= garbage_time_) {
      SUBSPACE_COUNT_PATH("object_deletion_awaited_backup");
      return deletion_timer_.start(delay);
    }
  }
  const bool has_more_leases = leases->is_truncated && !expired_leases.empty();
  std::ranges::move(expired_leases, std::back_inserter(garbage_));
  delete_next_object(has_more_leases);
}

// After a failure, the next sweep finds the object again.
void ObjectSweeper::delete_next_object(bool has_more_leases) {
  if (garbage_.empty()) {
    if (has_more_leases) return list_leases();
    const bool is_finished = last_listed_name_.empty();
    return list_timer_.start(is_finished ? context_.tier.get_options().sweep_interval : Duration());
  }
  SUBSPACE_COUNT_PATH("object_deleted");
  context_.tier.get_bucket().delete_object(
      garbage_.back(), scope_.guard([this, has_more_leases](const Status& status) {
        delete_next_object(has_more_leases && status.ok());
      }));
  garbage_.pop_back();
}

}  // namespace subspace
