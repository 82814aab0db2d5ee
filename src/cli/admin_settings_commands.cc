#include <google/protobuf/text_format.h>

#include "cli/admin_session.h"
#include "cli/text_table.h"

namespace subspace {
namespace {

std::string format_setting(const v1::Settings& settings,
                           const google::protobuf::FieldDescriptor* field) {
  if (field->number() == v1::Settings::kBodiesTomlFieldNumber) {
    return settings.bodies_toml().empty() ? "built in"
                                          : format_byte_count(std::ssize(settings.bodies_toml()));
  }
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  const auto format_element = [&](int index) {
    std::string text;
    printer.PrintFieldValueToString(settings, field, index, &text);
    return text;
  };
  if (!field->is_repeated()) return format_element(-1);
  std::string elements;
  for (int index = 0; index < v1::Settings::GetReflection()->FieldSize(settings, field); ++index) {
    elements += fmt::format("{{ {}}} ", format_element(index));
  }
  return elements;
}

std::string format_settings(const v1::OperatorResult& result) {
  TextTable table({"setting", "value"});
  for (int index = 0; index < v1::Settings::descriptor()->field_count(); ++index) {
    const auto* field = v1::Settings::descriptor()->field(index);
    table.add_row(field->name(), format_setting(result.settings(), field));
  }
  return table.format();
}

v1::OperatorRequest make_read_request() {
  v1::OperatorRequest request;
  request.mutable_change_settings();
  return request;
}

Status show_settings(const AdminSession& session) {
  return session.run_request(make_read_request(), format_settings);
}

Status set_settings(const AdminSession& session) {
  v1::OperatorRequest request;
  SUBSPACE_ASSIGN_OR_RETURN(*request.mutable_change_settings(), session.settings.parse_change());
  if (const v1::ChangeSettings& change = request.change_settings();
      change.settings().ByteSizeLong() == 0 && change.reset_names().empty()) {
    return absl::InvalidArgumentError("pass at least one key=value, or a --file that has one");
  }
  return session.run_request(request);
}

Status reset_settings(const AdminSession& session) {
  v1::OperatorRequest request;
  for (const std::string& name : session.settings.overrides)
    request.mutable_change_settings()->add_reset_names(name);
  return session.run_request(request);
}

}  // namespace

void add_settings_commands(CommandLine& admin) {
  CommandLine settings = admin.add_group("settings", "Show and change the universe's settings");
  add_admin_command(settings, "show", "List every setting", show_settings);
  AdminCommand set =
      add_admin_command(settings, "set", "Change settings on the running cluster", set_settings);
  set.add_option("assignments", set.arguments.settings.overrides, "Each as key=value");
  set.add_option("--file", set.arguments.settings.file, "A TOML file with the settings to change");
  AdminCommand reset =
      add_admin_command(settings, "reset", "Return settings to their defaults", reset_settings);
  reset.add_option("keys", reset.arguments.settings.overrides, "", Presence::kRequired);
}

}  // namespace subspace
