#include "model/default_settings.h"

namespace subspace {

v1::Settings fill_default_settings(v1::Settings settings) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *v1::Settings::GetReflection();
  for (int index = 0; index < v1::Settings::descriptor()->field_count(); ++index) {
    const FieldDescriptor* field = v1::Settings::descriptor()->field(index);
    if (!field->has_default_value() || reflection.HasField(settings, field)) continue;
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_UINT32:
        reflection.SetUInt32(&settings, field, field->default_value_uint32());
        break;
      case FieldDescriptor::CPPTYPE_UINT64:
        reflection.SetUInt64(&settings, field, field->default_value_uint64());
        break;
      case FieldDescriptor::CPPTYPE_BOOL:
        reflection.SetBool(&settings, field, field->default_value_bool());
        break;
      default:
        reflection.SetInt64(&settings, field, field->default_value_int64());
    }
  }
  return settings;
}

}  // namespace subspace
