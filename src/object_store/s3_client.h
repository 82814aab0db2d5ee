#pragma once

#include <memory>
#include <string>

#include "net/epoll_loop.h"
#include "object_store/object_store.h"
#include "object_store/s3_config.h"

namespace subspace {

class TransferThread;

// A bucket of a service with the S3 API. It connects only to the configured URL: it follows no
// redirect, uses no proxy, and discovers no credentials. It retries nothing.
class S3Client final : public ObjectStore {
 public:
  // `config` is a result of load_s3_files(). It outlives the client, and may be replaced at any
  // time, on the loop.
  S3Client(EpollLoop& loop, const S3Config& config);
  ~S3Client() override;

  std::string get_location() const override { return config_.url; }
  void put_object(std::string name, SharedBytes content, Callback<void(Status)> on_done) override;
  void read_range(ObjectRange range, Callback<void(StatusOr<std::string>)> on_done) override;
  void delete_object(std::string name, Callback<void(Status)> on_done) override;
  void list_objects(std::string prefix, std::string start_after,
                    Callback<void(StatusOr<ObjectListing>)> on_done) override;

 private:
  struct Request;

  void list_page(std::string query, const std::string& continuation_token, size_t page_count,
                 Callback<void(StatusOr<ObjectListing>)> on_done);
  void send_request(const Request& request, Callback<void(StatusOr<std::string>)> on_done);

  const S3Config& config_;
  std::unique_ptr<TransferThread> thread_;
};

}  // namespace subspace
