// Fills an empty cluster, and times each request that the load scenarios do not, one at a time.

#include <algorithm>
#include <chrono>
#include <cmath>
#include <random>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "client/blocking_client.h"
#include "common/check.h"
#include "deployment/cluster_directory.h"
#include "orbit/solar_system.h"
#include "requests/timing.h"

namespace subspace {
namespace {

constexpr uint64_t kSampleCount = 200;
constexpr uint64_t kBatchSize = 1000;
constexpr uint64_t kVesselsPerAccount = 20;
constexpr uint64_t kVesselsPerDefinition = 100;
constexpr uint64_t kVesselsPerSubspace = 2000;
constexpr size_t kDefinitionBytes = 20'000;
constexpr int kPageSize = 100;

void time_request(std::string_view name, const auto& send_request,
                  uint64_t sample_count = kSampleCount) {
  std::vector<double> times_ms(sample_count);
  for (double& time_ms : times_ms) time_ms = measure_ms(send_request);
  print_quantiles(name, std::move(times_ms));
}

std::string make_definition(uint64_t vessel_index) {
  std::mt19937_64 random(vessel_index);
  std::string definition;
  while (definition.size() < kDefinitionBytes) {
    definition += fmt::format("part {{ kind = {} }}\n", random() % 1000);
  }
  return definition;
}

class RequestBenchmark {
 public:
  RequestBenchmark(ClusterDirectory cluster, ClientRuntime runtime, uint64_t vessel_count)
      : cluster_(std::move(cluster)),
        runtime_(std::move(runtime)),
        vessel_count_(vessel_count),
        account_count_(vessel_count / kVesselsPerAccount),
        operator_(runtime_, make_options(Identity::make_operator())) {}

  void import_accounts() {
    time_import<v1::CreateAccounts>("import 1,000 accounts", account_count_,
                                    [](v1::CreateAccounts& request, uint64_t index) {
                                      v1::NewAccount& account = *request.add_accounts();
                                      account.set_player_id(index + 1);
                                      account.set_time(1000);
                                    });
  }

  void import_vessels() {
    const double mu = SolarSystem::get_built_in().get_body(kEarth).mu;
    time_import<v1::CreateVessels>(
        "import 1,000 vessels", vessel_count_, [&](v1::CreateVessels& request, uint64_t index) {
          v1::ImportedVessel& imported = *request.add_vessels();
          imported.set_owner_id(index / kVesselsPerAccount + 1);
          const double radius_m = 7e6 + static_cast<double>(random_() % 30'000'000);
          v1::NewVessel& vessel = *imported.mutable_vessel();
          *vessel.mutable_state() =
              make_vessel_state(kEarth, {{radius_m, 0, 0}, {0, std::sqrt(mu / radius_m), 0}});
          if (index % kVesselsPerDefinition == 0) vessel.set_definition(make_definition(index));
        });
  }

  // Events keep their subspaces in the directory without a connection each.
  void create_subspaces() {
    for (uint64_t index = 1; index <= vessel_count_ / kVesselsPerSubspace; ++index) {
      v1::SetEvent request;
      request.set_name(fmt::format("event{}", index));
      request.set_time(static_cast<int64_t>(index) * 86'400'000);
      operator_.call_operator(request).value();
    }
  }

  // The newest vessels are not in the store's index yet.
  void time_listing_after_import() {
    BlockingClient player(runtime_, make_player_options(1));
    player.log_in().value();
    time_request("list 100 vessels just after the import", [&] { list_random_page(player); }, 10);
  }

  void time_logins() {
    time_request("connect and log in", [&] {
      BlockingClient(runtime_, make_player_options(draw_player_id())).log_in().value();
    });
  }

  void time_reads() {
    BlockingClient player(runtime_, make_player_options(1));
    player.log_in().value();
    time_request("look up a vessel", [&] {
      const VesselId vessel = vessels_[random_() % vessel_count_];
      SUBSPACE_CHECK(player.get_vessel(vessel)->version().vessel_id() == vessel.value);
    });
    time_request("fetch a 20 kB definition", [&] {
      const uint64_t index =
          random_() % vessel_count_ / kVesselsPerDefinition * kVesselsPerDefinition;
      SUBSPACE_CHECK(player.get_definition(vessels_[index])->content().size() >= kDefinitionBytes);
    });
    time_request("list an owner's 20 vessels", [&] {
      v1::ListVessels request;
      request.set_owner_id(draw_player_id());
      SUBSPACE_CHECK(count_vessels(player, request) == kVesselsPerAccount);
    });
    time_request("list 100 vessels of a body", [&] { list_random_page(player); });
    time_request("list up to 100 subspaces", [&] {
      v1::ListSubspaces request;
      request.set_limit(kPageSize);
      SUBSPACE_CHECK(!player.list_subspaces(request)->subspaces().empty());
    });
  }

