#include "fuzz_target.h"
#include "replication/snapshot_format.h"
#include "support/simulated_machine.h"

namespace subspace {

std::vector<std::string> make_seed_inputs() {
  Simulation simulation;
  SimulatedMachine machine(simulation, "node");
  const ShardId shard(1);
  WriteBatch batch;
  put_replica_record(batch, shard, {.checkpoint = {.configuration = {.voters = {NodeId(1)}}}});
  batch.put(Table::kState, make_shard_prefix(shard) + "account", "value");
  batch.put(Table::kChat, make_shard_prefix(shard) + "message", "text");
  SUBSPACE_CHECK(machine.get_store().write(batch).ok());

  std::vector<std::string> inputs(1);
  for (SnapshotReader reader(machine.get_store(), shard); !reader.is_finished();) {
    const std::string block = reader.read_block(1024).value();
    inputs.front() += block;
    inputs.push_back(block.substr(kCheckedBlockHeaderBytes));
  }
  return inputs;
}

void check_input(std::string_view input) {
  ByteReader reader(input);
  while (decode_snapshot_block(reader).ok()) {
  }
  // Mutations rarely produce a valid checksum, so the input is also tried as a block's payload.
  decode_snapshot_header(input).IgnoreError();
  decode_snapshot_records(ShardId(1), input).IgnoreError();
}

}  // namespace subspace
