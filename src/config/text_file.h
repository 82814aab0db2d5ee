#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/status.h"

// These block, and are meant for start-up and command-line tools.

namespace subspace {

enum class FileAccess { kPublic, kOwnerOnly };

// "cannot <operation> <path>: <text of error_number>".
Status make_file_error(std::string_view operation, const std::filesystem::path& path,
                       int error_number);

// Prefixes the message of a failure.
Status add_file_name(const std::filesystem::path& file, const Status& status);

// Drops a UTF-8 byte order mark.
StatusOr<std::string> read_text_file(const std::filesystem::path& path);

// Replaces the file atomically and durably, and creates its parent directories.
Status write_text_file(const std::filesystem::path& path, std::string_view text,
                       FileAccess access = FileAccess::kPublic);

// Makes a file's contents, or a directory's entries, durable.
Status sync_path(const std::filesystem::path& path);

}  // namespace subspace
