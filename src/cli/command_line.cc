#include "cli/command_line.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "node/release_version.h"

namespace subspace {
namespace {

constexpr int kUsageExitCode = 2;

// CLI11 alone would read "010" as octal and wrap "-1" around.
CLI::Validator make_range_validator(IntegerRange range) {
  const auto normalize = [range](std::string& text) {
    uint64_t value = 0;
    if (!absl::SimpleAtoi(text, &value) || value < range.minimum || value > range.maximum) {
      return fmt::format("{} is not an integer from {} to {}", text, range.minimum, range.maximum);
    }
    text = std::to_string(value);
    return std::string();
  };
  return CLI::Validator(normalize, "");
}

}  // namespace

struct CommandLine::Program {
  Program(const std::string& name, const std::string& description) : root(description, name) {}

  CLI::App root;
  std::function<Status()> selected_action;
};

CommandLine::CommandLine(const std::string& name, const std::string& description)
    : program_(std::make_shared<Program>(name, description)), command_(&program_->root) {
  command_->require_subcommand(1);
  command_->set_version_flag("--version", name + " " + get_release_version());
}

CommandLine CommandLine::add_group(const std::string& name, const std::string& description) {
  return {program_, *command_->add_subcommand(name, description)->require_subcommand(1)};
}

CommandLine CommandLine::add_command(const std::string& name, const std::string& description) {
  return {program_, *command_->add_subcommand(name, description)};
}

void CommandLine::set_callback(std::function<Status()> callback) {
  command_->callback([&program = *program_, callback = std::move(callback)] {
    program.selected_action = callback;
  });
}

void CommandLine::add_flag(const std::string& name, bool& value, const std::string& description) {
  command_->add_flag(name, value, description);
}

void CommandLine::add_option(const std::string& name, std::string& value,
                             const std::string& description, Presence presence) {
  command_->add_option(name, value, description)
      ->required(presence == Presence::kRequired)
      ->capture_default_str();
}

void CommandLine::add_option(const std::string& name, std::vector<std::string>& values,
                             const std::string& description, Presence presence) {
  command_->add_option(name, values, description)
      ->required(presence == Presence::kRequired)
      ->allow_extra_args(!name.starts_with('-'));
}

void CommandLine::add_option(const std::string& name, uint64_t& value, IntegerRange range,
                             const std::string& description, Presence presence) {
  command_->add_option(name, value, description)
      ->required(presence == Presence::kRequired)
      ->transform(make_range_validator(range))
      ->default_str(value == 0 || value > range.maximum ? "" : std::to_string(value));
}

void CommandLine::add_option(const std::string& name, std::vector<uint64_t>& values,
                             IntegerRange range, const std::string& description,
                             Presence presence) {
  command_->add_option(name, values, description)
      ->required(presence == Presence::kRequired)
      ->transform(make_range_validator(range));
}

void CommandLine::set_environment_variable(const std::string& option_name,
                                           const std::string& variable) {
  command_->get_option(option_name)->envname(variable);
}

int CommandLine::run(int argument_count, char** arguments) {
  try {
    program_->root.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return program_->root.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  const Status status = program_->selected_action();
  if (status.ok()) return EXIT_SUCCESS;
  fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return EXIT_FAILURE;
}

}  // namespace subspace
