#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "common/status.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace subspace {

enum class Presence { kOptional, kRequired };

struct IntegerRange {
  uint64_t minimum = 0;
  uint64_t maximum = std::numeric_limits<uint64_t>::max();
};

// The program or one of its subcommands. It confines CLI11, which is slow to compile, to one file.
// An option whose name has no leading dashes is positional.
class CommandLine {
 public:
  CommandLine(const std::string& name, const std::string& description);

  // A subcommand that only holds further subcommands.
  CommandLine add_group(const std::string& name, const std::string& description);
  CommandLine add_command(const std::string& name, const std::string& description);

  // Makes `action` this command's behavior. The result lives as long as the program, and is what
  // the command's options should write to.
  template <typename Arguments>
  Arguments& set_action(Status (*action)(const Arguments&)) {
    const auto arguments = std::make_shared<Arguments>();
    set_callback([action, arguments] { return action(*arguments); });
    return *arguments;
  }

  void add_flag(const std::string& name, bool& value, const std::string& description);
  void add_option(const std::string& name, std::string& value, const std::string& description,
                  Presence presence = Presence::kOptional);
  void add_option(const std::string& name, std::vector<std::string>& values,
                  const std::string& description, Presence presence = Presence::kOptional);
  void add_option(const std::string& name, uint64_t& value, IntegerRange range,
                  const std::string& description, Presence presence = Presence::kOptional);
  void add_option(const std::string& name, std::vector<uint64_t>& values, IntegerRange range,
                  const std::string& description, Presence presence = Presence::kOptional);
  void set_environment_variable(const std::string& option_name, const std::string& variable);

  // Runs the selected command, prints any error, and returns the exit code.
  int run(int argument_count, char** arguments);

 private:
  struct Program;

  CommandLine(std::shared_ptr<Program> program, CLI::App& command)
      : program_(std::move(program)), command_(&command) {}

  void set_callback(std::function<Status()> callback);

  std::shared_ptr<Program> program_;
  CLI::App* command_;
};

}  // namespace subspace
