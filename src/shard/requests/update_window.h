#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/refusal.h"

namespace subspace {

// The outcomes of all updates of one client, in bounded space. Every number up to `highest_number`
// has been accepted unless it is in `exceptions` or has been forgotten.
struct UpdateWindow {
  static constexpr size_t kMaxExceptionCount = 128;

  // The numbers from `first` to `last` were refused alike, or if `encoded_error` is empty, unseen.
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
    std::string encoded_error;
  };

  bool is_unseen(uint64_t number) const;
  // Marks `number` as accepted and returns true, unless it may have been seen before.
  bool accept_number(uint64_t number);
  // `number` has been accepted.
  void record_refusal(uint64_t number, const v1::Error& error);
  // For a number that accept_number() rejects: its refusal, OUTCOME_UNKNOWN if it is forgotten, or
  // nothing if it was not refused.
  Refusal find_error(uint64_t number) const;

  uint64_t highest_number = 0;
  uint64_t highest_forgotten_number = 0;
  // Sorted and disjoint.
  std::vector<Range> exceptions;
};

}  // namespace subspace
