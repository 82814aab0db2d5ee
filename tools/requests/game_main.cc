// Times filtered listings and searches for approaches, and a service account's fleet, on an empty
// cluster.

#include <algorithm>
#include <chrono>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "client/blocking_client.h"
#include "deployment/cluster_directory.h"
#include "requests/search_universe.h"
#include "requests/timing.h"

namespace subspace {
namespace {

constexpr size_t kImportBatchSize = 5000;
constexpr size_t kSampleCount = 30;
constexpr double kMaxAltitudeM = 1'200e3;
constexpr Milliseconds kUpdateInterval = 200ms;

struct Arguments {
  std::string directory;
  size_t vessel_count = 0;
  size_t checked_search_count = 1;
  size_t fleet_size = 0;
  size_t flight_duration_s = 20;
};

class GameBenchmark {
 public:
  GameBenchmark(ClusterDirectory cluster, ClientRuntime runtime)
      : cluster_(std::move(cluster)),
        runtime_(std::move(runtime)),
        operator_(runtime_, make_options(Identity::make_operator())),
        service_(runtime_, make_options(create_service())) {}

  void import_vessels(size_t count) {
    while (vessels_.size() < count) {
      const size_t first = vessels_.size();
      v1::CreateVessels request;
      while (vessels_.size() < std::min(count, first + kImportBatchSize)) {
        const SearchedVessel& vessel =
            vessels_.emplace_back(draw_searched_vessel(random_, UniverseTime(), kMaxAltitudeM));
        v1::NewVessel& message = *request.add_vessels()->mutable_vessel();
        message.set_kind(vessel.kind);
        *message.mutable_state() = make_vessel_state(vessel.motion);
      }
      const v1::OperatorResult result = operator_.call_operator(std::move(request)).value();
      for (int index = 0; index < result.vessel_ids_size(); ++index)
        vessels_[first + index].id = VesselId(result.vessel_ids(index));
    }
    // For the checkpoints and the merges of the index.
    operator_.run_for(20s);
  }

  void time_listing(const std::string& filter) {
    auto listing = parse_message<v1::ListVessels>("body_id: 4 " + filter);
    const std::vector<VesselId> expected = list_by_brute_force(vessels_, listing);
    std::vector<double> times_ms;
    for (auto next = expected.begin(); times_ms.size() < kSampleCount;) {
      v1::VesselPage page;
      times_ms.push_back(measure_ms([&] { page = service_.list_vessels(listing).value(); }));
      for (const v1::VesselRecord& record : page.vessels())
        SUBSPACE_CHECK(next != expected.end() && (next++)->value == record.version().vessel_id());
      listing.set_after_vessel_id(page.next_after_vessel_id());
      if (listing.after_vessel_id() == 0)
        SUBSPACE_CHECK(std::exchange(next, expected.begin()) == expected.end());
    }
    print_quantiles(fmt::format("a page of {} with {}", expected.size(), filter),
                    std::move(times_ms));
  }

  void time_search(std::chrono::hours duration, uint32_t max_distance_m, size_t checked_count) {
    v1::FindApproaches search;
    search.set_duration_ms(Milliseconds(duration).count());
    search.set_max_distance_m(max_distance_m);
    search.set_limit(10);
    std::vector<double> times_ms;
    std::vector<std::pair<v1::FindApproaches, v1::ApproachList>> samples;
    while (times_ms.size() < kSampleCount) {
      search.set_vessel_id(vessels_[random_() % vessels_.size()].id.value);
      v1::ApproachList list;
      times_ms.push_back(measure_ms([&] { list = service_.find_approaches(search).value(); }));
      if (samples.size() < checked_count && !list.approaches().empty())
        samples.emplace_back(search, list);
    }
    print_quantiles(fmt::format("approaches in {} h within {} m", duration.count(), max_distance_m),
                    std::move(times_ms));
    checked_searches_.insert(checked_searches_.end(), samples.begin(), samples.end());
  }

  // It takes longer than a login lasts, so it comes last.
  Status check_searches() const {
    for (const auto& [search, list] : checked_searches_) {
      const std::string difference = compare_with_brute_force(
          vessels_, search, UniverseTime(list.approaches(0).vessel().time()), list);
      if (!difference.empty()) return absl::UnknownError(difference);
    }
    fmt::print("{} searches equal brute force\n", checked_searches_.size());
    return absl::OkStatus();
  }

