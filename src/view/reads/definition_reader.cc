#include "view/reads/definition_reader.h"

#include "common/path_counter.h"

namespace subspace {
namespace {

// A batch is one job of about a millisecond on a thread that landings wait for too.
constexpr size_t kMaxBatchCount = 64;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;

DefinitionFrame take_frame(std::vector<internal::ReadResponse>& responses, int index) {
  if (responses.empty() || index >= responses[0].definition_frames_size() ||
      responses[0].definition_frames(index).empty()) {
    return nullptr;
  }
  return std::make_shared<const std::string>(
      std::move(*responses[0].mutable_definition_frames(index)));
}

}  // namespace

DefinitionReader::DefinitionReader(ViewContext& context, ReadClient& client)
    : context_(context),
      client_(client),
      send_timer_(context.loop, [this] { send_batches(); }, SchedulingClass::kRead) {}

void DefinitionReader::read_definition(const DefinitionReference& definition,
                                       ViewService::DefinitionCallback on_done) {
  Key key(context_.feeds.get_vessel_shard(definition.vessel), definition.hash);
  auto& callbacks = callbacks_[key];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;
  ++context_.statistics.definition_read_count;
  if (unsent_reads_.empty()) send_timer_.start(Duration::zero());
  unsent_reads_.emplace_back(std::move(key), definition.size);
}

void DefinitionReader::send_batches() {
  std::map<NodeId, Batch> batches;
  for (auto& [key, size] : std::exchange(unsent_reads_, {})) {
    const Feed* feed = context_.feeds.find_feed(key.first);
    if (feed == nullptr) {
      read_singly(key);
      continue;
    }
    Batch& batch = batches[feed->node];
    batch.keys.push_back(std::move(key));
    batch.byte_count += size;
    if (batch.keys.size() == kMaxBatchCount || batch.byte_count >= kMaxBatchBytes)
      send_batch(std::exchange(batch, {}).keys);
  }
  for (auto& [node, batch] : batches) {
    if (!batch.keys.empty()) send_batch(std::move(batch.keys));
  }
}

void DefinitionReader::send_batch(std::vector<Key> keys) {
  internal::ReadRequest request;
  internal::ReadDefinitions& definitions = *request.mutable_read_definitions();
  definitions.set_is_best_effort(true);
  for (const auto& [shard, hash] : keys) {
    definitions.add_shards(shard.value);
    definitions.add_hashes(hash);
  }
  // One shard is enough to select the node.
  const ShardId shard = keys.front().first;
  auto on_responses = [this,
                       keys = std::move(keys)](std::vector<internal::ReadResponse> responses) {
    for (int index = 0; index < std::ssize(keys); ++index) {
      const DefinitionFrame frame = take_frame(responses, index);
      frame ? finish_read(keys[index], frame, {}) : read_singly(keys[index]);
    }
  };
  client_.start_read({shard}, std::move(request), std::move(on_responses));
}

void DefinitionReader::read_singly(const Key& key) {
  SUBSPACE_COUNT_PATH("definition_read_singly");
  internal::ReadRequest request;
  request.mutable_read_definitions()->add_shards(key.first.value);
  request.mutable_read_definitions()->add_hashes(key.second);
  auto on_responses = [this, key](std::vector<internal::ReadResponse> responses) {
    const DefinitionFrame frame = take_frame(responses, 0);
    Refusal refusal = client_.check_responses(responses);
    if (!frame && !refusal) {
      refusal = make_error(v1::NOT_FOUND, "shard {} no longer retains the definition", key.first);
    }
    finish_read(key, frame, refusal);
  };
  client_.start_read({key.first}, std::move(request), std::move(on_responses));
}

void DefinitionReader::finish_read(const Key& key, const DefinitionFrame& frame,
                                   const Refusal& refusal) {
  auto finished = callbacks_.extract(key);
  for (ViewService::DefinitionCallback& on_done : finished.mapped()) on_done(frame, refusal);
}

}  // namespace subspace
