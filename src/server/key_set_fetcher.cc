#include "server/key_set_fetcher.h"

#include "config/text_file.h"
#include "object_store/transfer_thread.h"

namespace subspace {
namespace {

// A key that the provider has withdrawn stays valid for at most this long.
constexpr Duration kFetchInterval = 5min;
// Bounds the requests that clients with invalid tokens can cause.
constexpr Duration kMinFetchInterval = 5s;
constexpr Duration kCheckInterval = 100ms;
constexpr long kFetchTimeoutMs = 15'000;
constexpr size_t kMaxKeySetBytes = size_t{1} << 20;

}  // namespace

KeySetFetcher::KeySetFetcher(EpollLoop& loop, const NodeConfig& config, ProviderKeys& keys)
    : loop_(loop),
      url_(config.jwks_url),
      ca_file_(config.jwks_ca_file),
      cache_file_(config.data_directory / kKeySetCacheFile),
      keys_(keys),
      cached_text_(read_text_file(cache_file_).value_or("")),
      finish_time_(loop.get_time() - kMinFetchInterval),
      timer_(loop, [this] { fetch_if_due(); }),
      thread_(std::make_unique<TransferThread>(loop)) {
  if (cached_text_.starts_with(url_ + '\n')) {
    keys_.set_keys(
        parse_key_set(cached_text_.substr(url_.size())).value_or(std::vector<ProviderKey>()));
  }
  timer_.start(0ms);
}

KeySetFetcher::~KeySetFetcher() = default;

void KeySetFetcher::fetch_if_due() {
  const Duration age = loop_.get_time() - finish_time_;
  if (age < kMinFetchInterval) return timer_.start(kMinFetchInterval - age);
  keys_.set_current(false);
  if (!keys_.take_fetch_request() && !has_failed_ && age < kFetchInterval)
    return timer_.start(kCheckInterval);

  auto transfer = std::make_unique<HttpTransfer>(kMaxKeySetBytes);
  transfer->set_option(CURLOPT_URL, url_.c_str());
  transfer->set_option(CURLOPT_PROXY, "");
  transfer->set_option(CURLOPT_TIMEOUT_MS, kFetchTimeoutMs);
  transfer->set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  if (!ca_file_.empty()) transfer->set_option(CURLOPT_CAINFO, ca_file_.c_str());
  transfer->prepare = [](HttpTransfer& prepared) {
    prepared.add_header("Accept: application/json");
  };
  transfer->on_done = [this](HttpTransfer& finished) {
    const Status status = apply_response(finished);
    if (!status.ok())
      log_warning("cannot read tokens.jwks_url {}: {}", url_, std::string(status.message()));
    has_failed_ = !status.ok();
    keys_.take_fetch_request();
    keys_.set_current(status.ok());
    finish_time_ = loop_.get_time();
    timer_.start(kMinFetchInterval);
  };
  thread_->start_transfer(std::move(transfer));
}

Status KeySetFetcher::apply_response(const HttpTransfer& transfer) {
  if (!transfer.transport_error.empty()) return absl::UnavailableError(transfer.transport_error);
  if (transfer.status_code != 200)
    return absl::UnavailableError(fmt::format("HTTP status {}", transfer.status_code));
  SUBSPACE_ASSIGN_OR_RETURN(std::vector<ProviderKey> keys, parse_key_set(transfer.response_body));
  const std::string text = url_ + '\n' + transfer.response_body;
  if (std::exchange(cached_text_, text) == text) return absl::OkStatus();
  log_info("tokens.jwks_url has {} keys", keys.size());
  keys_.set_keys(std::move(keys));
  const auto write_file = [file = cache_file_, text] {
    if (const Status status = write_text_file(file, text); !status.ok())
      log_error("{}", std::string(status.message()));
  };
  loop_.run_in_background(BackgroundQueue::kMaintenance, write_file, [] {});
  return absl::OkStatus();
}

}  // namespace subspace