  // Each vessel is updated five times a second. A time counts from when its update was due.
  void fly_fleet(size_t fleet_size, std::chrono::seconds duration) {
    service_.log_in().value();
    Client& client = service_.get_client();
    std::vector<SearchedVessel> fleet(fleet_size);
    const auto await_replies = [&](size_t max_count) {
      while (client.get_unanswered_count() > max_count) service_.run_for(1ms);
    };
    const double launch_ms = measure_ms([&] {
      for (SearchedVessel& vessel : fleet) {
        vessel = draw_searched_vessel(random_, client.get_stamp(), kMaxAltitudeM);
        v1::Launch launch;
        launch.set_stamp(vessel.motion.epoch.value);
        *launch.mutable_vessel()->mutable_state() = make_vessel_state(vessel.motion);
        client.send(launch, [&vessel](const v1::Reply& reply) {
          SUBSPACE_CHECK(reply.has_write());
          vessel.id = VesselId(reply.write().vessel_id());
        });
        await_replies(500);
      }
      await_replies(0);
    });
    fmt::print("launched {} vessels in {:.0f} ms\n", fleet_size, launch_ms);

    const auto start_time = std::chrono::steady_clock::now();
    std::vector<double> times_ms;
    size_t refusal_count = 0;
    for (size_t index = 0; index < fleet_size * (duration / kUpdateInterval); ++index) {
      const auto due_time = start_time + Duration(kUpdateInterval) * index / fleet_size;
      while (std::chrono::steady_clock::now() < due_time) service_.run_for(1ms);
      const SearchedVessel& vessel = fleet[index % fleet_size];
      const UniverseTime stamp = client.get_stamp();
      v1::Update update;
      update.set_vessel_id(vessel.id.value);
      update.set_stamp(stamp.value);
      *update.mutable_state() =
          make_vessel_state(kEarth, propagate(SolarSystem::get_built_in(), vessel.motion, stamp));
      update.mutable_state()->set_payload(std::string(128, 'p'));
      client.send(std::move(update), [&, due_time](const v1::Reply& reply) {
        refusal_count += reply.has_error() ? 1 : 0;
        times_ms.push_back((std::chrono::steady_clock::now() - due_time) / 1.0ms);
      });
      await_replies(fleet_size);
    }
    await_replies(0);
    fmt::print("{} updates in {:.1f} s, {} refused\n", times_ms.size(),
               (std::chrono::steady_clock::now() - start_time) / 1.0s, refusal_count);
    print_quantiles("update of the fleet", std::move(times_ms));
    time_search_in_past(fleet.front().id, client.get_time() - Milliseconds(duration) / 2);
  }

 private:
  // Each vessel of the fleet has moved again since `time`, so the search reads its version.
  void time_search_in_past(VesselId vessel, UniverseTime time) {
    auto request = parse_message<v1::FindApproachesAtTime>(
        "search { duration_ms: 10800000 max_distance_m: 10000 }");
    request.mutable_search()->set_vessel_id(vessel.value);
    request.set_time(time.value);
    std::vector<double> times_ms(10);
    for (double& time_ms : times_ms)
      time_ms = measure_ms([&] { operator_.call_operator(request).value(); });
    print_quantiles("approaches in 3 h, in the fleet's past", std::move(times_ms));
  }

  ClientOptions make_options(const Identity& identity) const {
    return {.addresses = cluster_.list_client_addresses(),
            .token = cluster_.sign_token(identity),
            .silence_timeout = 10s};
  }

  Identity create_service() {
    for (const char* request : {"create_accounts { accounts { player_id: 1 time: 31536000000 } }",
                                "change_account { player_id: 1 is_service: true }"}) {
      operator_.call_operator(parse_message<v1::OperatorRequest>(request)).value();
    }
    return {.player = PlayerId(1)};
  }

  ClusterDirectory cluster_;
  ClientRuntime runtime_;
  BlockingClient operator_;
  BlockingClient service_;
  std::mt19937_64 random_{1};
  std::vector<SearchedVessel> vessels_;
  std::vector<std::pair<v1::FindApproaches, v1::ApproachList>> checked_searches_;
};

Status run_benchmark(const Arguments& arguments) try {
  SUBSPACE_ASSIGN_OR_RETURN(ClusterDirectory cluster, ClusterDirectory::open(arguments.directory));
  SUBSPACE_ASSIGN_OR_RETURN(ClientRuntime runtime,
                            make_tls_runtime(cluster.get_ca_certificate_pem()));
  GameBenchmark benchmark(std::move(cluster), std::move(runtime));
  if (arguments.vessel_count > 0) {
    benchmark.import_vessels(arguments.vessel_count);
    for (const char* filter :
         {"kinds: VESSEL_KIND_STATION", "kinds: VESSEL_KIND_SHIP",
          "inclination_deg { min: 98 max: 98.1 }",
          "periapsis_altitude_m { min: 400e3 } apoapsis_altitude_m { max: 420e3 }"}) {
      benchmark.time_listing(filter);
    }
    benchmark.time_search(1h, 10'000, arguments.checked_search_count);
    benchmark.time_search(3h, 10'000, arguments.checked_search_count);
    benchmark.time_search(12h, 100'000, arguments.checked_search_count);
  }
  if (arguments.fleet_size > 0)
    benchmark.fly_fleet(arguments.fleet_size, std::chrono::seconds(arguments.flight_duration_s));
  return benchmark.check_searches();
} catch (const RequestError& error) {
  return absl::UnknownError(error.what());
}

}  // namespace
}  // namespace subspace

int main(int argument_count, char** argument_values) {
  subspace::Arguments arguments;
  CLI::App program("Times searches, and the fleet of a service account", "subspace-game-requests");
  program
      .add_option("--cluster", arguments.directory,
                  "Directory of a running, empty cluster with TLS")
      ->required();
  program.add_option("--vessel-count", arguments.vessel_count, "Vessels to import and search")
      ->check(CLI::Range(0, 10'000'000));
  program.add_option("--checked-searches", arguments.checked_search_count,
                     "Searches of each size to compare with brute force");
  program.add_option("--fleet-size", arguments.fleet_size, "Vessels that the service flies")
      ->check(CLI::Range(0, 20'000));
  program.add_option("--flight-duration-s", arguments.flight_duration_s, "For how long")
      ->check(CLI::Range(1, 600));
  CLI11_PARSE(program, argument_count, argument_values);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const subspace::Status status = subspace::run_benchmark(arguments);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
