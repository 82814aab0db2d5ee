#include "operations/event_reader.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "model/reply.h"
#include "operations/reply_collector.h"
#include "shard/records/record_codec.h"

namespace subspace {
namespace {

constexpr uint8_t kEventCursorVersion = 1;
// A page ends with the shard that takes it past this size.
constexpr size_t kPreferredEventPageBytes = size_t{1} << 20;

struct EventCursor {
  uint8_t format_version = kEventCursorVersion;
  // A restored cluster has another id, and uses the serials after its backup again.
  uint64_t cluster_id = 0;
  // By shard.
  std::vector<uint64_t> serials;
};

// A shard with unread events.
struct Backlog {
  ShardId shard;
  uint64_t event_count = 0;
  uint32_t limit = 0;
};

// `cursor` is at the start of the stream, and is replaced by the one in `text`.
Refusal decode_cursor(const std::string& text, EventCursor& cursor) {
  std::string bytes;
  EventCursor decoded;
  if (!absl::WebSafeBase64Unescape(text, &bytes) || !decode_record(bytes, decoded) ||
      decoded.format_version != kEventCursorVersion) {
    return make_error(v1::INVALID_ARGUMENT, "cursor is not the next_cursor of an event page");
  }
  if (decoded.cluster_id != cursor.cluster_id || decoded.serials.size() != cursor.serials.size()) {
    return make_error(
        v1::INVALID_ARGUMENT,
        "cursor belongs to cluster {:016x}, not {:016x}; after a restore, start again "
        "without a cursor",
        decoded.cluster_id, cursor.cluster_id);
  }
  cursor = std::move(decoded);
  return std::nullopt;
}

// Gives each backlog an equal share of `limit`, and what a short one leaves to the others.
void divide_limit(uint32_t limit, std::vector<Backlog>& backlogs) {
  for (uint32_t previous_limit = 0; limit != std::exchange(previous_limit, limit);) {
    for (Backlog& backlog : backlogs) {
      if (limit == 0 || backlog.limit == backlog.event_count) continue;
      ++backlog.limit;
      --limit;
    }
  }
}

}  // namespace

struct EventReader::PageRead {
  void add_unavailable_shard() {
    page.set_unavailable_shard_count(page.unavailable_shard_count() + 1);
  }

  Refusal add_newest_serial(ShardId shard, const v1::Reply& reply) {
    uint64_t& serial = cursor.serials[shard.value];
    uint64_t newest_serial = 0;
    if (!absl::SimpleAtoi(reply.operator_result().events().next_cursor(), &newest_serial)) {
      add_unavailable_shard();
    } else if (request.latest()) {
      serial = newest_serial;
    } else if (newest_serial > serial) {
      backlogs.push_back({shard, newest_serial - serial});
      unread_count += newest_serial - serial;
    } else if (newest_serial < serial) {
      return make_error(v1::INVALID_ARGUMENT,
                        "cursor follows {} events that shard {} has lost; start again without a "
                        "cursor",
                        serial - newest_serial, shard);
    }
    return std::nullopt;
  }

  // A first page takes every shard past its expired events, which its consumer has not missed.
  void add_events(const Backlog& backlog, const v1::Reply& reply) {
    if (reply.has_error()) return add_unavailable_shard();
    const v1::EventPage& part = reply.operator_result().events();
    uint64_t serial_count = part.expired_count();
    if (backlog.limit > 0 && byte_count < kPreferredEventPageBytes) {
      page.mutable_events()->MergeFrom(part.events());
      byte_count += part.ByteSizeLong();
      serial_count += part.events_size();
    } else if (!request.cursor().empty()) {
      return;
    }
    cursor.serials[backlog.shard.value] += serial_count;
    unread_count -= std::min(unread_count, serial_count);
    if (!request.cursor().empty())
      page.set_expired_count(page.expired_count() + part.expired_count());
  }

