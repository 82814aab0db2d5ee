#include "model/welcome.h"

#include <algorithm>

#include "model/protocol.h"
#include "model/version.h"
#include "orbit/solar_system.h"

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

void append_bodies(const SolarSystem& system, v1::Welcome& welcome) {
  for (const Body& body : system.get_bodies()) {
    v1::Body& message = *welcome.add_bodies();
    message.set_body_id(body.id.value);
    message.set_name(body.name);
    message.set_mu(body.mu);
    message.set_radius_m(body.radius_m);
    message.set_rotation_period_s(body.rotation_period_s);
    if (!body.has_parent()) continue;
    message.set_sphere_of_influence_m(body.sphere_of_influence_m);
    encode_motion(body.orbit, *message.mutable_orbit());
  }
}

Duration get_client_keepalive_interval(const v1::Settings& settings) {
  const Milliseconds timeout(std::min(settings.login_timeout_ms(), settings.warp_timeout_ms()));
  return std::min(kClientKeepaliveInterval, timeout / 3);
}

}  // namespace subspace
