#include "cli/progress_line.h"

#include <unistd.h>

namespace subspace {
namespace {

constexpr char kEraseLine[] = "\r\x1b[K";

}  // namespace

ProgressLine::ProgressLine()
    : is_terminal_(::isatty(STDERR_FILENO) != 0), start_time_(std::chrono::steady_clock::now()) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) std::fputs(kEraseLine, stderr);
}

void ProgressLine::show_text(const std::string& text) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (now < next_output_time_) return;
  next_output_time_ = now + (is_terminal_ ? 100ms : 2000ms);
  fmt::print(stderr, "{}[{} s] {}{}", is_terminal_ ? kEraseLine : "", (now - start_time_) / 1s,
             text, is_terminal_ ? "" : "\n");
}

}  // namespace subspace
