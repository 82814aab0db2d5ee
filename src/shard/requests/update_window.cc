#include "shard/requests/update_window.h"

#include <algorithm>

#include "common/check.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

using Range = UpdateWindow::Range;

// The first range that contains `number` or follows it.
auto find_range(auto& ranges, uint64_t number) {
  return std::ranges::lower_bound(ranges, number, {}, &Range::last);
}

void insert_range(UpdateWindow& window, Range range) {
  const auto position = find_range(window.exceptions, range.first);
  window.exceptions.insert(position, std::move(range));
  if (window.exceptions.size() <= UpdateWindow::kMaxExceptionCount) return;
  SUBSPACE_COUNT_PATH("update_outcomes_forgotten");
  window.highest_forgotten_number = window.exceptions.front().last;
  window.exceptions.erase(window.exceptions.begin());
}

}  // namespace

bool UpdateWindow::is_unseen(uint64_t number) const {
  if (number > highest_number) return true;
  const auto range = find_range(exceptions, number);
  return range != exceptions.end() && range->first <= number && range->encoded_error.empty();
}

bool UpdateWindow::accept_number(uint64_t number) {
  if (number > highest_number) {
    if (number - 1 > highest_number) insert_range(*this, {highest_number + 1, number - 1});
    highest_number = number;
    return true;
  }
  if (!is_unseen(number)) return false;
  const auto range = find_range(exceptions, number);
  const uint64_t first_unseen = range->first;
  const uint64_t last_unseen = range->last;
  exceptions.erase(range);
  if (first_unseen < number) insert_range(*this, {first_unseen, number - 1});
  if (number < last_unseen) insert_range(*this, {number + 1, last_unseen});
  return true;
}

void UpdateWindow::record_refusal(uint64_t number, const v1::Error& error) {
  if (number <= highest_forgotten_number) return;
  std::string encoded_error = error.SerializeAsString();
  const auto previous = find_range(exceptions, number - 1);
  if (previous != exceptions.end() && previous->last == number - 1 &&
      previous->encoded_error == encoded_error) {
    previous->last = number;
  } else {
    insert_range(*this, {number, number, std::move(encoded_error)});
  }
}

Refusal UpdateWindow::find_error(uint64_t number) const {
  if (number <= highest_forgotten_number) {
    return make_error(v1::OUTCOME_UNKNOWN,
                      "the outcome of update_number {} is no longer recorded; the oldest is {}",
                      number, highest_forgotten_number + 1);
  }
  const auto range = find_range(exceptions, number);
  if (range == exceptions.end() || range->first > number) return std::nullopt;
  v1::Error error;
  SUBSPACE_CHECK(error.ParseFromString(range->encoded_error));
  return error;
}

}  // namespace subspace