  v1::ReadEvents request;
  ReplyCallback on_reply;
  EventCursor cursor;
  std::vector<Backlog> backlogs;
  uint64_t unread_count = 0;
  v1::EventPage page;
  size_t byte_count = 0;
};

// A first round asks for each shard's newest serial, so that a busy shard can fill the page.
void EventReader::read_page(const v1::ReadEvents& request, ReplyCallback on_reply) {
  const auto read = std::make_shared<PageRead>(PageRead{request, std::move(on_reply)});
  read->cursor.cluster_id = cluster_id_;
  read->cursor.serials.resize(settings_.shard_count());
  if (!request.cursor().empty()) {
    if (const Refusal refusal = decode_cursor(request.cursor(), read->cursor)) {
      return read->on_reply(make_error_reply(*refusal));
    }
  }
  std::vector<ShardId> shards;
  for (uint32_t index = 0; index < settings_.shard_count(); ++index) shards.emplace_back(index);
  // A shard without a leader would delay every page by request_timeout_ms. On a node that reaches
  // none, the read waits and fails like any other, so that its client moves to another node.
  const auto is_detached = [this](ShardId shard) { return !shards_.is_attached(shard); };
  if (!request.latest() && !std::ranges::all_of(shards, is_detached))
    std::erase_if(shards, is_detached);
  read->page.set_unavailable_shard_count(settings_.shard_count() - shards.size());
  const ReplyCollector collector(shards.size(), [this, read, shards](const auto& replies) {
    if (std::ranges::all_of(replies, &v1::Reply::has_error)) return read->on_reply(replies.front());
    for (size_t index = 0; index < shards.size(); ++index) {
      if (read->request.latest() && replies[index].has_error())
        return read->on_reply(replies[index]);
      if (const Refusal refusal = read->add_newest_serial(shards[index], replies[index]))
        return read->on_reply(make_error_reply(*refusal));
    }
    read_backlogs(read);
  });
  for (size_t index = 0; index < shards.size(); ++index) {
    shards_.read_events(shards[index], 0, 0, collector.make_callback(index));
  }
}

void EventReader::read_backlogs(const std::shared_ptr<PageRead>& read) {
  std::vector<Backlog>& backlogs = read->backlogs;
  if (backlogs.empty()) return finish_page(*read);
  // The first shards would otherwise starve the others whenever a page is full.
  std::ranges::rotate(backlogs, backlogs.begin() + loop_.generate_random() % backlogs.size());
  const uint32_t limit = read->request.limit();
  divide_limit(limit != 0 ? limit : settings_.max_page_size(), backlogs);
  if (!read->request.cursor().empty())
    std::erase_if(backlogs, [](const Backlog& backlog) { return backlog.limit == 0; });

  const ReplyCollector collector(backlogs.size(), [this, read](const auto& replies) {
    for (size_t index = 0; index < replies.size(); ++index) {
      read->add_events(read->backlogs[index], replies[index]);
    }
    finish_page(*read);
  });
  for (size_t index = 0; index < backlogs.size(); ++index) {
    const ShardId shard = backlogs[index].shard;
    shards_.read_events(shard, read->cursor.serials[shard.value],
                        std::max(backlogs[index].limit, 1U), collector.make_callback(index));
  }
}

void EventReader::finish_page(PageRead& read) const {
  v1::Reply reply;
  v1::EventPage& page = *reply.mutable_operator_result()->mutable_events() = std::move(read.page);
  // The cluster times of one vessel's events never decrease, so its order is preserved.
  std::stable_sort(page.mutable_events()->pointer_begin(), page.mutable_events()->pointer_end(),
                   [](const v1::VesselEvent* left, const v1::VesselEvent* right) {
                     return left->version().cluster_time() < right->version().cluster_time();
                   });
  page.set_has_more(read.unread_count > 0);
  page.set_next_cursor(absl::WebSafeBase64Escape(encode_record(read.cursor)));
  read.on_reply(reply);
}

}  // namespace subspace
