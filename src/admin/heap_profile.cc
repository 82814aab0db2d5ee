#include "admin/heap_profile.h"

#include <cmath>
#include <sstream>

#include <absl/strings/str_replace.h>

namespace subspace {
namespace {

std::string find_stack_owner(std::istream& addresses,
                             absl::FunctionRef<std::string(uintptr_t)> find_owner) {
  for (uintptr_t address = 0; addresses >> std::hex >> address;) {
    if (std::string owner = find_owner(address); !owner.empty()) return owner;
  }
  return "other";
}

}  // namespace

std::string get_symbol_owner(std::string_view symbol) {
  constexpr std::string_view kNamespace = "subspace::";
  if (symbol.starts_with("rocksdb::")) return "RocksDB";
  if (!symbol.starts_with(kNamespace)) return "";
  const std::string name = absl::StrReplaceAll(std::string(symbol.substr(kNamespace.size())),
                                               {{"(anonymous namespace)::", ""}});
  return name.substr(0, name.find_first_of(":<(["));
}

BytesByOwner sum_heap_profile(std::string_view profile,
                              absl::FunctionRef<std::string(uintptr_t)> find_owner) {
  constexpr std::string_view kHeader = "heap_v2/";
  BytesByOwner totals;
  double sample_interval_bytes = 0;
  std::string owner;
  std::istringstream lines{std::string(profile)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string tag;
    fields >> tag;
    if (tag.starts_with(kHeader)) sample_interval_bytes = std::stod(tag.substr(kHeader.size()));
    if (tag == "@") owner = find_stack_owner(fields, find_owner);
    // "t*: <count>: <bytes>" is the sum over all threads for the preceding stack.
    double count = 0;
    double bytes = 0;
    char separator = 0;
    if (tag == "t*:" && !owner.empty() && fields >> count >> separator >> bytes && count > 0) {
      const double sampling_probability = -std::expm1(-bytes / count / sample_interval_bytes);
      totals[owner] += std::llround(bytes / sampling_probability);
    }
  }
  return totals;
}

}  // namespace subspace
