#include "process_fixture.h"

#include <sys/resource.h>

namespace subspace {
namespace {

// Of private writable mappings, so thread stacks and the allocator's reserves count in full.
#ifndef __has_feature
#define __has_feature(feature) 0
#endif
#if defined(__SANITIZE_ADDRESS__) || __has_feature(address_sanitizer) || \
    __has_feature(thread_sanitizer)
constexpr rlim_t kMemoryCapBytes = RLIM_INFINITY;
#else
constexpr rlim_t kMemoryCapBytes = rlim_t{1} << 30;
#endif

void cap_memory(pid_t process) {
  const rlimit memory_cap{kMemoryCapBytes, kMemoryCapBytes};
  ASSERT_EQ(::prlimit(process, RLIMIT_DATA, &memory_cap, nullptr), 0);
}

}  // namespace

void ProcessClusterTest::SetUp() {
  LocalClusterOptions options{.directory = directory_.get_path() / "cluster",
                              .program = SUBSPACE_PROGRAM};
  options.settings.set_shard_count(3);
  options.settings.set_login_timeout_ms(kLoginTimeout.count());
  options.settings.set_warp_timeout_ms(kLoginTimeout.count());
  adjust_options(options);
  cluster_ = LocalCluster::open(std::move(options)).value();
  SUBSPACE_ASSERT_OK(cluster_->start());
  for (const NodeId node : cluster_->list_nodes()) cap_memory(cluster_->get_pid(node));
  runtime_.emplace(make_tls_runtime(cluster_->get_directory().get_ca_certificate_pem()).value());
}

void ProcessClusterTest::TearDown() {
  EndToEndTest::TearDown();
  if (cluster_ == nullptr) return;
  for (const NodeId node : cluster_->list_nodes()) {
    SUBSPACE_EXPECT_OK(cluster_->check_process(node));
  }
}

void ProcessClusterTest::restart_node(NodeId node) {
  SUBSPACE_ASSERT_OK(cluster_->restart_node(node));
  cap_memory(cluster_->get_pid(node));
}

double ProcessClusterTest::get_metric(NodeId node, const std::string& sample) {
  const std::string text =
      cluster_->get_directory().make_admin_client(node).send_request("GET", "/metrics").value();
  const std::string prefix = "\nsubspace_" + sample + " ";
  return std::stod(text.substr(text.find(prefix)).substr(prefix.size()));
}

ClientOptions ProcessClusterTest::make_client_options(const Identity& identity) {
  return {.addresses = cluster_->get_directory().list_client_addresses(),
          .token = cluster_->get_directory().sign_token(identity),
          .request_timeout = 120s};
}

}  // namespace subspace
