#include "config/toml_reader.h"

#include "config/text_file.h"
#include "subspace/v1/settings.pb.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

TomlReader parse_text(std::string_view text) {
  return TomlReader::parse_text(text, "etc/a.toml").value();
}

Status read_port(std::string_view text, uint16_t& port) {
  TomlReader root = parse_text(text);
  TomlReader server = root.get_table("server");
  server.require_key("port");
  server.read_integer("port", port, 1);
  return root.finish();
}

TEST(TomlReader, ReadsByteOrderMarkAndCrlf) {
  uint16_t port = 0;
  SUBSPACE_EXPECT_OK(read_port("\xEF\xBB\xBF\r\n[server]\r\n\r\nport = 80 # http\r\n", port));
  EXPECT_EQ(port, 80);
}

TEST(TomlReader, ErrorsNameFileLineAndCause) {
  const std::pair<const char*, const char*> cases[] = {
      {"[server]\nport = 65536", "etc/a.toml:2: server.port 65536 is outside 1 to 65535"},
      {"[server]\nport = '80'", "etc/a.toml:2: server.port must be an integer"},
      {"[server]\n\nprot = 80", "etc/a.toml:3: unknown key \"server.prot\""},
      {"[sever]\nport = 80", "etc/a.toml:1: unknown key \"sever\""},
      {"server = 1", "etc/a.toml:1: server must be a table"},
      {"", "etc/a.toml: server.port is required"}};
  for (const auto& [text, expected] : cases) {
    uint16_t port = 7;
    EXPECT_EQ(read_port(text, port).message(), expected);
    EXPECT_EQ(port, 7);
  }
  EXPECT_THAT(TomlReader::parse_text("a = 1\na = 2", "a.toml").status(), FailsWith("a.toml:2: "));
}

TEST(TomlReader, FindsUnknownKeyInArrayOfTables) {
  TomlReader root = parse_text("[[fault]]\nat_s = 1.5\n[[fault]]\nat = 2");
  Duration time{};
  for (TomlReader& fault : root.get_tables("fault")) fault.read_duration("at_s", time, 1s);
  EXPECT_EQ(time, 1500ms);
  EXPECT_THAT(root.finish(), FailsWith("a.toml:4: unknown key \"fault.at\""));
}

TEST(TomlReader, RejectsNan) {
  TomlReader root = parse_text("rate = nan");
  double rate = 1;
  root.read_number("rate", rate, 0, 10);
  EXPECT_THAT(root.finish(), FailsWith("rate nan is outside 0 to 10"));
}

TEST(TomlReader, OverridesMergeAndKeepTheirOwnBaseDirectory) {
  TomlReader root = parse_text("[tls]\nkey = 'a.key'\ncertificate = 'a.crt'");
  SUBSPACE_ASSERT_OK(root.apply_override("tls.key=my keys/b.key"));
  SUBSPACE_ASSERT_OK(root.apply_override("tls.extra=1"));
  EXPECT_THAT(root.apply_override("tls.key"), FailsWith("key=value"));
  std::filesystem::path key;
  std::filesystem::path certificate;
  root.get_table("tls").read_path("key", key);
  root.get_table("tls").read_path("certificate", certificate);
  EXPECT_EQ(key, "my keys/b.key");
  EXPECT_EQ(certificate, "etc/a.crt");
  EXPECT_THAT(root.finish(), FailsWith("command line: unknown key \"tls.extra\""));
}

TEST(TomlReader, MapsMessageFields) {
  TomlReader root = parse_text("shard_count = 12\nexact_retention_ms = -1\nmax_view_size = -5");
  v1::Settings settings;
  root.read_message(settings);
  EXPECT_EQ(settings.shard_count(), 12);
  EXPECT_EQ(settings.exact_retention_ms(), -1);
  EXPECT_FALSE(settings.has_max_warp_rate());
  EXPECT_THAT(root.finish(), FailsWith(":3: max_view_size -5 is outside 0 to 4294967295"));
}

TEST(TextFile, SecretIsReadableByItsOwnerOnly) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "keys" / "token.key";
  SUBSPACE_ASSERT_OK(write_text_file(file, "public"));
  SUBSPACE_ASSERT_OK(write_text_file(file, "secret", FileAccess::kOwnerOnly));
  EXPECT_EQ(read_text_file(file).value(), "secret");
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THAT(read_text_file(directory.get_path()).status(), FailsWith("Is a directory"));
}

}  // namespace
}  // namespace subspace
