#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/callback.h"
#include "common/status.h"

namespace subspace {

using SharedBytes = std::shared_ptr<const std::string>;

struct ObjectRange {
  friend auto operator<=>(const ObjectRange&, const ObjectRange&) = default;

  std::string name;
  uint64_t offset = 0;
  // At least 1.
  uint64_t size = 0;
};

struct ObjectListing {
  // In ascending order.
  std::vector<std::string> names;
  // Implies at least one name.
  bool is_truncated = false;
};

// One bucket. Methods and callbacks run on the event loop, and no callback runs before its call has
// returned. Every request ends within a timeout; a put or a deletion that failed may still take
// effect, at any later time. Callers bound the number and the size of their requests.
//
// No error is kDataLoss, which would blame the local disk. Names consist of letters, digits, '-'
// and '/'.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Equal for two clients if their configurations name the same bucket.
  virtual std::string get_location() const = 0;

  virtual void put_object(std::string name, SharedBytes content,
                          Callback<void(Status)> on_done) = 0;
  // A result has exactly range.size bytes, which the caller must verify.
  virtual void read_range(ObjectRange range, Callback<void(StatusOr<std::string>)> on_done) = 0;
  // Succeeds if the object does not exist.
  virtual void delete_object(std::string name, Callback<void(Status)> on_done) = 0;
  // One page of the names that start with `prefix` and sort after `start_after`.
  virtual void list_objects(std::string prefix, std::string start_after,
                            Callback<void(StatusOr<ObjectListing>)> on_done) = 0;
};

}  // namespace subspace
