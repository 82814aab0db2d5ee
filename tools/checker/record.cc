#include "checker/record.h"

#include <algorithm>

#include <fmt/format.h>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

namespace subspace::checker {
namespace {

StatusOr<Stream> map_stream(const std::filesystem::path& path) {
  namespace interprocess = boost::interprocess;
  try {
    const interprocess::file_mapping file(path.c_str(), interprocess::read_only);
    auto region = std::make_shared<interprocess::mapped_region>(file, interprocess::read_only);
    const std::string_view bytes(static_cast<const char*>(region->get_address()),
                                 region->get_size());
    return Stream{path.string(), bytes, std::move(region)};
  } catch (const interprocess::interprocess_exception& error) {
    return absl::DataLossError(fmt::format("cannot map {}: {}", path.string(), error.what()));
  }
}

}  // namespace

StatusOr<Record> open_record(const std::filesystem::path& directory) {
  Record record;
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
    if (file.path().extension() != kStreamExtension) continue;
    SUBSPACE_ASSIGN_OR_RETURN(record.emplace_back(), map_stream(file.path()));
  }
  if (record.empty()) {
    return absl::NotFoundError(
        fmt::format("cannot read the record in {}: {}", directory.string(),
                    error ? error.message() : fmt::format("no *{} file", kStreamExtension)));
  }
  std::ranges::sort(record, {}, &Stream::name);
  return record;
}

StatusOr<Record> open_records(const std::vector<std::string>& directories) {
  Record record;
  for (const std::string& directory : directories) {
    SUBSPACE_ASSIGN_OR_RETURN(const Record part, open_record(directory));
    record.insert(record.end(), part.begin(), part.end());
  }
  return record;
}

}  // namespace subspace::checker
