#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include <curl/curl.h>

#include "common/check.h"
#include "net/epoll_loop.h"

namespace subspace {

// One HTTP request and its outcome.
class HttpTransfer {
 public:
  explicit HttpTransfer(size_t max_response_bytes);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;
  ~HttpTransfer();

  void set_option(CURLoption option, auto value) {
    SUBSPACE_CHECK(curl_easy_setopt(handle_, option, value) == CURLE_OK);
  }
  void add_header(const std::string& header);

  // Runs on the transfer thread before the request is sent.
  Callback<void(HttpTransfer&)> prepare;
  // Runs on the event loop.
  Callback<void(HttpTransfer&)> on_done;

  // Empty if a whole response has arrived.
  std::string transport_error;
  long status_code = 0;
  std::string response_body;

 private:
  friend class TransferThread;

  static size_t append_response(char* data, size_t item_size, size_t item_count, void* transfer);

  const size_t max_response_bytes_;
  CURL* const handle_ = curl_easy_init();
  curl_slist* headers_ = nullptr;
  char error_text_[CURL_ERROR_SIZE] = {};
};

// Runs concurrent transfers on a thread of its own, so that hashing, TLS and name resolution never
// delay the event loop or a disk read. Connections are reused.
class TransferThread {
 public:
  explicit TransferThread(EpollLoop& loop);
  // Abandons the transfers in flight.
  ~TransferThread();

  void start_transfer(std::unique_ptr<HttpTransfer> transfer);

 private:
  void run_transfers(const std::stop_token& stop_token);
  std::vector<std::unique_ptr<HttpTransfer>> take_new_transfers();
  void finish_transfer(CURL* handle, CURLcode result);

  EpollLoop& loop_;
  CURLM* multi_handle_ = nullptr;
  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpTransfer>> new_transfers_;
  // Belongs to the thread.
  std::map<CURL*, std::unique_ptr<HttpTransfer>> running_transfers_;
  std::jthread thread_;
};

}  // namespace subspace
