#pragma once

#include <string>

#include "common/task_scope.h"
#include "object_store/object_store.h"

namespace subspace {

struct ObjectStoreCounters {
  uint64_t put_count = 0;
  uint64_t read_count = 0;
  uint64_t delete_count = 0;
  uint64_t list_count = 0;
  uint64_t failure_count = 0;
  uint64_t put_bytes = 0;
  uint64_t read_bytes = 0;
};

// One cluster's part of an object store. It counts requests and logs failures. No callback runs
// after it is destroyed.
class ClusterBucket final : public ObjectStore {
 public:
  // If `store` is null, every request fails.
  ClusterBucket(EventLoop& loop, ObjectStore* store, uint64_t cluster_id);

  bool is_configured() const { return store_ != nullptr; }
  const ObjectStoreCounters& get_counters() const { return counters_; }
  // For a response that the caller found to be wrong. Does nothing if `status` is OK.
  void record_failure(const Status& status);

  // Puts the object, reads it back and compares it.
  void put_verified_object(const std::string& name, const SharedBytes& content,
                           Callback<void(Status)> on_done);
  // Fails with kNotFound only if the store answers that it lacks the object.
  void find_object(const std::string& name, Callback<void(Status)> on_done);

  // Requires is_configured().
  std::string get_location() const override { return store_->get_location() + '/' + prefix_; }
  void put_object(std::string name, SharedBytes content, Callback<void(Status)> on_done) override;
  void read_range(ObjectRange range, Callback<void(StatusOr<std::string>)> on_done) override;
  void delete_object(std::string name, Callback<void(Status)> on_done) override;
  void list_objects(std::string prefix, std::string start_after,
                    Callback<void(StatusOr<ObjectListing>)> on_done) override;

 private:
  template <typename Result>
  void start_request(Callback<void(Result)> on_done, const auto& send);

  EventLoop& loop_;
  ObjectStore* const store_;
  const std::string prefix_;
  ObjectStoreCounters counters_;
  MonotonicTime next_log_time_ = MonotonicTime::min();
  TaskScope scope_;
};

}  // namespace subspace
