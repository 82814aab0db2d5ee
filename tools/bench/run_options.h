#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/run_part.h"

namespace subspace::bench {

// The command line of `subspace-bench run`.
struct RunOptions {
  std::string scenario_file;
  double scale = 1;
  uint64_t seed = 1;
  std::optional<uint32_t> duration_s;
  std::optional<uint32_t> vessel_count;
  std::string catalog_file;
  std::string record_directory;
  std::string report_file;
  bool skips_check = false;
  bool is_dry_run = false;
  // Off, because OpenSSL's handshakes make the bots the bottleneck of a mass reconnection. Turn it
  // on for nodes whose tls_groups lack X25519. See journal/decisions/bot-handshakes.md.
  bool verifies_tls = false;
  // More than 1 saves CPU in the bots and, on loopback, in the nodes. Real players share no socket,
  // so by default only the bots of crowded workers do. See journal/decisions/bot-sockets.md.
  std::optional<uint32_t> bots_per_udp_socket;

  std::optional<uint32_t> node_count;
  std::optional<uint32_t> data_node_count;
  std::string data_directory;
  bool is_aged = false;
  std::string server_program;
  std::vector<std::string> node_config;
  std::vector<int> server_cpus;
  bool shares_cpus = false;

  std::vector<std::string> addresses;
  std::string ca_file;
  std::string token_key_file;
  std::string operator_key_file;
  bool uses_plain_tcp = false;
  uint64_t first_player_id = 1;
  std::optional<RunPart> part;
  std::vector<std::string> local_addresses;
  std::vector<std::string> read_back_addresses;
  std::vector<int> data_node_pids;
  std::vector<int> gateway_node_pids;
  // Seconds since the Unix epoch.
  std::optional<double> start_unix_time_s;

  std::optional<uint32_t> worker_count;
  std::vector<int> bot_cpus;
};

}  // namespace subspace::bench