  // The channel has one message per account.
  void time_chat_history() {
    BlockingClient player(runtime_, make_player_options(2));
    v1::SendChat message;
    *message.mutable_channel() = make_channel("traffic");
    message.set_text(std::string(80, 'x'));
    for (uint64_t count = 1; count <= account_count_; ++count) {
      if (count % kPageSize == 0) {
        SUBSPACE_CHECK(!player.call(message).has_error());
      } else {
        player.get_client().send(
            message, [](const v1::Reply& reply) { SUBSPACE_CHECK(!reply.has_error()); });
      }
    }
    time_request("read 100 chat messages", [&] {
      const uint64_t after_sequence = random_() % (account_count_ - kPageSize);
      SUBSPACE_CHECK(
          player.read_chat(message.channel(), after_sequence, kPageSize)->messages_size() ==
          kPageSize);
    });
  }

  // Two checkpoint intervals, after which reads come from the store.
  void wait_for_checkpoints() { operator_.run_for(20s); }

 private:
  ClientOptions make_options(const Identity& identity) const {
    return {.addresses = cluster_.list_client_addresses(),
            .token = cluster_.sign_token(identity),
            .silence_timeout = 10s};
  }

  ClientOptions make_player_options(uint64_t player_id) const {
    return make_options({.player = PlayerId(player_id)});
  }

  uint64_t draw_player_id() { return random_() % account_count_ + 1; }

  void list_random_page(BlockingClient& player) {
    v1::ListVessels request;
    request.set_body_id(kEarth.value);
    request.set_after_vessel_id(random_() / 2);
    request.set_limit(kPageSize);
    SUBSPACE_CHECK(!player.list_vessels(request)->vessels().empty());
  }

  static uint64_t count_vessels(BlockingClient& player, v1::ListVessels request) {
    uint64_t count = 0;
    do {
      const v1::VesselPage page = player.list_vessels(request).value();
      count += page.vessels_size();
      request.set_after_vessel_id(page.next_after_vessel_id());
    } while (request.after_vessel_id() != 0);
    return count;
  }

  template <typename Request>
  void time_import(std::string_view name, uint64_t count, const auto& add_element) {
    std::vector<double> times_ms;
    for (uint64_t first = 0; first < count; first += kBatchSize) {
      Request request;
      for (uint64_t index = first; index < first + kBatchSize; ++index) add_element(request, index);
      v1::OperatorResult result;
      times_ms.push_back(
          measure_ms([&] { result = operator_.call_operator(std::move(request)).value(); }));
      for (const uint64_t id : result.vessel_ids()) vessels_.emplace_back(id);
    }
    print_quantiles(name, std::move(times_ms));
  }

  ClusterDirectory cluster_;
  ClientRuntime runtime_;
  uint64_t vessel_count_;
  uint64_t account_count_;
  BlockingClient operator_;
  std::mt19937_64 random_{1};
  std::vector<VesselId> vessels_;
};

Status run_benchmark(const std::string& directory, uint64_t vessel_count) {
  if (vessel_count % (kBatchSize * kVesselsPerAccount) != 0) {
    return absl::InvalidArgumentError(fmt::format("--vessel-count {} is not a multiple of {}",
                                                  vessel_count, kBatchSize * kVesselsPerAccount));
  }
  SUBSPACE_ASSIGN_OR_RETURN(ClusterDirectory cluster, ClusterDirectory::open(directory));
  SUBSPACE_ASSIGN_OR_RETURN(ClientRuntime runtime,
                            make_tls_runtime(cluster.get_ca_certificate_pem()));
  RequestBenchmark benchmark(std::move(cluster), std::move(runtime), vessel_count);
  try {
    benchmark.import_accounts();
    benchmark.import_vessels();
    benchmark.time_listing_after_import();
    benchmark.create_subspaces();
    benchmark.wait_for_checkpoints();
    benchmark.time_logins();
    benchmark.time_reads();
    benchmark.time_chat_history();
  } catch (const RequestError& error) {
    return absl::UnknownError(error.what());
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace subspace

int main(int argument_count, char** arguments) {
  std::string directory;
  uint64_t vessel_count = 20'000;
  CLI::App program("Times imports, logins and reads", "subspace-requests");
  program.add_option("--cluster", directory, "Directory of a running, empty cluster with TLS")
      ->required();
  program.add_option("--vessel-count", vessel_count, "Vessels to import")
      ->check(CLI::Range(20'000, 2'000'000));
  CLI11_PARSE(program, argument_count, arguments);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const subspace::Status status = subspace::run_benchmark(directory, vessel_count);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
