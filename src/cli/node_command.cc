#include <array>

#include "cli/commands.h"
#include "config/toml_reader.h"
#include "server/node_process.h"

namespace subspace {
namespace {

struct StringFlag {
  const char* name;
  // The override, with {} for the quoted value.
  const char* assignment;
  const char* description;
};

constexpr auto kStringFlags = std::to_array<StringFlag>({
    {"--data-directory", "data_directory={}", "Where the node keeps its replicas"},
    {"--token-key-file", "tokens.key_files=[{}]", "The key that verifies players' tokens"},
    {"--operator-key-file", "tokens.operator_key_files=[{}]", "The key that verifies other tokens"},
    {"--machine", "machine={}", "The label of the failure domain; by default the host name"},
    {"--client-listen", "client.listen={}", "host:port for players; by default 127.0.0.1:7400"},
    {"--peer-listen", "peer.listen={}", "host:port for other nodes; by default 127.0.0.1:7401"},
    {"--admin-listen", "admin.listen={}", "host:port of the HTTP API; by default 127.0.0.1:7402"},
    {"--websocket-listen", "client.websocket_listen={}", "host:port for WebSocket players"},
});

struct NodeArguments {
  std::string config_file;
  uint64_t node_id = 0;
  std::array<std::string, kStringFlags.size()> flag_values;
  std::vector<std::string> overrides;
  bool is_gateway_only = false;
  bool exits_on_stdin_close = false;
};

Status run_node(const NodeArguments& arguments) {
  NodeConfigSource source{arguments.config_file, arguments.overrides, list_override_variables()};
  if (arguments.node_id != 0) {
    source.overrides.push_back(fmt::format("node_id={}", arguments.node_id));
  }
  if (arguments.is_gateway_only) source.overrides.emplace_back("gateway_only=true");
  for (size_t index = 0; index < kStringFlags.size(); ++index) {
    if (arguments.flag_values[index].empty()) continue;
    source.overrides.push_back(fmt::format(fmt::runtime(kStringFlags[index].assignment),
                                           quote_toml_string(arguments.flag_values[index])));
  }
  return run_node_process(source, arguments.exits_on_stdin_close);
}

}  // namespace

void add_node_command(CommandLine& program) {
  CommandLine command = program.add_command("node", "Run one node");
  NodeArguments& arguments = command.set_action(run_node);
  command.add_option("--config", arguments.config_file,
                     "A TOML file, which SUBSPACE__TABLE__KEY variables and then flags override");
  command.add_option("--id", arguments.node_id, {1, UINT32_MAX},
                     "Unique within the cluster; a gateway-only node without one joins by itself");
  for (size_t index = 0; index < kStringFlags.size(); ++index) {
    command.add_option(kStringFlags[index].name, arguments.flag_values[index],
                       kStringFlags[index].description);
  }
  command.add_flag("--gateway-only", arguments.is_gateway_only, "Hold no replicas");
  command.add_option("--set", arguments.overrides, "Any configuration key, as dotted.key=value");
  command.add_flag("--exit-on-stdin-close", arguments.exits_on_stdin_close,
                   "End when the parent process closes standard input");
}

}  // namespace subspace
