#include "config/toml_reader.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <google/protobuf/message.h>
#include <toml++/toml.h>

#include "config/text_file.h"

namespace subspace {
namespace {

constexpr std::string_view kOverrideSource = "command line";
constexpr std::string_view kVariableSource = "environment variable ";
// Kubernetes defines variables such as SUBSPACE_PORT for a service of that name.
constexpr std::string_view kVariablePrefix = "SUBSPACE__";
constexpr Duration kMaxDuration = 3650 * kDay;

bool is_override(const toml::node& node) {
  const auto& source = node.source().path;
  return source != nullptr && (*source == kOverrideSource || source->starts_with(kVariableSource));
}

StatusOr<toml::table> parse_table(std::string_view text, std::string_view source) {
  try {
    return toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", source, error.source().begin.line, error.description()));
  }
}

void merge_tables(toml::table& target, toml::table& source) {
  for (auto&& [key, node] : source) {
    toml::table* existing = target.get_as<toml::table>(key);
    if (existing != nullptr && node.is_table()) {
      merge_tables(*existing, *node.as_table());
    } else {
      node.visit([&](auto& value) { target.insert_or_assign(key, std::move(value)); });
    }
  }
}

}  // namespace

struct TomlReader::Document {
  Status make_error(const toml::node* node, std::string_view text) const {
    std::string location = file_name;
    if (node != nullptr && is_override(*node)) {
      location = *node->source().path;
    } else if (node != nullptr) {
      location += fmt::format(":{}", node->source().begin.line);
    }
    return absl::InvalidArgumentError(fmt::format("{}: {}", location, text));
  }

  Status check_keys_read(const toml::node& parent, const std::string& prefix) const {
    if (const toml::array* array = parent.as_array()) {
      for (const toml::node& node : *array) SUBSPACE_RETURN_IF_ERROR(check_keys_read(node, prefix));
    }
    if (!opened_tables.contains(&parent)) return absl::OkStatus();
    for (const auto& [key, node] : *parent.as_table()) {
      const std::string name = prefix + std::string(key.str());
      if (!read_nodes.contains(&node)) {
        return make_error(&node, "unknown key " + quote_toml_string(name));
      }
      SUBSPACE_RETURN_IF_ERROR(check_keys_read(node, name + "."));
    }
    return absl::OkStatus();
  }

  std::string file_name;
  toml::table root;
  toml::table empty_table;
  std::set<const toml::node*> read_nodes;
  std::set<const toml::node*> opened_tables;
  Status first_error;
};

struct TomlReader::Table {
  toml::node* read_node(std::string_view key) const {
    toml::node* node = values.get(key);
    document->read_nodes.insert(node);
    return node;
  }

  void add_error(std::string_view key, std::string_view cause) const {
    // An absent key is reported at its table's line.
    const bool has_line = !prefix.empty() && &values != &document->empty_table;
    const toml::node* node = values.contains(key) || !has_line ? values.get(key) : &values;
    document->first_error.Update(
        document->make_error(node, fmt::format("{}{} {}", prefix, key, cause)));
  }

  template <typename Value>
  std::optional<Value> read_value(std::string_view key, std::string_view type_name) const {
    const toml::node* node = read_node(key);
    if (node == nullptr) return std::nullopt;
    if (!node->is<Value>()) add_error(key, fmt::format("must be {}", type_name));
    return node->value_exact<Value>();
  }

  // Null if the key is absent or has another type.
  toml::array* read_array(std::string_view key, toml::node_type type,
                          std::string_view type_name) const {
    toml::node* node = read_node(key);
    if (node == nullptr) return nullptr;
    toml::array* array = node->as_array();
    if (array != nullptr && (array->empty() || array->is_homogeneous(type))) return array;
    add_error(key, fmt::format("must be an array of {}", type_name));
    return nullptr;
  }

  std::filesystem::path resolve_path(std::string_view key, const std::string& path) const {
    if (path.empty()) add_error(key, "must not be an empty path");
    if (is_override(*values.get(key))) return path;
    return std::filesystem::path(document->file_name).parent_path() / path;
  }

