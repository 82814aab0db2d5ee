#pragma once

#include <cstdint>

#include "common/log.h"

namespace subspace {

// kJson has one object per line, with the keys "time", "level" and "message".
enum class LogFormat { kText, kJson };

// From now on a thread of its own writes the log, so no caller waits for the reader of standard
// error. While that reader stalls, the oldest queued lines are dropped, and a later line says how
// many. Call it once, while no other thread logs.
void start_log_writer(LogLevel level, LogFormat format);
// Waits until the queue is empty, but at most a second.
void flush_log_writer();
uint64_t count_dropped_log_lines();

}  // namespace subspace
