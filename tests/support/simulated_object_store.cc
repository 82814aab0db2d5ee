#include "support/simulated_object_store.h"

namespace subspace {

template <typename Result>
void SimulatedObjectStore::send_request(Callback<void(Result)> on_done, auto execute) {
  SeededRandom& random = simulation_.get_random();
  const ObjectStoreFaults& faults = bucket_.faults;
  auto respond = [this, latency = random.generate_duration(faults.latency),
                  on_done = std::move(on_done)](Result result) mutable {
    loop_.start_timer(latency,
                      [on_done = std::move(on_done), result = std::move(result)]() mutable {
                        on_done(std::move(result));
                      });
  };
  if (inject_fault(faults.failure_probability, "object_request_failed")) {
    respond(absl::UnavailableError("the simulated object store failed"));
    if (random.generate_bool(0.5)) return;
    events_.schedule(random.generate_duration({0s, faults.max_late_effect}),
                     [execute] { execute().IgnoreError(); });
    return;
  }
  events_.schedule(random.generate_duration(faults.latency),
                   [execute, respond = std::move(respond)]() mutable { respond(execute()); });
}

bool SimulatedObjectStore::inject_fault(double probability, std::string_view name) {
  if (!simulation_.get_random().generate_bool(probability)) return false;
  simulation_.count_fault(name);
  return true;
}

// Reads and puts flip different bits, so that the one never hides the other.
void SimulatedObjectStore::flip_bit(std::string& bytes, char mask) {
  if (!bytes.empty()) simulation_.get_random().choose_element(bytes) ^= mask;
}

void SimulatedObjectStore::put_object(std::string name, SharedBytes content,
                                      Callback<void(Status)> on_done) {
  send_request(std::move(on_done), [this, name = std::move(name), content = std::move(content)] {
    if (bucket_.objects.contains(name) ||
        !inject_fault(bucket_.faults.bad_put_probability, "object_put_damaged")) {
      bucket_.objects[name] = *content;
    } else if (simulation_.get_random().generate_bool(0.5)) {
      flip_bit(bucket_.objects[name] = *content, 1);
    }
    return absl::OkStatus();
  });
}

void SimulatedObjectStore::read_range(ObjectRange range,
                                      Callback<void(StatusOr<std::string>)> on_done) {
  send_request(std::move(on_done), [this, range = std::move(range)]() -> StatusOr<std::string> {
    const auto object = bucket_.objects.find(range.name);
    if (object == bucket_.objects.end() || range.offset + range.size > object->second.size()) {
      return absl::UnavailableError("the simulated object store lacks a range of " + range.name);
    }
    std::string bytes = object->second.substr(range.offset, range.size);
    if (inject_fault(bucket_.faults.corruption_probability, "object_read_corrupt"))
      flip_bit(bytes, 2);
    return bytes;
  });
}

void SimulatedObjectStore::delete_object(std::string name, Callback<void(Status)> on_done) {
  send_request(std::move(on_done), [this, name = std::move(name)] {
    bucket_.objects.erase(name);
    return absl::OkStatus();
  });
}

void SimulatedObjectStore::list_objects(std::string prefix, std::string start_after,
                                        Callback<void(StatusOr<ObjectListing>)> on_done) {
  const auto list_page = [this, prefix = std::move(prefix), start_after = std::move(start_after)] {
    ObjectListing page;
    for (auto object = start_after < prefix ? bucket_.objects.lower_bound(prefix)
                                            : bucket_.objects.upper_bound(start_after);
         object != bucket_.objects.end() && object->first.starts_with(prefix); ++object) {
      page.is_truncated = page.names.size() == bucket_.page_size;
      if (page.is_truncated) break;
      page.names.push_back(object->first);
    }
    return StatusOr<ObjectListing>(std::move(page));
  };
  send_request(std::move(on_done), list_page);
}

}  // namespace subspace
