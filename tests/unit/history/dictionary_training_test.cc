#include "history/definitions/dictionary_training.h"

#include <cstdlib>
#include <fstream>
#include <set>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "history/definitions/definition_codec.h"
#include "support/temporary_directory.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

double measure_compression_ratio(const std::vector<std::string>& files,
                                 std::string_view dictionary) {
  DefinitionCompressor compressor(dictionary);
  size_t original_bytes = 0;
  size_t compressed_bytes = 0;
  for (const std::string& file : files) {
    original_bytes += file.size();
    compressed_bytes += compressor.compress_definition(file).value().size();
  }
  return static_cast<double>(original_bytes) / static_cast<double>(compressed_bytes);
}

TEST(DictionaryTrainingTest, RejectsADictionaryForUnrelatedDefinitions) {
  VersionGenerator random(1);
  for (const size_t size : {1, 500}) {
    std::vector<std::string> samples(400);
    for (std::string& sample : samples) sample = random.generate_bytes(size);
    EXPECT_EQ(train_dictionary(samples).value(), "");
  }
}

TEST(DictionaryTrainingTest, ShrinksRealCraftFilesThatItHasNotSeen) {
  const std::string archive = "../shared/data/craft-files.tar.zst";
  if (!std::filesystem::exists(archive)) GTEST_SKIP() << archive << " is absent";
  const TemporaryDirectory directory;
  const std::string command =
      fmt::format("tar -xf {} -C '{}'", archive, directory.get_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  const std::filesystem::directory_iterator entries(directory.get_path() / "craft-files");
  std::array<std::vector<std::string>, 2> halves;
  size_t file_count = 0;
  for (const auto& path : std::set<std::filesystem::path>(begin(entries), end(entries))) {
    std::ifstream file(path);
    halves[file_count++ % 2].emplace_back(std::istreambuf_iterator<char>(file),
                                          std::istreambuf_iterator<char>());
  }
  const double plain_ratio = measure_compression_ratio(halves[1], "");
  const double ratio = measure_compression_ratio(halves[1], train_dictionary(halves[0]).value());
  fmt::print("{} files: {:.2f}x alone, {:.2f}x with a dictionary\n", halves[1].size(), plain_ratio,
             ratio);
  EXPECT_GT(ratio, 1.8 * plain_ratio);
}

}  // namespace
}  // namespace subspace
