#include "fuzz_target.h"

#include <cstdint>
#include <filesystem>
#include <fstream>

// NOLINTBEGIN(readability-identifier-naming, readability-non-const-parameter): libFuzzer's API.

// Writes the seed inputs to the corpus directory, if the last argument names one.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::filesystem::path corpus = (*arguments)[*argument_count - 1];
  if (corpus.native().starts_with('-') || std::filesystem::is_regular_file(corpus)) return 0;
  std::filesystem::create_directories(corpus);
  for (int index = 0; const std::string& input : subspace::make_seed_inputs()) {
    std::ofstream(corpus / ("seed-" + std::to_string(index++)), std::ios::binary) << input;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  subspace::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

// NOLINTEND(readability-identifier-naming, readability-non-const-parameter)
