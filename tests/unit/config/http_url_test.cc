#include "config/http_url.h"

#include <gtest/gtest.h>

#include "support/status_matchers.h"

namespace subspace {
namespace {

std::string describe_url(const std::string& text) {
  const HttpUrl url = parse_http_url(text).value();
  return (url.has_tls ? "tls " : "plain ") + format_address(url.server) + " " + url.path;
}

TEST(HttpUrlTest, PortAndPathAreOptional) {
  EXPECT_EQ(describe_url("https://example.com"), "tls example.com:443 ");
  EXPECT_EQ(describe_url("HTTP://example.com/"), "plain example.com:80 ");
  EXPECT_EQ(describe_url("http://[::1]:7402/game/admin/"), "plain [::1]:7402 /game/admin");
}

TEST(HttpUrlTest, OtherTextIsRefused) {
  for (const char* text : {"", "example.com:80", "ftp://example.com", "http://a:65536"}) {
    EXPECT_THAT(parse_http_url(text).status(), FailsWith("must be an http:// or https:// URL"))
        << text;
  }
  EXPECT_THAT(parse_http_url("http://user:secret@example.com").status(),
              FailsWith("no credentials"));
}

}  // namespace
}  // namespace subspace
