#include "object_store/transfer_thread.h"

#include <utility>

namespace subspace {
namespace {

// libcurl returns earlier whenever a transfer needs attention.
constexpr int kMaxPollMs = 60'000;
constexpr long kMaxIdleConnectionCount = 64;

}  // namespace

HttpTransfer::HttpTransfer(size_t max_response_bytes) : max_response_bytes_(max_response_bytes) {
  set_option(CURLOPT_ERRORBUFFER, error_text_);
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_WRITEFUNCTION, append_response);
  set_option(CURLOPT_WRITEDATA, this);
}

HttpTransfer::~HttpTransfer() {
  curl_easy_cleanup(handle_);
  curl_slist_free_all(headers_);
}

void HttpTransfer::add_header(const std::string& header) {
  headers_ = curl_slist_append(headers_, header.c_str());
  set_option(CURLOPT_HTTPHEADER, headers_);
}

size_t HttpTransfer::append_response(char* data, size_t item_size, size_t item_count,
                                     void* transfer) {
  HttpTransfer& self = *static_cast<HttpTransfer*>(transfer);
  const size_t size = item_size * item_count;
  if (self.response_body.size() + size > self.max_response_bytes_) return 0;
  self.response_body.append(data, size);
  return size;
}

TransferThread::TransferThread(EpollLoop& loop) : loop_(loop) {
  SUBSPACE_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  multi_handle_ = curl_multi_init();
  curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
  thread_ = std::jthread([this](const std::stop_token& token) { run_transfers(token); });
}

TransferThread::~TransferThread() {
  thread_.request_stop();
  curl_multi_wakeup(multi_handle_);
  thread_.join();
  for (const auto& [handle, transfer] : running_transfers_) {
    curl_multi_remove_handle(multi_handle_, handle);
  }
  curl_multi_cleanup(multi_handle_);
}

void TransferThread::start_transfer(std::unique_ptr<HttpTransfer> transfer) {
  const std::lock_guard lock(mutex_);
  new_transfers_.push_back(std::move(transfer));
  if (new_transfers_.size() == 1) curl_multi_wakeup(multi_handle_);
}

std::vector<std::unique_ptr<HttpTransfer>> TransferThread::take_new_transfers() {
  const std::lock_guard lock(mutex_);
  return std::exchange(new_transfers_, {});
}

void TransferThread::run_transfers(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    for (std::unique_ptr<HttpTransfer>& transfer : take_new_transfers()) {
      CURL* const handle = transfer->handle_;
      transfer->prepare(*transfer);
      SUBSPACE_CHECK(curl_multi_add_handle(multi_handle_, handle) == CURLM_OK);
      running_transfers_[handle] = std::move(transfer);
    }
    int remaining_count = 0;
    curl_multi_perform(multi_handle_, &remaining_count);
    while (const CURLMsg* message = curl_multi_info_read(multi_handle_, &remaining_count)) {
      finish_transfer(message->easy_handle, message->data.result);
    }
    curl_multi_poll(multi_handle_, nullptr, 0, kMaxPollMs, nullptr);
  }
}

void TransferThread::finish_transfer(CURL* handle, CURLcode result) {
  std::unique_ptr<HttpTransfer> transfer = std::move(running_transfers_.extract(handle).mapped());
  curl_multi_remove_handle(multi_handle_, handle);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer->status_code);
  if (result != CURLE_OK) {
    const bool has_detail = transfer->error_text_[0] != '\0';
    transfer->transport_error = has_detail ? transfer->error_text_ : curl_easy_strerror(result);
  }
  loop_.submit([transfer = std::move(transfer)] { transfer->on_done(*transfer); });
}

}  // namespace subspace
