#include "tiering/segment_uploader.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/path_counter.h"
#include "tiering/object_names.h"

namespace subspace {
namespace {

// While a step waits for the permit, a commit or a checkpoint.
constexpr Duration kStepRetryDelay = 100ms;

}  // namespace

// Random starting points spread a node's work, and let short terms cover all segments in the end.
SegmentUploader::SegmentUploader(const TieringContext& context)
    : context_(context),
      next_audited_id_(context.loop.generate_random() % (context.shard.get_catalog_revision() + 1)),
      pass_timer_(context.loop, [this] { start_pass(); }),
      step_timer_(context.loop, [this] { run_step(); }),
      scope_(context.loop) {
  const Duration interval = context.tier.get_options().upload_interval;
  pass_timer_.start(Duration(context.loop.generate_random() % interval.count()));
}

void SegmentUploader::start_pass() {
  pass_timer_.start(context_.tier.get_options().upload_interval);
  if (!steps_.empty()) return;
  steps_.emplace_back([this] { purge_segment(); });
  for (const auto& source : context_.shard.create_sources()) {
    steps_.emplace_back([this, kind = source.first] { move_data(kind); });
  }
  steps_.emplace_back([this] { audit_segments(); });
  if (std::exchange(is_revision_requested_, false)) {
    steps_.emplace_back([this] { advance_revision(); });
  }
  step_timer_.start(0ms);
}

void SegmentUploader::commit_revision() {
  steps_.emplace_back([this] { advance_revision(); });
  if (steps_.size() == 1) step_timer_.start(0ms);
}

void SegmentUploader::run_step() {
  permit_ = context_.tier.acquire_upload_permit();
  if (!permit_) return step_timer_.start(kStepRetryDelay);
  const std::function<void()> step = steps_.front();
  step();
}

// A step that has repeated for long ends, so that a backlog does not postpone purges.
void SegmentUploader::finish_step(bool repeats) {
  constexpr size_t kMaxRepeatCount = 512;
  permit_.reset();
  if (repeats && ++repeat_count_ < kMaxRepeatCount) return step_timer_.start(kStepRetryDelay);
  repeat_count_ = 0;
  steps_.pop_front();
  if (!steps_.empty()) step_timer_.start(0ms);
}

// The next pass tries again.
void SegmentUploader::fail_step(const Status& cause) {
  log_warning("shard {} cannot update its segments in the object store: {}",
              context_.shard.get_id(), std::string(cause.message()));
  finish_step(/*repeats=*/false);
}

template <typename Value>
void SegmentUploader::run_planner(auto plan, auto on_planned) {
  // Nothing while the store lacks the previous change.
  using Result = StatusOr<std::unique_ptr<Value>>;
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = context_.store, shard = context_.shard.get_id(), plan = std::move(plan),
       sources = context_.shard.create_sources(),
       revision = std::max(proposed_revision_, context_.shard.get_catalog_revision()),
       segment_bytes = context_.tier.get_options().segment_bytes]() -> Result {
        const std::unique_ptr<KeyValueReader> snapshot = store.create_snapshot();
        SUBSPACE_ASSIGN_OR_RETURN(const uint64_t stored_revision,
                                  SegmentCatalog(shard, *snapshot).read_revision());
        if (stored_revision != revision) return std::unique_ptr<Value>();
        SUBSPACE_ASSIGN_OR_RETURN(Value value, plan(SegmentPlanner{shard, *snapshot, sources,
                                                                   revision + 1, segment_bytes}));
        return std::make_unique<Value>(std::move(value));
      },
      [this, on_planned = std::move(on_planned)](Result result) {
        if (!result.ok()) return fail_step(result.status());
        if (*result == nullptr) return finish_step(/*repeats=*/true);
        on_planned(std::move(**result));
      });
}

void SegmentUploader::move_data(ColdKind kind) {
  if (!context_.tier.can_upload()) return finish_step(/*repeats=*/false);
  run_planner<std::optional<SegmentUpload>>(
      [kind](const SegmentPlanner& planner) { return planner.build_new_segment(kind); },
      std::bind_front(&SegmentUploader::upload_segment, this));
}

void SegmentUploader::purge_segment() {
  run_planner<std::optional<SegmentRewrite>>(
      [first_id = next_purged_id_, time = context_.shard.get_checkpoint_time()](
          const SegmentPlanner& planner) { return planner.find_purge(first_id, time); },
      [this](std::optional<SegmentRewrite> rewrite) {
        next_purged_id_ = rewrite ? rewrite->segment.id + 1 : 0;
        rewrite_segment(std::move(rewrite));
      });
}

void SegmentUploader::audit_segments() {
  run_planner<SegmentPlanner::Audit>(
      [first_id = next_audited_id_](const SegmentPlanner& planner) {
        return planner.audit_segments(first_id);
      },
      [this](SegmentPlanner::Audit audit) {
        next_audited_id_ = audit.next_segment_id;
        rewrite_segment(std::move(audit.rewrite));
      });
}

void SegmentUploader::advance_revision() {
  run_planner<SegmentUpload>(
      [](const SegmentPlanner& planner) -> StatusOr<SegmentUpload> {
        return planner.build_empty_change();
      },
      std::bind_front(&SegmentUploader::upload_segment, this));
}

void SegmentUploader::rewrite_segment(std::optional<SegmentRewrite> rewrite) {
  if (!rewrite) return finish_step(/*repeats=*/false);
  SUBSPACE_COUNT_PATH("cold_segment_rewritten");
  const auto on_downloaded = [this, rewrite = *rewrite](StatusOr<std::string> content) {
    if (!content.ok()) return fail_step(content.status());
    run_planner<SegmentUpload>(
        [rewrite, content = *std::move(content)](const SegmentPlanner& planner) {
          return planner.build_rewrite(rewrite, content);
        },
        std::bind_front(&SegmentUploader::upload_segment, this));
  };
  if (rewrite->live_bytes == 0) return on_downloaded(std::string());
  const ColdSegment& segment = rewrite->segment;
  context_.tier.get_bucket().read_range(
      {make_segment_name(context_.shard.get_id(), segment), 0, segment.get_size()},
      scope_.guard(on_downloaded));
}

void SegmentUploader::upload_segment(std::optional<SegmentUpload> upload) {
  if (!upload) return finish_step(/*repeats=*/false);
  const auto on_verified = [this, upload = *upload](const Status& status) {
    if (!status.ok()) return fail_step(status);
    if (context_.shard.propose_change(upload.change)) {
      proposed_revision_ = upload.change.segment.revision;
    }
    finish_step(upload.has_more);
  };
  if (upload->content->empty()) return on_verified(absl::OkStatus());
  // A rewrite makes this node's bucket the only one with the segment, as a move does.
  if (!context_.tier.can_upload()) return finish_step(/*repeats=*/false);
  const std::string name = make_segment_name(context_.shard.get_id(), upload->change.segment);
  const auto on_uploaded = [this, name, on_verified](const Status& status) {
    if (!status.ok()) return fail_step(status);
    context_.tier.get_registry().confirm_object(name, scope_.guard(on_verified));
  };
  context_.tier.get_bucket().put_verified_object(name, upload->content, scope_.guard(on_uploaded));
}

}  // namespace subspace
