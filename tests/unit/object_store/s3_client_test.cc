// Runs against a real MinIO server on loopback, over HTTPS.

#include "object_store/s3_client.h"

#include <csignal>
#include <optional>
#include <utility>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "deployment/child_process.h"
#include "http/http_transport.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

class S3ClientTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path& path = directory.get_path();
    server = ChildProcess::spawn({"/usr/bin/python3", "tools/object_store/local_store.py", "--tls",
                                  "--directory", path},
                                 "/dev/stderr")
                 .value();
    while (!std::filesystem::exists(path / "store.toml")) ASSERT_FALSE(server->wait_for_exit(50ms));
    TomlReader table = TomlReader::parse_file(path / "store.toml")->get_table("object_store");
    config = load_s3_files(read_s3_config(table)).value();
    client.emplace(loop, config);
  }

  void TearDown() override { stop_server(); }

  void stop_server() const {
    if (!server->wait_for_exit(0s)) server->send_signal(SIGTERM);
    EXPECT_TRUE(server->wait_for_exit(60s));
  }

  // A loaded machine may exceed the client's timeout.
  template <typename Result>
  Result await_result(const auto& start_request) {
    for (int attempt = 1;; ++attempt) {
      std::optional<Result> result;
      start_request([&](Result value) { result = std::move(value); });
      while (!result) loop.run_once(1s);
      if (attempt == 10 || !testing::Value(get_status(*result), FailsWith("timed out")))
        return *result;
    }
  }
  static Status get_status(const Status& status) { return status; }
  static Status get_status(const auto& result) { return result.status(); }

  Status put_object(const std::string& name, const std::string& content) {
    const auto shared_content = std::make_shared<const std::string>(content);
    return await_result<Status>([&](auto done) { client->put_object(name, shared_content, done); });
  }
  StatusOr<std::string> read_range(const ObjectRange& range) {
    return await_result<StatusOr<std::string>>([&](auto done) { client->read_range(range, done); });
  }
  Status delete_object(const std::string& name) {
    return await_result<Status>([&](auto done) { client->delete_object(name, done); });
  }
  StatusOr<ObjectListing> list_objects(const std::string& prefix, const std::string& start_after) {
    return await_result<StatusOr<ObjectListing>>(
        [&](auto done) { client->list_objects(prefix, start_after, done); });
  }

  TemporaryDirectory directory;
  std::unique_ptr<ChildProcess> server;
  S3Config config;
  EpollLoop loop;
  std::optional<S3Client> client;
};

TEST_F(S3ClientTest, PutsReadsListsAndDeletesObjects) {
  std::string content(size_t{6} << 20, '\0');
  for (size_t index = 0; index < content.size(); ++index)
    content[index] = static_cast<char>(index % 251);
  SUBSPACE_ASSERT_OK(put_object("a/b-1", content));
  SUBSPACE_ASSERT_OK(put_object("a/b-2", ""));
  SUBSPACE_ASSERT_OK(put_object("c/d", "other"));

  EXPECT_TRUE(read_range({"a/b-1", 0, content.size()}).value() == content);
  EXPECT_EQ(read_range({"a/b-1", 5000, 300}).value(), content.substr(5000, 300));
  EXPECT_THAT(read_range({"c/d", 3, 10}).status(), FailsWith("returned 2 bytes"));
  EXPECT_THAT(list_objects("a/", "").value().names, testing::ElementsAre("a/b-1", "a/b-2"));
  EXPECT_THAT(list_objects("a/", "a/b-1").value().names, testing::ElementsAre("a/b-2"));
  EXPECT_THAT(list_objects("e/", "").value().names, testing::IsEmpty());

  SUBSPACE_ASSERT_OK(delete_object("a/b-1"));
  SUBSPACE_ASSERT_OK(delete_object("a/b-1"));
  const Status missing = read_range({"a/b-1", 0, 1}).status();
  EXPECT_TRUE(absl::IsUnavailable(missing));
  EXPECT_THAT(missing, FailsWith("NoSuchKey"));
}

TEST_F(S3ClientTest, ExplainsEachMisconfiguration) {
  const std::string secret_key = std::exchange(config.secret_key, "a-wrong-secret");
  const Status denial = put_object("a", "b");
  EXPECT_TRUE(absl::IsPermissionDenied(denial));
  EXPECT_THAT(denial,
              testing::AllOf(FailsWith("SignatureDoesNotMatch"), FailsWith("secret_key_file"),
                             testing::Not(FailsWith(config.secret_key))));
  config.secret_key = secret_key;
  SUBSPACE_EXPECT_OK(put_object("a", "b"));

  const std::filesystem::path ca_file = std::exchange(config.ca_file, "");
  EXPECT_THAT(put_object("a", "b"), FailsWith("self-signed certificate"));
  config.ca_file = ca_file;

  config.url += "-absent";
  EXPECT_THAT(list_objects("a/", "").status(), FailsWith("NoSuchBucket"));
}

// The pages are served in order, and the last one repeatedly.
StatusOr<ObjectListing> list_scripted_pages(const std::vector<std::string>& pages) {
  size_t index = 0;
  const auto serve_page = [&](const HttpRequest& /*request*/, const HttpResponder& respond) {
    const std::string& page = pages[std::min(index++, pages.size() - 1)];
    respond({kHttpOk, "<ListBucketResult>" + page + "</ListBucketResult>"});
  };
  const auto server = HttpServer::start("127.0.0.1:0", nullptr, serve_page).value();
  const S3Config config{.url = fmt::format("http://127.0.0.1:{}/bucket", server->get_port())};
  EpollLoop loop;
  S3Client client(loop, config);
  std::optional<StatusOr<ObjectListing>> result;
  client.list_objects("a/", "", [&](StatusOr<ObjectListing> listing) { result = listing; });
  while (!result) loop.run_once(1s);
  return *result;
}

TEST(S3ListingTest, ContinuesAfterEmptyTruncatedPages) {
  const std::string truncation = "<IsTruncated>true</IsTruncated>";
  const std::string empty_page = truncation + "<NextContinuationToken>x</NextContinuationToken>";
  const auto listing =
      list_scripted_pages({empty_page, empty_page, "<Contents><Key>a/b</Key></Contents>"});
  SUBSPACE_ASSERT_OK(listing.status());
  EXPECT_THAT(listing->names, testing::ElementsAre("a/b"));
  EXPECT_THAT(list_scripted_pages({truncation}).status(),
              FailsWith("page 1 of a listing is empty"));
  EXPECT_THAT(list_scripted_pages({empty_page}).status(),
              FailsWith("page 1000 of a listing is empty"));
}

}  // namespace
}  // namespace subspace
