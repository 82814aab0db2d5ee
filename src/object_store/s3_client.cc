#include "object_store/s3_client.h"

#include <array>

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <pugixml.hpp>

#include "object_store/transfer_thread.h"

namespace subspace {
namespace {

// A request may take kBaseTimeoutMs, plus the time for its bytes at kMinBytesPerMs.
constexpr size_t kBaseTimeoutMs = 4000;
constexpr size_t kMinBytesPerMs = 100;
constexpr size_t kMaxErrorBodyBytes = size_t{64} << 10;
constexpr size_t kMaxErrorTextBytes = 300;
// A page has at most 1,000 names.
constexpr size_t kMaxListingBytes = size_t{2} << 20;
constexpr size_t kMaxEmptyPageCount = 1000;

std::string compute_sha256_hex(std::string_view content) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string escape_query_value(const std::string& value) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, value.c_str(), 0), curl_free);
  return escaped.get();
}

Status make_response_error(const std::string& request_line, const HttpTransfer& transfer) {
  pugi::xml_document document;
  document.load_buffer(transfer.response_body.data(), transfer.response_body.size());
  const pugi::xml_node error = document.child("Error");
  const std::string cause =
      fmt::format("{} {}", error.child_value("Code"), error.child_value("Message"));
  const std::string message =
      fmt::format("{} failed with HTTP status {}: {}", request_line, transfer.status_code,
                  absl::CHexEscape(cause.substr(0, kMaxErrorTextBytes)));
  if (transfer.status_code != 401 && transfer.status_code != 403) {
    return absl::UnavailableError(message);
  }
  return absl::PermissionDeniedError(
      message +
      " (check object_store.access_key_id, secret_key_file and region, the key's permissions, and "
      "this machine's wall clock)");
}

struct ListingPage {
  ObjectListing listing;
  std::string continuation_token;
};

StatusOr<ListingPage> parse_listing(const StatusOr<std::string>& body) {
  SUBSPACE_RETURN_IF_ERROR(body.status());
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(body->data(), body->size());
  const pugi::xml_node result = document.child("ListBucketResult");
  if (!is_well_formed || !result) {
    return absl::UnavailableError("the response is no listing; object_store.url must be a bucket");
  }
  ListingPage page{{.is_truncated = result.child("IsTruncated").text().as_bool()},
                   result.child_value("NextContinuationToken")};
  for (const pugi::xml_node object : result.children("Contents")) {
    page.listing.names.emplace_back(object.child_value("Key"));
  }
  return page;
}

auto discard_body(Callback<void(Status)> on_done) {
  return [on_done = std::move(on_done)](const StatusOr<std::string>& body) mutable {
    on_done(body.status());
  };
}

}  // namespace

struct S3Client::Request {
  const char* method = "GET";
  // Relative to the bucket. libcurl signs a query as given, so its parameters must be sorted.
  std::string target;
  SharedBytes body;
  std::string range;
  size_t response_bytes = 0;
};

S3Client::S3Client(EpollLoop& loop, const S3Config& config)
    : config_(config), thread_(std::make_unique<TransferThread>(loop)) {}

S3Client::~S3Client() = default;

void S3Client::put_object(std::string name, SharedBytes content, Callback<void(Status)> on_done) {
  send_request({.method = "PUT", .target = std::move(name), .body = std::move(content)},
               discard_body(std::move(on_done)));
}

void S3Client::read_range(ObjectRange range, Callback<void(StatusOr<std::string>)> on_done) {
  const Request request{.target = range.name,
                        .range = fmt::format("{}-{}", range.offset, range.offset + range.size - 1),
                        .response_bytes = range.size};
  send_request(request, [range = std::move(range),
                         on_done = std::move(on_done)](StatusOr<std::string> body) mutable {
    if (body.ok() && body->size() != range.size) {
      body =
          absl::UnavailableError(fmt::format("object {} returned {} bytes at offset {}, not {}",
                                             range.name, body->size(), range.offset, range.size));
    }
    on_done(std::move(body));
  });
}

void S3Client::delete_object(std::string name, Callback<void(Status)> on_done) {
  send_request({.method = "DELETE", .target = std::move(name)}, discard_body(std::move(on_done)));
}

