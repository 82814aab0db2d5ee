#include "checker/block_sink.h"

#include <fcntl.h>

#include <cerrno>
#include <condition_variable>
#include <cstdio>
#include <deque>
#include <mutex>
#include <thread>

#include <fmt/format.h>

#include "checker/block_codec.h"
#include "checker/stream_format.h"

namespace subspace::checker {
namespace {

// About two minutes of 5,000 players.
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

constexpr size_t kWritebackIntervalBytes = size_t{1} << 20;

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

std::string make_stream_header() {
  std::string header(kStreamMagic);
  append_varint(header, kStreamFormatVersion);
  return header;
}

bool write_bytes(const File& file, std::string_view bytes) {
  return std::fwrite(bytes.data(), 1, bytes.size(), file.get()) == bytes.size() &&
         std::fflush(file.get()) == 0;
}

class MemorySink final : public BlockSink {
 public:
  void add_block(std::string entries) override { compressor_.append_block(bytes_, entries); }
  std::string_view get_bytes() const override { return bytes_; }

 private:
  BlockCompressor compressor_;
  std::string bytes_ = make_stream_header();
};

class FileSink final : public BlockSink {
 public:
  FileSink(std::string path, File file) : path_(std::move(path)), file_(std::move(file)) {}

  void add_block(std::string entries) override {
    {
      const std::scoped_lock lock(mutex_);
      if (queued_bytes_ > kMaxQueuedBytes) {
        status_.Update(absl::ResourceExhaustedError(
            fmt::format("cannot write {}: {} queued bytes exceed the limit of {}", path_,
                        queued_bytes_, kMaxQueuedBytes)));
      }
      if (!status_.ok()) return;
      queued_bytes_ += entries.size();
      queue_.push_back(std::move(entries));
    }
    condition_.notify_all();
  }

  Status flush() override {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return queue_.empty(); });
    return status_;
  }

 private:
  void write_blocks(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, stop_token, [this] { return !queue_.empty(); })) {
      const std::string& entries = queue_.front();
      lock.unlock();
      const Status status = write_block(entries);
      lock.lock();
      status_.Update(status);
      queued_bytes_ -= entries.size();
      queue_.pop_front();
      condition_.notify_all();
    }
  }

  Status write_block(std::string_view entries) {
    std::string bytes;
    compressor_.append_block(bytes, entries);
    if (!write_bytes(file_, bytes)) return absl::ErrnoToStatus(errno, "cannot write " + path_);
    dirty_bytes_ += bytes.size();
    if (dirty_bytes_ >= kWritebackIntervalBytes) {
      // The kernel would write 30 s of pages at once, and delay the syncs of nodes on the same
      // disk.
      ::sync_file_range(::fileno(file_.get()), 0, 0, SYNC_FILE_RANGE_WRITE);
      dirty_bytes_ = 0;
    }
    return absl::OkStatus();
  }

  const std::string path_;
  File file_;
  BlockCompressor compressor_;
  size_t dirty_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  // A block stays queued until it has been written.
  std::deque<std::string> queue_;
  size_t queued_bytes_ = 0;
  Status status_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { write_blocks(stop_token); }};
};

}  // namespace

std::unique_ptr<BlockSink> make_memory_sink() { return std::make_unique<MemorySink>(); }

StatusOr<std::unique_ptr<BlockSink>> open_file_sink(const std::filesystem::path& path) {
  File file(std::fopen(path.c_str(), "wbe"), std::fclose);
  if (file == nullptr || !write_bytes(file, make_stream_header())) {
    return absl::ErrnoToStatus(errno, "cannot create " + path.string());
  }
  return std::make_unique<FileSink>(path.string(), std::move(file));
}

}  // namespace subspace::checker
