#include "cli/json_lines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "config/text_file.h"
#include "http/json_check.h"

namespace subspace {

Status read_json_lines(const std::string& file,
                       const std::function<Status(const std::string&)>& handle_line) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file));
  size_t line_number = 0;
  for (const absl::string_view raw_line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::string line(absl::StripAsciiWhitespace(raw_line));
    if (line.empty()) continue;
    Status status = check_json_object(line);
    if (status.ok()) status = handle_line(line);
    if (status.ok()) continue;
    return Status(status.code(),
                  fmt::format("{}:{}: {}", file, line_number, std::string(status.message())));
  }
  return absl::OkStatus();
}

}  // namespace subspace
