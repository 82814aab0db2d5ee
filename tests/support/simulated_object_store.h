#pragma once

#include <map>
#include <string>

#include "common/event_loop.h"
#include "object_store/object_store.h"
#include "support/simulation.h"

namespace subspace {

struct ObjectStoreFaults {
  // Each way.
  DurationRange latency{1ms, 20ms};
  // Half of the failed puts and deletions take effect anyway, up to `max_late_effect` afterwards.
  double failure_probability = 0;
  Duration max_late_effect = 3s;
  // A read returns a flipped bit.
  double corruption_probability = 0;
  // A put of a new object succeeds, but stores a flipped bit or nothing.
  double bad_put_probability = 0;
};

// What the clients of one simulation share. It outlives their machines.
struct SimulatedBucket {
  std::map<std::string, std::string> objects;
  ObjectStoreFaults faults;
  // Of listings.
  size_t page_size = 16;
  // A copy of a bucket gets a location of its own.
  const SimulatedBucket* located_bucket = nullptr;
  uint64_t location = 0;
};

// One process's client of a bucket. Its requests take effect even if the process has died.
class SimulatedObjectStore final : public ObjectStore {
 public:
  SimulatedObjectStore(Simulation& simulation, EventLoop& loop, SimulatedBucket& bucket)
      : simulation_(simulation), loop_(loop), bucket_(bucket), events_(simulation) {
    if (std::exchange(bucket.located_bucket, &bucket) != &bucket)
      bucket.location = loop.generate_random();
    location_ = bucket.location;
  }

  std::string get_location() const override { return std::to_string(location_); }
  void put_object(std::string name, SharedBytes content, Callback<void(Status)> on_done) override;
  void read_range(ObjectRange range, Callback<void(StatusOr<std::string>)> on_done) override;
  void delete_object(std::string name, Callback<void(Status)> on_done) override;
  void list_objects(std::string prefix, std::string start_after,
                    Callback<void(StatusOr<ObjectListing>)> on_done) override;

 private:
  template <typename Result>
  void send_request(Callback<void(Result)> on_done, auto execute);
  bool inject_fault(double probability, std::string_view name);
  void flip_bit(std::string& bytes, char mask);

  Simulation& simulation_;
  EventLoop& loop_;
  SimulatedBucket& bucket_;
  uint64_t location_ = 0;
  EventGroup events_;
};

}  // namespace subspace