  std::shared_ptr<Document> document;
  toml::table& values;
  std::string prefix;
};

TomlReader::TomlReader(Table table) : table_(std::make_shared<Table>(std::move(table))) {
  table_->document->opened_tables.insert(&table_->values);
}

StatusOr<TomlReader> TomlReader::parse_text(std::string_view text, const std::string& file_name) {
  const auto document = std::make_shared<Document>();
  document->file_name = file_name;
  SUBSPACE_ASSIGN_OR_RETURN(document->root, parse_table(text, file_name));
  return TomlReader(Table{document, document->root, ""});
}

StatusOr<TomlReader> TomlReader::parse_file(const std::filesystem::path& path) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse_text(text, path.string());
}

StatusOr<TomlReader> TomlReader::parse_with_overrides(const std::filesystem::path& path,
                                                      const std::vector<std::string>& overrides,
                                                      const std::vector<std::string>& variables) {
  SUBSPACE_ASSIGN_OR_RETURN(TomlReader root, path.empty()
                                                 ? parse_text("", std::string(kOverrideSource))
                                                 : parse_file(path));
  for (const std::string& variable : variables) {
    const std::string name = variable.substr(0, variable.find('='));
    const std::string key = absl::StrReplaceAll(
        absl::AsciiStrToLower(name.substr(kVariablePrefix.size())), {{"__", "."}});
    SUBSPACE_RETURN_IF_ERROR(root.apply_assignment(key + variable.substr(name.size()),
                                                   std::string(kVariableSource) + name));
  }
  for (const std::string& assignment : overrides) {
    SUBSPACE_RETURN_IF_ERROR(root.apply_override(assignment));
  }
  return root;
}

Status TomlReader::apply_override(std::string_view assignment) {
  return apply_assignment(assignment, kOverrideSource);
}

Status TomlReader::apply_assignment(std::string_view assignment, std::string_view source) {
  const size_t value_start = assignment.find('=') + 1;
  StatusOr<toml::table> parsed = parse_table(assignment, source);
  if (!parsed.ok()) {
    parsed = parse_table(std::string(assignment.substr(0, value_start)) +
                             quote_toml_string(assignment.substr(value_start)),
                         source);
  }
  if (!parsed.ok() || parsed->empty()) {
    return absl::InvalidArgumentError(fmt::format("{}: {} does not have the form key=value", source,
                                                  quote_toml_string(assignment)));
  }
  merge_tables(table_->values, *parsed);
  return absl::OkStatus();
}

bool TomlReader::has_key(std::string_view key) const { return table_->values.contains(key); }

std::vector<std::string> TomlReader::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : table_->values) keys.emplace_back(key.str());
  return keys;
}

TomlReader TomlReader::get_table(std::string_view key) {
  toml::node* node = table_->read_node(key);
  const bool is_table = node != nullptr && node->is_table();
  if (node != nullptr && !is_table) add_error(key, "must be a table");
  return TomlReader(Table{table_->document,
                          is_table ? *node->as_table() : table_->document->empty_table,
                          fmt::format("{}{}.", table_->prefix, key)});
}

std::vector<TomlReader> TomlReader::get_tables(std::string_view key) {
  toml::array* array = table_->read_array(key, toml::node_type::table, "tables");
  if (array == nullptr) return {};
  const std::string prefix = fmt::format("{}{}.", table_->prefix, key);
  std::vector<TomlReader> tables;
  for (toml::node& node : *array) {
    tables.push_back(TomlReader(Table{table_->document, *node.as_table(), prefix}));
  }
  return tables;
}

void TomlReader::read_boolean(std::string_view key, bool& value) {
  value = table_->read_value<bool>(key, "true or false").value_or(value);
}

void TomlReader::read_string(std::string_view key, std::string& value) {
  value = table_->read_value<std::string>(key, "a string").value_or(value);
}

void TomlReader::read_strings(std::string_view key, std::vector<std::string>& values) {
  const toml::array* array = table_->read_array(key, toml::node_type::string, "strings");
  if (array == nullptr) return;
  values.clear();
  for (const toml::node& node : *array) values.push_back(node.as_string()->get());
}

