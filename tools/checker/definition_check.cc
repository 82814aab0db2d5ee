#include "checker/definition_check.h"

#include <algorithm>
#include <span>

#include <fmt/format.h>

#include "checker/digest.h"

namespace subspace::checker {
namespace {

// Within the bursts of one account's default budgets.
constexpr size_t kMaxDownloadsPerAccount = 500;
constexpr uint64_t kFirstPlayerId = uint64_t{1} << 62;
constexpr int kMaxAttemptCount = 5;

Status make_request_failure(std::string_view request, const v1::Error& error) {
  return absl::UnavailableError(
      fmt::format("{} failed with {}", request, RequestError(error).what()));
}

auto call_with_retries(BlockingClient& client, const auto& call) {
  for (int attempt = 1;; ++attempt) {
    auto result = call();
    const bool is_transient = result.code() == v1::UNAVAILABLE ||
                              result.code() == v1::RATE_LIMITED ||
                              result.code() == v1::OUTCOME_UNKNOWN;
    if (!is_transient || attempt == kMaxAttemptCount) return result;
    client.run_for(Milliseconds(result.error().retry_after_ms()) + 200ms);
  }
}

class DefinitionVerifier {
 public:
  DefinitionVerifier(const ClientRuntime& runtime, ClientOptions operator_options,
                     const PlayerOptionsFactory& make_player_options, size_t part_index)
      : runtime_(runtime),
        make_player_options_(make_player_options),
        operator_(runtime, std::move(operator_options)),
        last_player_id_(kFirstPlayerId + (uint64_t{part_index} << 32)) {}

  // All of `uses` have the same end_time.
  Status verify_uses(std::span<const DefinitionUse> uses) {
    const UniverseTime start_time =
        std::ranges::max(uses, {}, &DefinitionUse::start_time).start_time;
    const PlayerId player(++last_player_id_);
    SUBSPACE_ASSIGN_OR_RETURN(const bool is_created,
                              create_account(player, start_time, uses[0].end_time));
    if (!is_created) return absl::OkStatus();
    Status status = download_definitions(player, uses);
    v1::EraseAccount erasure;
    erasure.set_player_id(player.value);
    const auto result = call_operator(erasure);
    if (!result.ok()) status.Update(make_request_failure("EraseAccount", result.error()));
    return status;
  }

 private:
  Result<v1::OperatorResult> call_operator(const auto& request) {
    return call_with_retries(operator_, [&] { return operator_.call_operator(request); });
  }

  // A shard refuses a time before its cleanup floor, so this tries exponentially later ones.
  // Returns false if it reaches `end_time`.
  StatusOr<bool> create_account(PlayerId player, UniverseTime start_time, UniverseTime end_time) {
    for (Milliseconds offset = 0ms; start_time + offset < end_time; offset = 2 * offset + 1s) {
      v1::CreateAccounts request;
      v1::NewAccount& account = *request.add_accounts();
      account.set_player_id(player.value);
      account.set_time(std::min(start_time + offset, kMaxUniverseTime).value);
      account.set_stops_offline(true);
      const auto result = call_operator(request);
      if (result.ok()) return true;
      const bool is_before_floor =
          result.code() == v1::TARGET_IN_PAST || result.code() == v1::INVALID_ARGUMENT;
      if (!is_before_floor || offset >= (kMaxUniverseTime - start_time) / 2) {
        return make_request_failure("CreateAccounts", result.error());
      }
    }
    return false;
  }

  Status download_definitions(PlayerId player, std::span<const DefinitionUse> uses) {
    SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, make_player_options_(player));
    BlockingClient client(runtime_, std::move(options));
    for (const DefinitionUse& use : uses) {
      const auto result =
          call_with_retries(client, [&] { return client.get_definition(use.vessel); });
      SUBSPACE_RETURN_IF_ERROR(check_definition_result(use, result, client.get_time()));
    }
    return absl::OkStatus();
  }

  const ClientRuntime& runtime_;
  const PlayerOptionsFactory& make_player_options_;
  BlockingClient operator_;
  uint64_t last_player_id_;
};

}  // namespace

Status check_definition_result(const DefinitionUse& use, const Result<v1::Definition>& result,
                               UniverseTime reply_time) {
  const std::string request =
      fmt::format("GetDefinition of vessel {} at time {}", use.vessel, reply_time);
  const bool may_be_superseded = reply_time >= use.end_time;
  if (result.code() == v1::NOT_FOUND && may_be_superseded) return absl::OkStatus();
  if (!result.ok()) return make_request_failure(request, result.error());
  if (hash_definition(result->content()) != result->hash()) {
    return absl::DataLossError(request + " returned content that does not match its hash");
  }
  if (result->hash() != use.hash && !may_be_superseded) {
    return absl::DataLossError(request + " returned another hash than the vessel's version has");
  }
  return absl::OkStatus();
}

Status verify_definitions(const DefinitionSample& sample, const ClientRuntime& runtime,
                          ClientOptions operator_options,
                          const PlayerOptionsFactory& make_player_options, size_t part_index,
                          size_t part_count) {
  const auto select_part = [&](const std::vector<DefinitionUse>& all_uses) {
    std::vector<DefinitionUse> part;
    for (size_t index = part_index; index < all_uses.size(); index += part_count)
      part.push_back(all_uses[index]);
    return part;
  };
  DefinitionVerifier verifier(runtime, std::move(operator_options), make_player_options,
                              part_index);
  for (const DefinitionUse& use : select_part(sample.list_superseded_uses())) {
    SUBSPACE_RETURN_IF_ERROR(verifier.verify_uses({&use, 1}));
  }
  const std::vector<DefinitionUse> uses = select_part(sample.list_current_uses());
  for (size_t index = 0; index < uses.size(); index += kMaxDownloadsPerAccount) {
    SUBSPACE_RETURN_IF_ERROR(verifier.verify_uses(
        std::span(uses).subspan(index, std::min(kMaxDownloadsPerAccount, uses.size() - index))));
  }
  return absl::OkStatus();
}

}  // namespace subspace::checker