void S3Client::list_objects(std::string prefix, std::string start_after,
                            Callback<void(StatusOr<ObjectListing>)> on_done) {
  std::string query = "list-type=2&prefix=" + escape_query_value(prefix);
  if (!start_after.empty()) query += "&start-after=" + escape_query_value(start_after);
  list_page(std::move(query), /*continuation_token=*/"", /*page_count=*/1, std::move(on_done));
}

// A service may stop its scan before the first name, for example in a run of deleted objects.
void S3Client::list_page(std::string query, const std::string& continuation_token,
                         size_t page_count, Callback<void(StatusOr<ObjectListing>)> on_done) {
  Request request{.target = "?" + query, .response_bytes = kMaxListingBytes};
  if (!continuation_token.empty()) {
    request.target.insert(1, "continuation-token=" + escape_query_value(continuation_token) + '&');
  }
  send_request(request, [this, query = std::move(query), page_count,
                         on_done = std::move(on_done)](const StatusOr<std::string>& body) mutable {
    StatusOr<ListingPage> page = parse_listing(body);
    if (!page.ok()) return on_done(page.status());
    if (!page->listing.is_truncated || !page->listing.names.empty()) {
      return on_done(std::move(page->listing));
    }
    if (page->continuation_token.empty() || page_count == kMaxEmptyPageCount) {
      return on_done(absl::UnavailableError(fmt::format(
          "page {} of a listing is empty and truncated; that requires a NextContinuationToken, and "
          "at most {} such pages",
          page_count, kMaxEmptyPageCount)));
    }
    list_page(std::move(query), page->continuation_token, page_count + 1, std::move(on_done));
  });
}

void S3Client::send_request(const Request& request, Callback<void(StatusOr<std::string>)> on_done) {
  auto transfer = std::make_unique<HttpTransfer>(request.response_bytes + kMaxErrorBodyBytes);
  const std::string url = config_.url + '/' + request.target;
  const size_t byte_count = request.response_bytes + (request.body ? request.body->size() : 0);
  transfer->set_option(CURLOPT_URL, url.c_str());
  transfer->set_option(CURLOPT_CUSTOMREQUEST, request.method);
  transfer->set_option(CURLOPT_PROXY, "");
  // On one HTTP/2 connection, an upload would delay every read.
  transfer->set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  transfer->set_option(CURLOPT_TIMEOUT_MS,
                       static_cast<long>(kBaseTimeoutMs + byte_count / kMinBytesPerMs));
  transfer->set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
  transfer->set_option(CURLOPT_USERNAME, config_.access_key_id.c_str());
  transfer->set_option(CURLOPT_PASSWORD, config_.secret_key.c_str());
  if (!config_.ca_file.empty()) {
    // libcurl caches a file by its name for a day, and so would ignore a reload.
    curl_blob blob{const_cast<char*>(config_.ca_pem.data()), config_.ca_pem.size(), CURL_BLOB_COPY};
    transfer->set_option(CURLOPT_CAINFO_BLOB, &blob);
  }
  // With a CA directory, libcurl would parse the system's CA file again for each connection, and
  // would trust the system's certificates beside `ca_file`.
  transfer->set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  if (!request.range.empty()) transfer->set_option(CURLOPT_RANGE, request.range.c_str());
  if (request.body) {
    transfer->set_option(CURLOPT_POSTFIELDS, request.body->data());
    transfer->set_option(CURLOPT_POSTFIELDSIZE_LARGE,
                         static_cast<curl_off_t>(request.body->size()));
    transfer->add_header("Content-Type: application/octet-stream");
  }
  // The service rejects a body that does not match this hash.
  transfer->prepare = [body = request.body](HttpTransfer& prepared) {
    prepared.add_header("x-amz-content-sha256: " +
                        compute_sha256_hex(body ? std::string_view(*body) : ""));
  };
  transfer->on_done = [request_line = fmt::format("{} {}", request.method, url),
                       on_done = std::move(on_done)](HttpTransfer& finished) mutable {
    if (!finished.transport_error.empty()) {
      return on_done(absl::UnavailableError(
          fmt::format("{} failed: {}", request_line, finished.transport_error)));
    }
    if (finished.status_code / 100 == 2) return on_done(std::move(finished.response_body));
    on_done(make_response_error(request_line, finished));
  };
  thread_->start_transfer(std::move(transfer));
}

}  // namespace subspace
