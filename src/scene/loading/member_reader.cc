#include "scene/loading/member_reader.h"

#include <algorithm>

#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr size_t kMaxRunLength = 128;
constexpr size_t kMaxStoreReadCount = 256;
constexpr size_t kMaxColdFetchCount = 1024;
// Paces a gateway that repeats a fetch while the object store fails.
constexpr Duration kFailedFetchDelay = 200ms;

VersionQuery make_query(const MemberRead& read) {
  return {.vessel = read.vessel, .interval = read.interval, .limit = kMaxRunLength};
}

void send_cold_fetch_notice(MemberTable& members, VesselId vessel) {
  if (members.find_member(vessel) == nullptr) return;
  members.send_versions(
      Lane::kLoads,
      {.cause = RunCause::kColdFetchNotice, .vessel = vessel, .next_stamp = UniverseTime()}, {});
}

}  // namespace

MemberReader::MemberReader(FeedServerContext& context, MemberTable& members,
                           Callback<void(Status)> on_batch_read)
    : context_(context),
      members_(members),
      on_batch_read_(std::move(on_batch_read)),
      scope_(context.loop) {}

bool MemberReader::has_capacity(RunCause cause) const {
  return (cause == RunCause::kFetch ? unfinished_fetch_count_ : unfinished_contact_count_) <
         kMaxStoreReadCount;
}

bool MemberReader::start_read(const MemberRead& read, SizeClass size_class) {
  const std::optional<VersionRange> range = context_.history.find_cached_versions(make_query(read));
  if (range) {
    send_range(read, *range);
  } else {
    ++(read.is_fetch() ? unfinished_fetch_count_ : unfinished_contact_count_);
    batch_.push_back({read, size_class, members_.begin_read(read.vessel)});
  }
  return range.has_value();
}

void MemberReader::submit_batch() {
  if (batch_.empty()) return;
  std::vector<VersionQuery> queries(batch_.size());
  std::ranges::transform(batch_, queries.begin(), make_query, &StoreRead::request);
  auto on_read = [this, reads = std::exchange(batch_, {})](
                     StatusOr<std::vector<VersionRange>> ranges) mutable {
    for (size_t index = 0; ranges.ok() && index < reads.size(); ++index) {
      StoreRead& read = reads[index];
      read.range = std::move((*ranges)[index]);
      const bool is_cold_fetch = read.range.needs_object_store && read.request.is_fetch();
      if (is_cold_fetch) send_cold_fetch_notice(members_, read.request.vessel);
      if (is_cold_fetch && cold_fetch_count_ < kMaxColdFetchCount) {
        start_cold_fetch(std::move(read));
      } else {
        add_result(std::move(read));
      }
    }
    on_batch_read_(ranges.status());
  };
  context_.history.read_local_versions(queries, scope_.guard(std::move(on_read)));
}

void MemberReader::add_result(StoreRead read) {
  const SizeClass size_class = read.size_class;
  results_.push_item(size_class, std::move(read));
}

void MemberReader::start_cold_fetch(StoreRead read) {
  --unfinished_fetch_count_;
  ++cold_fetch_count_;
  read.is_cold_fetch = true;
  auto on_read = [this, read](StatusOr<std::vector<VersionRange>> ranges) mutable {
    if (ranges.ok()) read.range = std::move(ranges->front());
    auto finish = [this, finished = std::move(read)]() mutable {
      add_result(std::move(finished));
      on_batch_read_(absl::OkStatus());
    };
    if (ranges.ok()) return finish();
    SUBSPACE_COUNT_PATH("cold_fetch_failed");
    context_.loop.start_timer(kFailedFetchDelay, scope_.guard(std::move(finish)));
  };
  context_.history.read_versions({make_query(read.request)}, scope_.guard(std::move(on_read)));
}

MemberRead MemberReader::send_next_result() {
  StoreRead read = results_.pop_item();
  const UniverseTime next_stamp = members_.end_read(read.next_stamp);
  if (!read.range.has_next() && next_stamp != kEndOfTime) {
    SUBSPACE_COUNT_PATH("feed_read_overtaken_by_write");
    read.range.next_stamp = next_stamp;
  }
  (read.is_cold_fetch ? cold_fetch_count_ : unfinished_fetch_count_) -= read.request.is_fetch();
  unfinished_contact_count_ -= !read.request.is_fetch();
  if (members_.find_member(read.request.vessel) != nullptr) send_range(read.request, read.range);
  return read.request;
}

void MemberReader::send_range(const MemberRead& read, const VersionRange& range) {
  if (range.needs_object_store) {
    // This answer states nothing, so a viewer that still needs the versions asks again.
    if (read.is_fetch()) return send_range(read, {.next_stamp = UniverseTime()});
    return members_.send_contact(Lane::kLoads, read.vessel, read.subscription_id,
                                 read.interval.start);
  }
  members_.send_versions(Lane::kLoads,
                         {.cause = read.is_fetch() ? RunCause::kFetch : RunCause::kContact,
                          .vessel = read.vessel,
                          .time = read.interval.start,
                          .next_stamp = range.next_stamp,
                          .subscription_id = read.subscription_id},
                         range.versions);
}

}  // namespace subspace
