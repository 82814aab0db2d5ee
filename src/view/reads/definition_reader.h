#pragma once

#include <map>
#include <utility>
#include <vector>

#include "view/reads/read_client.h"
#include "view/view_service.h"

namespace subspace {

// Reads definitions by hash; ViewService has the contract. Concurrent requests for one definition
// share a read, and the reads of all players go to each feed's node in best-effort batches. What a
// batch does not deliver is read singly, so no definition waits for another's shard or for
// another's block in the object store.
class DefinitionReader {
 public:
  DefinitionReader(ViewContext& context, ReadClient& client);

  void read_definition(const DefinitionReference& definition,
                       ViewService::DefinitionCallback on_done);

 private:
  using Key = std::pair<ShardId, std::string>;

  struct Batch {
    std::vector<Key> keys;
    size_t byte_count = 0;
  };

  void send_batches();
  void send_batch(std::vector<Key> keys);
  void read_singly(const Key& key);
  void finish_read(const Key& key, const DefinitionFrame& frame, const Refusal& refusal);

  ViewContext& context_;
  ReadClient& client_;
  std::map<Key, std::vector<ViewService::DefinitionCallback>> callbacks_;
  // Each with its uncompressed size.
  std::vector<std::pair<Key, size_t>> unsent_reads_;
  Timer send_timer_;
};

}  // namespace subspace
