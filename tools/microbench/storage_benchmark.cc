#include <filesystem>

#include <benchmark/benchmark.h>

#include "common/check.h"
#include "storage/posix_file_system.h"
#include "storage/segment_writer.h"

namespace subspace {
namespace {

// One synced record of 8 KiB per iteration, in the temporary directory.
void append_records(benchmark::State& state, uint64_t prewrite_bytes, size_t max_spare_segments) {
  std::string directory = std::filesystem::temp_directory_path() / "subspace-log-XXXXXX";
  SUBSPACE_CHECK(mkdtemp(directory.data()));
  const auto files = open_posix_file_system(directory).value();
  SegmentWriter writer(*files,
                       {.segment_bytes = 4 << 20,
                        .prewrite_bytes = prewrite_bytes,
                        .max_spare_segments = max_spare_segments},
                       1);
  SUBSPACE_CHECK(writer.resume_log({}).ok());
  const auto append_record = [&writer, payload = std::string(8 << 10, 'x')] {
    SUBSPACE_CHECK(writer.append_record(payload).ok());
    writer.begin_release(writer.get_current_segment());
    SUBSPACE_CHECK(writer.release_next_file().ok());
  };
  // The third segment is the first that can reuse a file.
  while (max_spare_segments > 0 && writer.get_current_segment().value < 3) append_record();
  for ([[maybe_unused]] const auto iteration : state) append_record();
  std::filesystem::remove_all(directory);
}

BENCHMARK_CAPTURE(append_records, growing, 0, 0)->Iterations(1000)->UseRealTime();
BENCHMARK_CAPTURE(append_records, prewritten, 256 << 10, 0)->Iterations(1000)->UseRealTime();
BENCHMARK_CAPTURE(append_records, recycled, 256 << 10, 1)->Iterations(1000)->UseRealTime();

}  // namespace
}  // namespace subspace
