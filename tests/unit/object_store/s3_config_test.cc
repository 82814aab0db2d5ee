#include "object_store/s3_config.h"

#include <gtest/gtest.h>

#include "config/text_file.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

StatusOr<S3Config> parse_s3_config(const std::string& lines) {
  TomlReader table =
      TomlReader::parse_text("access_key_id = 'id'\nsecret_key_file = 'key'\n" + lines, "node.toml")
          .value();
  S3Config config = read_s3_config(table);
  SUBSPACE_RETURN_IF_ERROR(table.finish());
  return config;
}

TEST(S3ConfigTest, AcceptsTlsAndLoopbackUrls) {
  EXPECT_EQ(parse_s3_config("url = 'https://s3.example/bucket/'")->url,
            "https://s3.example/bucket");
  SUBSPACE_EXPECT_OK(parse_s3_config("url = 'http://[::1]:9000/bucket'").status());
  SUBSPACE_EXPECT_OK(
      parse_s3_config("url = 'http://s3.example/b'\nallow_plaintext = true").status());
}

TEST(S3ConfigTest, NamesTheKeyOfABadValue) {
  EXPECT_THAT(parse_s3_config("").status(), FailsWith("url"));
  EXPECT_THAT(parse_s3_config("url = 's3://bucket'").status(),
              FailsWith("url \"s3://bucket\" must"));
  EXPECT_THAT(parse_s3_config("url = 'http://s3.example/b'").status(),
              FailsWith("allow_plaintext"));
  EXPECT_THAT(parse_s3_config("url = 'https://id:secret@s3.example/b'").status(),
              testing::AllOf(FailsWith("no credentials"), testing::Not(FailsWith("secret"))));
  EXPECT_THAT(parse_s3_config("url = 'https://s3.example/b'\nregion = 'eu west'").status(),
              FailsWith("region \"eu west\""));
}

TEST(S3ConfigTest, ReadsASecretKeyAsEditorsSaveIt) {
  const TemporaryDirectory directory;
  const S3Config config{.secret_key_file = directory.get_path() / "key"};
  EXPECT_THAT(load_s3_files(config).status(), FailsWith(config.secret_key_file.string()));
  SUBSPACE_ASSERT_OK(write_text_file(config.secret_key_file, "\r\n"));
  EXPECT_THAT(load_s3_files(config).status(), FailsWith("is empty"));
  SUBSPACE_ASSERT_OK(write_text_file(config.secret_key_file, "\xEF\xBB\xBFsecret\r\n\r\n"));
  EXPECT_EQ(load_s3_files(config)->secret_key, "secret");
}

}  // namespace
}  // namespace subspace
