#include "tiering/cluster_bucket.h"

#include <algorithm>

#include <fmt/format.h>

#include "common/log.h"
#include "common/path_counter.h"
#include "tiering/object_names.h"

namespace subspace {
namespace {

constexpr Duration kFailureLogInterval = 10s;

Status get_result_status(const Status& status) { return status; }

template <typename Value>
Status get_result_status(const StatusOr<Value>& result) {
  return result.status();
}

}  // namespace

ClusterBucket::ClusterBucket(EventLoop& loop, ObjectStore* store, uint64_t cluster_id)
    : loop_(loop), store_(store), prefix_(make_cluster_prefix(cluster_id)), scope_(loop) {}

void ClusterBucket::record_failure(const Status& status) {
  if (status.ok()) return;
  ++counters_.failure_count;
  if (loop_.get_time() < next_log_time_) return;
  next_log_time_ = loop_.get_time() + kFailureLogInterval;
  log_error("object store: {}", std::string(status.message()));
}

template <typename Result>
void ClusterBucket::start_request(Callback<void(Result)> on_done, const auto& send) {
  auto finish = scope_.guard([this, on_done = std::move(on_done)](Result result) mutable {
    record_failure(get_result_status(result));
    on_done(std::move(result));
  });
  if (store_ != nullptr) return send(std::move(finish));
  scope_.post([finish = std::move(finish)]() mutable {
    finish(absl::FailedPreconditionError(
        "the universe has data in an object store, but this node has no object_store.url"));
  });
}

void ClusterBucket::put_verified_object(const std::string& name, const SharedBytes& content,
                                        Callback<void(Status)> on_done) {
  auto compare = [this, name, content,
                  on_done = std::move(on_done)](const StatusOr<std::string>& copy) mutable {
    if (!copy.ok() || *copy == *content) return on_done(copy.status());
    SUBSPACE_COUNT_PATH("uploaded_object_differed");
    const Status mismatch =
        absl::UnavailableError(fmt::format("object {} differs from what was uploaded", name));
    record_failure(mismatch);
    on_done(mismatch);
  };
  put_object(name, content,
             [this, range = ObjectRange{name, 0, content->size()},
              compare = std::move(compare)](const Status& status) mutable {
               if (!status.ok()) return compare(status);
               read_range(std::move(range), std::move(compare));
             });
}

void ClusterBucket::find_object(const std::string& name, Callback<void(Status)> on_done) {
  list_objects(name, "",
               [name, on_done = std::move(on_done)](const StatusOr<ObjectListing>& page) mutable {
                 if (!page.ok() || std::ranges::count(page->names, name) != 0)
                   return on_done(page.status());
                 on_done(absl::NotFoundError(fmt::format("the bucket lacks object {}", name)));
               });
}

void ClusterBucket::put_object(std::string name, SharedBytes content,
                               Callback<void(Status)> on_done) {
  ++counters_.put_count;
  counters_.put_bytes += content->size();
  start_request(std::move(on_done), [&](auto finish) {
    store_->put_object(prefix_ + name, content, std::move(finish));
  });
}

void ClusterBucket::read_range(ObjectRange range, Callback<void(StatusOr<std::string>)> on_done) {
  ++counters_.read_count;
  counters_.read_bytes += range.size;
  range.name.insert(0, prefix_);
  start_request(std::move(on_done),
                [&](auto finish) { store_->read_range(range, std::move(finish)); });
}

void ClusterBucket::delete_object(std::string name, Callback<void(Status)> on_done) {
  ++counters_.delete_count;
  start_request(std::move(on_done),
                [&](auto finish) { store_->delete_object(prefix_ + name, std::move(finish)); });
}

void ClusterBucket::list_objects(std::string prefix, std::string start_after,
                                 Callback<void(StatusOr<ObjectListing>)> on_done) {
  ++counters_.list_count;
  if (!start_after.empty()) start_after.insert(0, prefix_);
  Callback<void(StatusOr<ObjectListing>)> remove_prefixes =
      [this, on_done = std::move(on_done)](StatusOr<ObjectListing> listing) mutable {
        if (!listing.ok()) return on_done(listing.status());
        for (std::string& name : listing->names) name.erase(0, prefix_.size());
        on_done(std::move(listing));
      };
  start_request(std::move(remove_prefixes), [&](auto finish) {
    store_->list_objects(prefix_ + prefix, start_after, std::move(finish));
  });
}

}  // namespace subspace
