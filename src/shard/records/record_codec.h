#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include <google/protobuf/message_lite.h>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "common/bytes.h"
#include "common/strong_type.h"
#include "model/attributes.h"
#include "shard/records/format_version.h"

// Encodes a plain struct as its fields in declaration order, without tags. The order of fields and
// of variant alternatives is therefore part of the formats in docs/shard-records.md.

namespace subspace {

template <typename Type, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename Type>
concept Collection =
    kIsInstance<Type, std::vector> || kIsInstance<Type, std::set> || kIsInstance<Type, std::map>;

template <typename Type>
concept VersionMarker = requires { Type::kFirstVersion; };

template <typename Type>
concept ByteString = std::same_as<Type, std::string> || std::same_as<Type, std::string_view>;

// Visits the fields that `record` has in format `version`.
void visit_record_fields(auto& record, uint8_t version, auto visit) {
  bool is_present = true;
  boost::pfr::for_each_field(record, [&]<typename Field>(Field& field) {
    if constexpr (VersionMarker<Field>) {
      is_present = version >= Field::kFirstVersion;
    } else if (is_present) {
      visit(field);
    }
  });
}

template <typename Value>
void append_record(std::string& output, const Value& value, uint8_t version = kShardFormatVersion) {
  const auto append_part = [&](const auto& part) { append_record(output, part, version); };
  if constexpr (std::unsigned_integral<Value> || std::is_enum_v<Value>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::signed_integral<Value>) {
    append_signed_varint(output, value);
  } else if constexpr (kIsInstance<Value, StrongType>) {
    append_part(value.value);
  } else if constexpr (ByteString<Value>) {
    append_length_prefixed(output, value);
  } else if constexpr (std::derived_from<Value, google::protobuf::MessageLite>) {
    append_length_prefixed(output, value.SerializeAsString());
  } else if constexpr (std::same_as<Value, AttributesPtr>) {
    append_part(value->get_encoded());
  } else if constexpr (kIsInstance<Value, std::optional> || kIsInstance<Value, std::shared_ptr>) {
    append_part(static_cast<bool>(value));
    if (value) append_part(*value);
  } else if constexpr (kIsInstance<Value, std::variant>) {
    append_part(value.index());
    std::visit(append_part, value);
  } else if constexpr (kIsInstance<Value, std::pair>) {
    append_part(value.first);
    append_part(value.second);
  } else if constexpr (requires { value.begin(); }) {
    if constexpr (Collection<Value>) append_part(value.size());
    for (const auto& element : value) append_part(element);
  } else {
    visit_record_fields(value, version, append_part);
  }
}

// Decodes untrusted bytes. A decoded std::string_view points into the input.
class RecordReader {
 public:
  explicit RecordReader(std::string_view input, uint8_t version = kShardFormatVersion)
      : bytes_(input), version_(version) {}

  bool has_failed() const { return has_failed_ || bytes_.has_failed(); }
  bool is_empty() const { return bytes_.is_empty(); }

  // `value` must be default-constructed.
  template <typename Value>
  void read_value(Value& value) {
    if constexpr (std::unsigned_integral<Value> || std::is_enum_v<Value>) {
      value = static_cast<Value>(bytes_.read_varint());
    } else if constexpr (std::signed_integral<Value>) {
      value = static_cast<Value>(bytes_.read_signed_varint());
    } else if constexpr (kIsInstance<Value, StrongType>) {
      read_value(value.value);
    } else if constexpr (ByteString<Value>) {
      value = bytes_.read_length_prefixed();
    } else if constexpr (std::derived_from<Value, google::protobuf::MessageLite>) {
      const std::string_view encoded = bytes_.read_length_prefixed();
      has_failed_ |= !value.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
    } else if constexpr (std::same_as<Value, AttributesPtr>) {
      value = Attributes::parse(bytes_.read_length_prefixed());
      has_failed_ |= value == nullptr;
    } else if constexpr (kIsInstance<Value, std::optional>) {
      if (read<bool>()) read_value(value.emplace());
    } else if constexpr (kIsInstance<Value, std::shared_ptr>) {
      using Element = std::remove_const_t<typename Value::element_type>;
      if (read<bool>()) value = std::make_shared<Element>(read<Element>());
    } else if constexpr (kIsInstance<Value, std::variant>) {
      read_variant(value);
    } else if constexpr (kIsInstance<Value, std::pair>) {
      read_value(value.first);
      read_value(value.second);
    } else if constexpr (Collection<Value>) {
      read_collection(value);
    } else if constexpr (requires { value.begin(); }) {
      for (auto& element : value) read_value(element);
    } else {
      visit_record_fields(value, version_, [this](auto& field) { this->read_value(field); });
    }
  }

 private:
  template <typename Value>
  Value read() {
    Value value{};
    read_value(value);
    return value;
  }

  template <typename... Alternatives>
  void read_variant(std::variant<Alternatives...>& value) {
    const auto index = read<size_t>();
    has_failed_ |= index >= sizeof...(Alternatives);
    if (has_failed_) return;
    boost::mp11::mp_with_index<sizeof...(Alternatives)>(
        index, [&](auto constant) { read_value(value.template emplace<constant()>()); });
  }

  template <Collection Value>
  void read_collection(Value& value) {
    for (auto count = read<size_t>(); count > 0 && !has_failed(); --count) {
      if constexpr (kIsInstance<Value, std::map>) {
        read_value(value[read<typename Value::key_type>()]);
      } else {
        value.insert(value.end(), read<typename Value::value_type>());
      }
    }
  }

  ByteReader bytes_;
  uint8_t version_;
  bool has_failed_ = false;
};

template <typename... Values>
std::string encode_record(const Values&... values) {
  std::string output;
  (append_record(output, values), ...);
  return output;
}

// Returns false unless `input` is exactly the encoding of `values` in format `version`.
template <typename... Values>
[[nodiscard]] bool decode_versioned_record(std::string_view input, uint8_t version,
                                           Values&... values) {
  RecordReader reader(input, version);
  (reader.read_value(values), ...);
  return !reader.has_failed() && reader.is_empty();
}

template <typename... Values>
[[nodiscard]] bool decode_record(std::string_view input, Values&... values) {
  return decode_versioned_record(input, kShardFormatVersion, values...);
}

}  // namespace subspace
