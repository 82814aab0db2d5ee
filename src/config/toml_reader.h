#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/time.h"

namespace google::protobuf {
class Message;
}

namespace subspace {

// A strict reader of one table of a TOML document; copies share the document. A read leaves `value`
// unchanged if the key is absent. The first error is kept for finish(), which also reports any key
// that was never read. Errors have the form "<file>:<line>: <dotted key> <cause>".
//
//   SUBSPACE_ASSIGN_OR_RETURN(TomlReader root, TomlReader::parse_file(path));
//   root.get_table("client").read_integer("max_connections", config.max_connections, 1, 1000000);
//   SUBSPACE_RETURN_IF_ERROR(root.finish());
class TomlReader {
 public:
  static StatusOr<TomlReader> parse_text(std::string_view text, const std::string& file_name);
  static StatusOr<TomlReader> parse_file(const std::filesystem::path& path);
  // Applies each of `overrides` to the file, or to an empty document if `path` is empty. Before
  // them come those of `variables`, which have the form "SUBSPACE__TABLE__KEY=value".
  static StatusOr<TomlReader> parse_with_overrides(const std::filesystem::path& path,
                                                   const std::vector<std::string>& overrides,
                                                   const std::vector<std::string>& variables = {});

  // Applies a command line's "dotted.key=value" before any read. A value that is not valid TOML is
  // taken as a string.
  Status apply_override(std::string_view assignment);

  bool has_key(std::string_view key) const;
  std::vector<std::string> list_keys() const;
  // An absent key gives an empty table, or no tables.
  TomlReader get_table(std::string_view key);
  std::vector<TomlReader> get_tables(std::string_view key);

  void read_boolean(std::string_view key, bool& value);
  void read_string(std::string_view key, std::string& value);
  void read_strings(std::string_view key, std::vector<std::string>& values);
  // A relative path starts at the file's directory, or for an override at the working directory.
  void read_path(std::string_view key, std::filesystem::path& value);
  void read_paths(std::string_view key, std::vector<std::filesystem::path>& values);
  // Accepts integers too.
  void read_number(std::string_view key, double& value, double minimum, double maximum);
  void read_integers(std::string_view key, std::vector<int>& values, int minimum, int maximum);
  // A number of `unit`s, up to ten years.
  void read_duration(std::string_view key, Duration& value, Duration unit, Duration minimum = {});

  template <std::integral Integer>
  void read_integer(std::string_view key, Integer& value, int64_t minimum = 0,
                    int64_t maximum = kMaxValue<Integer>) {
    if (const auto number = find_integer(key, minimum, maximum)) {
      value = static_cast<Integer>(*number);
    }
  }

  // Reads each singular integer, boolean or string field of `message` from the key of its name.
  void read_message(google::protobuf::Message& message);

  void require_key(std::string_view key);
  // `cause` continues a sentence that starts with the key, such as "must be even".
  void add_error(std::string_view key, std::string_view cause);
  // Covers the whole document.
  Status finish() const;

 private:
  struct Document;
  struct Table;

  template <typename Integer>
  static constexpr int64_t kMaxValue =
      std::min<uint64_t>(std::numeric_limits<Integer>::max(), std::numeric_limits<int64_t>::max());

  explicit TomlReader(Table table);
  Status apply_assignment(std::string_view assignment, std::string_view source);
  std::optional<int64_t> find_integer(std::string_view key, int64_t minimum, int64_t maximum);

  std::shared_ptr<Table> table_;
};

// The process's environment variables that parse_with_overrides() accepts, in sorted order.
std::vector<std::string> list_override_variables();

// `text` as a TOML string literal.
std::string quote_toml_string(std::string_view text);

}  // namespace subspace
