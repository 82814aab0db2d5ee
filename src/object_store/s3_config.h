#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"
#include "config/toml_reader.h"

namespace subspace {

struct S3Config {
  // Of the bucket, without a trailing slash.
  std::string url;
  std::string region = "us-east-1";
  std::string access_key_id;
  std::filesystem::path secret_key_file;
  // Empty for the system's certificate authorities.
  std::filesystem::path ca_file;
  // Set by load_s3_files().
  std::string secret_key;
  std::string ca_pem;
};

// Errors are reported through `table`.
S3Config read_s3_config(TomlReader& table);

// Returns `config` with the contents of its secret_key_file and ca_file. Blocks.
StatusOr<S3Config> load_s3_files(S3Config config);

}  // namespace subspace