void TomlReader::read_path(std::string_view key, std::filesystem::path& value) {
  const auto text = table_->read_value<std::string>(key, "a string");
  if (text) value = table_->resolve_path(key, *text);
}

void TomlReader::read_paths(std::string_view key, std::vector<std::filesystem::path>& values) {
  std::vector<std::string> texts;
  read_strings(key, texts);
  if (has_key(key)) values.clear();
  for (const std::string& text : texts) values.push_back(table_->resolve_path(key, text));
}

void TomlReader::read_number(std::string_view key, double& value, double minimum, double maximum) {
  const toml::node* node = table_->read_node(key);
  if (node == nullptr) return;
  const std::optional<double> number = node->value<double>();
  if (!number) return add_error(key, "must be a number");
  if (!(*number >= minimum && *number <= maximum)) {
    return add_error(key, fmt::format("{} is outside {} to {}", *number, minimum, maximum));
  }
  value = *number;
}

void TomlReader::read_integers(std::string_view key, std::vector<int>& values, int minimum,
                               int maximum) {
  const toml::array* array = table_->read_array(key, toml::node_type::integer, "integers");
  if (array == nullptr) return;
  values.clear();
  for (const toml::node& node : *array) {
    const int64_t number = node.as_integer()->get();
    if (number < minimum || number > maximum) {
      return add_error(key, fmt::format("{} is outside {} to {}", number, minimum, maximum));
    }
    values.push_back(static_cast<int>(number));
  }
}

void TomlReader::read_duration(std::string_view key, Duration& value, Duration unit,
                               Duration minimum) {
  const auto real_unit = unit * 1.0;
  double count = -1;
  read_number(key, count, minimum / real_unit, kMaxDuration / real_unit);
  if (count >= 0) value = std::chrono::round<Duration>(count * real_unit);
}

std::optional<int64_t> TomlReader::find_integer(std::string_view key, int64_t minimum,
                                                int64_t maximum) {
  const auto number = table_->read_value<int64_t>(key, "an integer");
  if (!number || (*number >= minimum && *number <= maximum)) return number;
  add_error(key, fmt::format("{} is outside {} to {}", *number, minimum, maximum));
  return std::nullopt;
}

void TomlReader::read_message(google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (const std::string& key : list_keys()) {
    const Field* field = message.GetDescriptor()->FindFieldByName(key);
    if (field == nullptr || field->is_repeated()) continue;
    const auto read_as = [&]<typename Integer>(Integer value) {
      read_integer(key, value, std::numeric_limits<Integer>::min());
      return value;
    };
    switch (field->cpp_type()) {
      case Field::CPPTYPE_INT32:
        reflection.SetInt32(&message, field, read_as(int32_t{}));
        break;
      case Field::CPPTYPE_INT64:
        reflection.SetInt64(&message, field, read_as(int64_t{}));
        break;
      case Field::CPPTYPE_UINT32:
        reflection.SetUInt32(&message, field, read_as(uint32_t{}));
        break;
      case Field::CPPTYPE_UINT64:
        reflection.SetUInt64(&message, field, read_as(uint64_t{}));
        break;
      case Field::CPPTYPE_BOOL:
        reflection.SetBool(&message, field,
                           table_->read_value<bool>(key, "true or false").value_or(false));
        break;
      case Field::CPPTYPE_STRING:
        reflection.SetString(&message, field,
                             table_->read_value<std::string>(key, "a string").value_or(""));
        break;
      default:
        break;
    }
  }
}

void TomlReader::require_key(std::string_view key) {
  if (!has_key(key)) add_error(key, "is required");
}

void TomlReader::add_error(std::string_view key, std::string_view cause) {
  table_->add_error(key, cause);
}

// An unknown key comes first, because a misspelling also makes a required key absent.
Status TomlReader::finish() const {
  const Document& document = *table_->document;
  SUBSPACE_RETURN_IF_ERROR(document.check_keys_read(document.root, ""));
  return document.first_error;
}

std::vector<std::string> list_override_variables() {
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::string_view(*entry).starts_with(kVariablePrefix)) variables.emplace_back(*entry);
  }
  std::ranges::sort(variables);
  return variables;
}

std::string quote_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

}  // namespace subspace
