#include "bench/population.h"

#include <algorithm>
#include <memory>

#include "bench/vessels.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kAccountStream = uint64_t{3} << 32;
constexpr int kMaxBatchSize = 10'000;
constexpr size_t kMaxBatchBytes = 2 << 20;
constexpr size_t kMaxInFlightCount = 4;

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

void create_accounts(const Plan& plan, ImportPipeline& pipeline) {
  Random random(plan.seed, kAccountStream);
  const size_t count = std::max<size_t>(plan.scenario.universe.account_count, plan.bots.size());
  v1::CreateAccounts batch;
  for (size_t index = 0; index < count; ++index) {
    const bool is_bot = index < plan.bots.size();
    v1::NewAccount& account = *batch.add_accounts();
    account.set_player_id(plan.get_player_id(index).value);
    account.set_subspace_id(
        (is_bot ? plan.bots[index].subspace : plan.draw_subspace(random)).value);
    if (is_bot) account.add_group_ids(plan.get_chat_group(index).value);
    if (batch.accounts_size() == kMaxBatchSize || index + 1 == count) {
      pipeline.send_request(std::exchange(batch, {}));
    }
  }
}

void create_vessels(const Plan& plan, ImportPipeline& pipeline) {
  v1::CreateVessels batch;
  size_t batch_bytes = 0;
  generate_vessels(plan, [&](v1::ImportedVessel vessel) {
    if (batch.vessels_size() == kMaxBatchSize || batch_bytes > kMaxBatchBytes) {
      pipeline.send_request(std::exchange(batch, {}));
      batch_bytes = 0;
    }
    batch_bytes += vessel.ByteSizeLong();
    *batch.add_vessels() = std::move(vessel);
  });
  pipeline.send_request(std::move(batch));
}

}  // namespace

StatusOr<ImportedIds> populate_universe(const Plan& plan, BlockingClient& operator_client) {
  ImportPipeline pipeline(operator_client);
  create_accounts(plan, pipeline);
  for (const EventSpec& event : plan.scenario.events) {
    v1::SetEvent request;
    request.set_name(event.name);
    request.set_subspace_id(plan.get_subspace_at_lag(event.lag_s).value);
    pipeline.send_request(std::move(request));
  }
  create_vessels(plan, pipeline);
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VesselId> ids, pipeline.finish_requests());

  const BotPlan& last_bot = plan.bots.back();
  const auto ships = ids.begin() + std::ssize(plan.sites);
  const auto owned_vessels = ships + std::ssize(plan.bots);
  const auto end = owned_vessels + last_bot.first_owned_vessel_index +
                   plan.scenario.cohorts[last_bot.cohort_index].owned_vessel_count;
  return ImportedIds{
      {ids.begin(), ships}, {ships, owned_vessels}, {owned_vessels, end}, ids.size()};
}

}  // namespace subspace::bench
