#pragma once

#include <string>

#include "common/time.h"

namespace subspace {

// Progress on standard error: one rewritten line on a terminal, and otherwise a line every few
// seconds.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void show_text(const std::string& text);

 private:
  const bool is_terminal_;
  const MonotonicTime start_time_;
  MonotonicTime next_output_time_;
};

}  // namespace subspace
