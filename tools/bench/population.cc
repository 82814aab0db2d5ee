#include "bench/population.h"

#include <algorithm>
#include <utility>

namespace subspace::bench {
namespace {

constexpr uint64_t kAccountStream = uint64_t{3} << 32;
constexpr int kMaxBatchSize = 10'000;
constexpr size_t kMaxBatchBytes = 2 << 20;
constexpr size_t kMaxInFlightCount = 2;

// Sends operator requests a few at a time. After a failure it drops the rest.
class ImportPipeline {
 public:
  explicit ImportPipeline(BlockingClient& client) : client_(client) {}

  template <typename Message>
  void send_request(Message message) {
    wait_for_replies(kMaxInFlightCount - 1);
    if (!status_.ok()) return;
    const size_t index = results_.size();
    results_.emplace_back();
    client_.get_client().send(std::move(message), [this, index](const v1::Reply& reply) {
      results_[index] = reply.operator_result();
      if (!reply.has_error()) return;
      status_.Update(absl::UnavailableError(
          fmt::format("cannot populate the universe: {}", RequestError(reply.error()).what())));
    });
  }

  // Returns the ids of all created vessels, in request order.
  StatusOr<std::vector<VesselId>> finish_requests() {
    wait_for_replies(0);
    SUBSPACE_RETURN_IF_ERROR(status_);
    std::vector<VesselId> ids;
    for (const v1::OperatorResult& result : results_) {
      for (const uint64_t id : result.vessel_ids()) ids.emplace_back(id);
    }
    return ids;
  }

 private:
  // The client's request_timeout bounds the wait.
  void wait_for_replies(size_t max_unanswered_count) {
    const Client& client = client_.get_client();
    while (!client_.wait_until(
        [&] { return client.get_unanswered_count() <= max_unanswered_count; })) {
    }
  }

  BlockingClient& client_;
  Status status_;
  std::vector<v1::OperatorResult> results_;
};

}  // namespace

Status create_accounts(const Plan& plan, ImportPart part, BlockingClient& operator_client) {
  ImportPipeline pipeline(operator_client);
  Random random(plan.seed, kAccountStream);
  const size_t count = plan.get_account_count();
  const size_t creator_count = part.count * plan.part.count;
  const size_t creator_index = part.index * plan.part.count + plan.part.number - 1;
  v1::CreateAccounts batch;
  for (size_t index = 0; index < count; ++index) {
    v1::NewAccount& account = *batch.add_accounts();
    account.set_player_id(plan.get_player_id(index).value);
    if (index < plan.accounts.size()) {
      account.set_subspace_id(plan.accounts[index].subspace.value);
      account.add_group_ids(plan.get_chat_group(plan.accounts[index].bot_index).value);
    } else {
      account.set_subspace_id(plan.draw_subspace(random).value);
    }
    if (batch.accounts_size() == kMaxBatchSize || index + 1 == count) {
      if (index / kMaxBatchSize % creator_count == creator_index) pipeline.send_request(batch);
      batch.Clear();
    }
  }
  for (const EventSpec& event : plan.scenario.events) {
    if (creator_index != 0) break;
    v1::SetEvent request;
    request.set_name(event.name);
    request.set_subspace_id(plan.get_subspace_at_lag(event.lag_s).value);
    pipeline.send_request(std::move(request));
  }
  return pipeline.finish_requests().status();
}

VesselImport::VesselImport(const Plan& plan)
    : plan_(plan), ids_(plan.sites.size() + plan.accounts.size() + plan.owned_vessel_count) {}

Status VesselImport::import_part(ImportPart part, BlockingClient& operator_client) const {
  ImportPipeline pipeline(operator_client);
  v1::CreateVessels batch;
  size_t batch_bytes = 0;
  generate_vessels(plan_, part, [&](v1::ImportedVessel vessel) {
    if (batch.vessels_size() == kMaxBatchSize || batch_bytes > kMaxBatchBytes) {
      pipeline.send_request(std::exchange(batch, {}));
      batch_bytes = 0;
    }
    batch_bytes += vessel.ByteSizeLong();
    *batch.add_vessels() = std::move(vessel);
  });
  if (batch_bytes > 0) pipeline.send_request(std::move(batch));
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VesselId> ids, pipeline.finish_requests());
  auto next_id = ids.begin();
  for (size_t index = 0; index < ids_.size(); ++index) {
    if (is_imported_by(plan_, part, index)) ids_[index] = *next_id++;
  }
  total_count_[0] += ids.size();
  return absl::OkStatus();
}

ImportedIds VesselImport::get_ids() const {
  const auto ships = ids_.begin() + std::ssize(plan_.sites);
  const auto owned_vessels = ships + std::ssize(plan_.accounts);
  return {
      {ids_.begin(), ships}, {ships, owned_vessels}, {owned_vessels, ids_.end()}, total_count_[0]};
}

}  // namespace subspace::bench
