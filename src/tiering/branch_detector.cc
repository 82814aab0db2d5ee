#include "tiering/branch_detector.h"

#include <utility>

#include "common/log.h"
#include "common/path_counter.h"
#include "tiering/object_names.h"
#include "tiering/segment_catalog.h"

namespace subspace {

struct BranchDetector::Markers {
  // The marker of the stored revision, unless the bucket has it already.
  std::string missing_name;
  std::vector<std::string> obsolete_names;
  std::vector<std::string> foreign_names;
  // False if the listing is truncated, or has a revision that is applied but not stored yet.
  bool is_conclusive = true;
};

BranchDetector::BranchDetector(const TieringContext& context, Task commit_revision)
    : context_(context),
      commit_revision_(std::move(commit_revision)),
      timer_(context.loop,
             [this] {
               check_markers([this](bool /*is_only_branch*/) {
                 timer_.start(context_.tier.get_options().get_branch_check_interval());
               });
             }),
      scope_(context.loop) {
  const Duration interval = context.tier.get_options().get_branch_check_interval();
  timer_.start(Duration(context.loop.generate_random() % interval.count()));
}

StatusOr<BranchDetector::Markers> BranchDetector::classify_markers(KeyValueStore& store,
                                                                   ShardId shard,
                                                                   uint64_t applied_revision,
                                                                   const ObjectListing& page) {
  const std::unique_ptr<KeyValueReader> snapshot = store.create_snapshot();
  const SegmentCatalog catalog(shard, *snapshot);
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t revision, catalog.read_revision());
  SUBSPACE_ASSIGN_OR_RETURN(const uint64_t newest_tag, catalog.read_revision_tag(revision));
  Markers markers{.is_conclusive = !page.is_truncated};
  if (newest_tag != 0) markers.missing_name = make_marker_name(shard, {revision, newest_tag});
  for (const std::string& name : page.names) {
    const std::optional<RevisionMarker> marker = parse_marker_name(shard, name);
    if (!marker) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const uint64_t tag, catalog.read_revision_tag(marker->revision));
    if (marker->revision > std::max(revision, applied_revision) ||
        (tag != 0 && tag != marker->tag)) {
      markers.foreign_names.push_back(name);
    } else if (marker->revision > revision) {
      markers.is_conclusive = false;
    } else if (marker->revision < revision) {
      markers.obsolete_names.push_back(name);
    } else {
      markers.missing_name.clear();
    }
  }
  return markers;
}

void BranchDetector::check_markers(Callback<void(bool)> on_done) {
  auto on_listed = [this, on_done = std::move(on_done)](StatusOr<ObjectListing> page) mutable {
    if (!page.ok()) return on_done(false);
    scope_.run_in_background(
        BackgroundQueue::kMaintenance,
        [&store = context_.store, shard = context_.shard.get_id(), page = *std::move(page),
         applied_revision = context_.shard.get_catalog_revision()] {
          return classify_markers(store, shard, applied_revision, page);
        },
        [this, on_done = std::move(on_done)](const StatusOr<Markers>& markers) mutable {
          if (!markers.ok()) return on_done(false);
          update_markers(*markers, std::move(on_done));
        });
  };
  context_.tier.get_bucket().list_objects(make_marker_name_prefix(context_.shard.get_id()), "",
                                          scope_.guard(std::move(on_listed)));
}

// An older marker is deleted only once a newer one is in the bucket.
void BranchDetector::update_markers(const Markers& markers, Callback<void(bool)> on_done) {
  record_foreign_markers(markers.foreign_names);
  ClusterBucket& bucket = context_.tier.get_bucket();
  auto on_published = [&bucket, markers,
                       on_done = std::move(on_done)](const Status& status) mutable {
    if (!status.ok()) return on_done(false);
    for (const std::string& name : markers.obsolete_names) {
      bucket.delete_object(name, [](const Status& /*status*/) {});
    }
    on_done(markers.is_conclusive && markers.foreign_names.empty());
  };
  if (markers.missing_name.empty()) return on_published(absl::OkStatus());
  bucket.put_verified_object(markers.missing_name,
                             std::make_shared<const std::string>("committed\n"),
                             scope_.guard(std::move(on_published)));
}

// A deposed leader finds its successor's markers foreign, but rarely in two checks.
void BranchDetector::record_foreign_markers(const std::vector<std::string>& names) {
  const std::vector<std::string> previous_names = std::exchange(foreign_names_, names);
  if (names.empty()) return branch_report_.reset();
  SUBSPACE_COUNT_PATH("foreign_revision_marker_found");
  if (names != previous_names) commit_revision_();
  if (previous_names.empty() || branch_report_) return;
  branch_report_ = context_.tier.report_branched_shard();
  log_error(
      "object store: shard {} deletes nothing, because a copy of this cluster's data directories "
      "has written {}. Stop for good whichever is not the original, then delete all objects under "
      "revisions/",
      context_.shard.get_id(), names.front());
}

}  // namespace subspace
