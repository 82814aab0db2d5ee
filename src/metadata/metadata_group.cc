#include "metadata/metadata_group.h"

#include <optional>
#include <utility>

#include "common/check.h"
#include "common/log.h"

namespace subspace {

class MetadataGroup::TopologyStateMachine final : public StateMachine {
 public:
  TopologyStateMachine(MetadataGroup& group, ShardId id, std::optional<internal::Topology> decided)
      : group_(group), id_(id), decided_(std::move(decided)) {}

  ~TopologyStateMachine() override {
    if (replica_ == nullptr || group_.state_machine_ != this) return;
    group_.state_machine_ = nullptr;
    group_.finish_proposal(absl::UnavailableError("the metadata replica has stopped"));
  }

  Replica& get_replica() const { return *replica_; }
  const internal::Topology* find_decided() const { return decided_ ? &*decided_ : nullptr; }

  void start(Replica& replica, LogIndex /*index*/, ClusterTime /*time*/) override {
    replica_ = &replica;
    group_.state_machine_ = this;
    if (decided_) publish_topology();
  }

  Status apply(LogIndex /*index*/, ClusterTime /*time*/,
               std::span<const std::string_view> commands) override {
    for (const std::string_view command : commands) {
      const Status status = apply_command(command);
      // The format version is unknown. A replica that knows it has applied the command.
      if (absl::IsFailedPrecondition(status)) return status;
      group_.finish_proposal(status);
    }
    return absl::OkStatus();
  }

  void on_role_change() override {
    if (replica_->is_leader()) return;
    group_.finish_proposal(absl::UnavailableError("the metadata group's leader has changed"));
  }

  Checkpoint begin_checkpoint() override {
    const bool has_changed = std::exchange(is_dirty_, false);
    return {.encode = [id = id_, record = has_changed ? encode_topology_file(*decided_) : ""](
                          const KeyValueReader& /*store*/, WriteBatch& batch) {
      if (!record.empty()) batch.put(Table::kState, make_shard_prefix(id), record);
      return absl::OkStatus();
    }};
  }

 private:
  Status apply_command(std::string_view command) {
    SUBSPACE_ASSIGN_OR_RETURN(internal::Topology topology, decode_topology_file(command));
    const uint64_t version = decided_ ? decided_->version() : 1;
    if (topology.version() != version + 1) {
      return absl::UnavailableError(fmt::format("topology version {} does not follow version {}",
                                                topology.version(), version));
    }
    decided_ = std::move(topology);
    is_dirty_ = true;
    publish_topology();
    return absl::OkStatus();
  }

  void publish_topology() {
    const Status status = group_.topologies_.offer_topology(*decided_);
    if (!status.ok()) log_error("the decided topology is unusable: {}", status.ToString());
  }

  MetadataGroup& group_;
  const ShardId id_;
  std::optional<internal::Topology> decided_;
  bool is_dirty_ = false;
  Replica* replica_ = nullptr;
};

StateMachineLoader MetadataGroup::make_loader() {
  return [this](ShardId id,
                const KeyValueReader& store) -> StatusOr<std::unique_ptr<StateMachine>> {
    SUBSPACE_ASSIGN_OR_RETURN(const auto record, store.get(Table::kState, make_shard_prefix(id)));
    std::optional<internal::Topology> decided;
    if (record) {
      SUBSPACE_ASSIGN_OR_RETURN(decided, decode_topology_file(*record));
    }
    return std::make_unique<TopologyStateMachine>(*this, id, std::move(decided));
  };
}

bool MetadataGroup::is_leader() const {
  return state_machine_ != nullptr && state_machine_->get_replica().is_leader();
}

const internal::Topology* MetadataGroup::find_proposal_base() const {
  if (!is_leader() || on_proposal_done_) return nullptr;
  const internal::Topology* decided = state_machine_->find_decided();
  return decided != nullptr ? decided : topologies_.find_topology();
}

void MetadataGroup::propose_topology(internal::Topology topology, Callback<void(Status)> on_done) {
  SUBSPACE_CHECK(find_proposal_base() != nullptr);
  topology.set_version(topology.version() + 1);
  if (const Status status = validate_topology(topology); !status.ok()) return on_done(status);
  if (!state_machine_->get_replica().propose(encode_topology_file(topology))) {
    return on_done(absl::UnavailableError("the metadata group accepts no proposal now"));
  }
  on_proposal_done_ = std::move(on_done);
}

void MetadataGroup::finish_proposal(const Status& status) {
  if (auto on_done = std::exchange(on_proposal_done_, nullptr)) on_done(status);
}

}  // namespace subspace
