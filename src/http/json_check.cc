#include "http/json_check.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace subspace {
namespace {

using Json = nlohmann::json;

// A decoded object takes about 100 bytes, however short its text is.
constexpr size_t kMaxObjectCount = 1'000'000;
// The parser keeps about 200 bytes for each scalar in an array.
constexpr size_t kMaxElementCount = 1'000'000;
// Above the field count of any message.
constexpr size_t kMaxKeyCount = 100;
// The fields of requests that have the type double, in lower case and without underscores.
constexpr std::string_view kFloatingPointKeys[] = {"latitudedeg", "longitudedeg", "min", "max"};

class JsonChecker final : public Json::json_sax_t {
 public:
  const Status& get_status() const { return status_; }

  bool start_object(size_t /*size*/) override {
    keys_by_depth_.emplace_back();
    is_after_key_ = false;
    if (++object_count_ <= kMaxObjectCount) return true;
    status_ = absl::ResourceExhaustedError(fmt::format(
        "JSON object count {} exceeds the limit of {}", object_count_, kMaxObjectCount));
    return false;
  }

  bool key(std::string& name) override {
    std::vector<std::string>& keys = keys_by_depth_.back();
    // Protobuf takes player_id and playerId for the same field.
    std::string field = absl::AsciiStrToLower(name);
    std::erase(field, '_');
    if (std::ranges::count(keys, field) != 0)
      return reject_text("key " + Json(name).dump() + " occurs twice");
    keys.push_back(std::move(field));
    is_after_key_ = true;
    return keys.size() <= kMaxKeyCount ||
           reject_text(fmt::format("an object has over {} keys", kMaxKeyCount));
  }

  bool end_object() override {
    keys_by_depth_.pop_back();
    return true;
  }

  bool number_float(double /*value*/, const std::string& text) override {
    if (is_after_key_ && std::ranges::count(kFloatingPointKeys, keys_by_depth_.back().back()) > 0)
      return accept_value();
    return reject_text(text + " is not an integer of plain digits within 64 bits");
  }

  bool parse_error(size_t offset, const std::string& /*token*/,
                   const Json::exception& error) override {
    // The omitted parts are the library's error id, and a quotation that may not be UTF-8.
    std::string_view cause = error.what();
    cause = cause.substr(0, cause.find("; last read"));
    cause.remove_prefix(cause.find(' ', cause.find(':') + 1) + 1);
    return reject_text(fmt::format("{} at byte {}", cause, offset));
  }

  bool null() override { return accept_value(); }
  bool boolean(bool /*value*/) override { return accept_value(); }
  bool number_integer(int64_t /*value*/) override { return accept_value(); }
  bool number_unsigned(uint64_t /*value*/) override { return accept_value(); }
  bool string(std::string& /*value*/) override { return accept_value(); }
  bool binary(Json::binary_t& /*value*/) override { return accept_value(); }
  // No message has nested arrays, and the parser's time is quadratic in their depth.
  bool start_array(size_t /*size*/) override {
    if (is_after_key_ || keys_by_depth_.empty()) return accept_value();
    return reject_text("an array is an element of an array");
  }
  bool end_array() override { return true; }

 private:
  bool accept_value() {
    if (keys_by_depth_.empty()) return reject_text("the text is an array or a scalar");
    if (std::exchange(is_after_key_, false) || ++element_count_ <= kMaxElementCount) return true;
    status_ = absl::ResourceExhaustedError(fmt::format(
        "JSON array element count {} exceeds the limit of {}", element_count_, kMaxElementCount));
    return false;
  }

  bool reject_text(const std::string& cause) {
    status_ = absl::InvalidArgumentError("invalid JSON object: " + cause);
    return false;
  }

  Status status_;
  size_t object_count_ = 0;
  size_t element_count_ = 0;
  bool is_after_key_ = false;
  std::vector<std::vector<std::string>> keys_by_depth_;
};

}  // namespace

Status check_json_object(std::string_view text) {
  JsonChecker checker;
  Json::sax_parse(text, &checker);
  return checker.get_status();
}

}  // namespace subspace
