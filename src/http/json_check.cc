#include "http/json_check.h"

#include <algorithm>
#include <vector>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace subspace {
namespace {

using Json = nlohmann::json;

// A decoded object takes about 100 bytes, however short its text is.
constexpr size_t kMaxObjectCount = 1'000'000;
// Above the field count of any message.
constexpr size_t kMaxKeyCount = 100;

class JsonChecker final : public Json::json_sax_t {
 public:
  const Status& get_status() const { return status_; }

  bool start_object(size_t /*size*/) override {
    keys_by_depth_.emplace_back();
    if (++object_count_ <= kMaxObjectCount) return true;
    status_ = absl::ResourceExhaustedError(fmt::format(
        "JSON object count {} exceeds the limit of {}", object_count_, kMaxObjectCount));
    return false;
  }

  bool key(std::string& name) override {
    std::vector<std::string>& keys = keys_by_depth_.back();
    if (std::ranges::count(keys, name) != 0)
      return reject_text("key " + Json(name).dump() + " occurs twice");
    keys.push_back(name);
    return keys.size() <= kMaxKeyCount ||
           reject_text(fmt::format("an object has over {} keys", kMaxKeyCount));
  }

  bool end_object() override {
    keys_by_depth_.pop_back();
    return true;
  }

  bool number_float(double /*value*/, const std::string& text) override {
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

  bool null() override { return check_is_nested(); }
  bool boolean(bool /*value*/) override { return check_is_nested(); }
  bool number_integer(int64_t /*value*/) override { return check_is_nested(); }
  bool number_unsigned(uint64_t /*value*/) override { return check_is_nested(); }
  bool string(std::string& /*value*/) override { return check_is_nested(); }
  bool binary(Json::binary_t& /*value*/) override { return check_is_nested(); }
  bool start_array(size_t /*size*/) override { return check_is_nested(); }
  bool end_array() override { return true; }

 private:
  bool check_is_nested() {
    return !keys_by_depth_.empty() || reject_text("the text is an array or a scalar");
  }

  bool reject_text(const std::string& cause) {
    status_ = absl::InvalidArgumentError("invalid JSON object: " + cause);
    return false;
  }

  Status status_;
  size_t object_count_ = 0;
  std::vector<std::vector<std::string>> keys_by_depth_;
};

}  // namespace

Status check_json_object(std::string_view text) {
  JsonChecker checker;
  Json::sax_parse(text, &checker);
  return checker.get_status();
}

}  // namespace subspace
