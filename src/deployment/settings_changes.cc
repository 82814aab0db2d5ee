#include "deployment/settings_changes.h"

#include <optional>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <google/protobuf/text_format.h>
#include <google/protobuf/util/message_differencer.h>

#include "node/universe_rules.h"

namespace subspace {
namespace {

using google::protobuf::FieldDescriptor;

std::string format_value(const v1::Settings& settings, const FieldDescriptor* field) {
  std::string text;
  google::protobuf::TextFormat::PrintFieldValueToString(settings, field, /*index=*/-1, &text);
  return text;
}

std::optional<std::string> describe_first_change(const v1::Settings& stored,
                                                 const v1::Settings& requested) {
  std::vector<const FieldDescriptor*> fields;
  v1::Settings::GetReflection()->ListFields(requested, &fields);
  for (const FieldDescriptor* field : fields) {
    if (google::protobuf::util::MessageDifferencer differencer;
        field->is_repeated() ? differencer.CompareWithFields(stored, requested, {field}, {field})
                             : format_value(requested, field) == format_value(stored, field)) {
      continue;
    }
    if (field->is_repeated() || field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      return fmt::format("setting {} differs from the universe's", field->name());
    }
    return fmt::format("setting {} {} differs from the universe's {}", field->name(),
                       format_value(requested, field), format_value(stored, field));
  }
  return std::nullopt;
}

}  // namespace

StatusOr<v1::Settings> merge_restored_settings(v1::Settings stored, const v1::Settings& requested) {
  v1::Settings fixed;
  if (requested.has_shard_count()) fixed.set_shard_count(requested.shard_count());
  if (requested.has_bodies_toml()) fixed.set_bodies_toml(requested.bodies_toml());
  if (const auto change = describe_first_change(stored, fixed)) {
    return absl::InvalidArgumentError(*change + "; only a new universe can have another value");
  }
  std::vector<const FieldDescriptor*> fields;
  v1::Settings replacements = requested;
  v1::Settings::GetReflection()->ListFields(replacements, &fields);
  v1::Settings::GetReflection()->SwapFields(&stored, &replacements, fields);
  SUBSPACE_RETURN_IF_ERROR(make_universe_rules(stored).status());
  return stored;
}

Status check_restart_settings(const v1::Settings& stored, const v1::Settings& requested) {
  const auto change = describe_first_change(stored, requested);
  if (!change) return absl::OkStatus();
  return absl::FailedPreconditionError(
      *change + "; a restart changes no setting, so omit it, or pass it when you restore a backup");
}

}  // namespace subspace
