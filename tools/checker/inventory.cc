#include "checker/inventory.h"

#include "checker/parallel.h"
#include "checker/stream_reader.h"

namespace subspace::checker {
namespace {

// The vessels and channels that one stream mentions.
class StreamInventory final : public StreamVisitor {
 public:
  void on_update(const EntryHeader&, const RecordedUpdate& update) override {
    add_vessel(update.vessel_id);
  }

  void on_request(const EntryHeader&, const v1::Request& request) override {
    add_vessel(request.remove().vessel_id());
    if (request.has_send_chat()) add_channel(request.send_chat().channel());
    if (request.operator_request().has_announce()) {
      add_channel(to_chat_send(request.operator_request().announce()).channel());
    }
    if (request.has_join_channel()) add_channel(request.join_channel().channel());
    if (request.has_read_chat()) add_channel(request.read_chat().channel());
    for (const auto& imported : request.operator_request().create_vessels().vessels()) {
      latest_time = std::max(latest_time, imported.stamp());
    }
  }

  void on_frame(const EntryHeader&, const RecordedFrame& frame) override {
    latest_time = std::max(latest_time, frame.universe_time);
    if (frame.has_view) {
      for (const VersionDigest& version : frame.view.versions) {
        if (version.attributes_hash != 0) add_vessel(version.vessel_id);
      }
    }
    for (const VersionDigest& version : frame.tracked_versions) add_vessel(version.vessel_id);
    for (const v1::Reply& reply : frame.replies) {
      add_vessel(reply.write().vessel_id());
      add_vessel(reply.vessel().version().vessel_id());
      for (const auto& listed : reply.vessels().vessels()) add_vessel(listed.version().vessel_id());
      for (const uint64_t vessel_id : reply.operator_result().vessel_ids()) add_vessel(vessel_id);
    }
  }

  HashSet<uint64_t> vessel_ids;
  HashMap<uint64_t, v1::Channel> channels;
  int64_t latest_time = 0;

 private:
  void add_channel(const v1::Channel& channel) {
    channels.try_emplace(hash_channel(channel), channel);
  }

  void add_vessel(uint64_t vessel_id) {
    if (vessel_id != 0) vessel_ids.insert(vessel_id);
  }
};

}  // namespace

Status Inventory::add_record(const Record& record, size_t thread_count) {
  Status status;
  HashMap<uint64_t, v1::Channel> channels;
  run_on_threads(thread_count, record.size(), [&](size_t index, size_t) {
    StreamInventory stream;
    const Status stream_status = read_stream(record[index], stream);
    const std::scoped_lock lock(mutex_);
    status.Update(stream_status);
    vessel_ids_.reserve(vessel_ids_.size() + stream.vessel_ids.size());
    vessel_ids_.merge(stream.vessel_ids);
    channels.merge(stream.channels);
    latest_time_ = std::max(latest_time_, stream.latest_time);
  });
  // Hash order spreads the few long histories evenly among the short ones.
  unread_vessel_ids_.assign(vessel_ids_.begin(), vessel_ids_.end());
  for (const auto& [hash, channel] : channels) unread_channels_.push_back(channel);
  return status;
}

void Inventory::add_vessel(uint64_t vessel_id) {
  if (vessel_id == 0) return;
  const std::scoped_lock lock(mutex_);
  if (vessel_ids_.insert(vessel_id).second) unread_vessel_ids_.push_back(vessel_id);
}

std::optional<v1::OperatorRequest> Inventory::take_request() {
  v1::OperatorRequest request;
  const std::scoped_lock lock(mutex_);
  if (!unread_channels_.empty()) {
    *request.mutable_read_chat()->mutable_channel() = std::move(unread_channels_.front());
    unread_channels_.pop_front();
    return request;
  }
  if (unread_vessel_ids_.empty()) return std::nullopt;
  request.mutable_list_versions()->set_vessel_id(unread_vessel_ids_.front());
  unread_vessel_ids_.pop_front();
  return request;
}

}  // namespace subspace::checker
