#include "admin/openapi_route.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <google/protobuf/descriptor.pb.h>
#include <nlohmann/json.hpp>

#include "admin/embedded_files.h"
#include "common/check.h"

namespace subspace {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using Json = nlohmann::json;

template <typename Declaration>
void add_description(Json& schema, const Declaration* declaration) {
  google::protobuf::SourceLocation location;
  if (declaration == nullptr || !declaration->GetSourceLocation(&location)) return;
  absl::RemoveExtraAsciiWhitespace(&location.leading_comments);
  if (!location.leading_comments.empty()) schema["description"] = location.leading_comments;
}

// Collects the JSON schemas of the messages that it is asked for, and of their fields.
class SchemaSet {
 public:
  SchemaSet() {
    google::protobuf::FileDescriptorSet files;
    SUBSPACE_CHECK(files.ParseFromString(std::string(get_embedded_files().at("descriptors.pb"))));
    for (const auto& file : files.file()) SUBSPACE_CHECK(comments_.BuildFile(file) != nullptr);
  }

  Json describe_content(const Descriptor& message) {
    return {{"application/json", {{"schema", make_reference(message)}}}};
  }

  const Json& get_schemas() const { return schemas_; }

 private:
  Json make_reference(const Descriptor& message) {
    const std::string& name = message.full_name();
    if (!schemas_.contains(name)) {
      Json& schema = schemas_[name] = {{"type", "object"}, {"additionalProperties", false}};
      add_description(schema, comments_.FindMessageTypeByName(name));
      for (int index = 0; index < message.field_count(); ++index) {
        schema["properties"][message.field(index)->name()] = describe_field(*message.field(index));
      }
    }
    return {{"$ref", "#/components/schemas/" + name}};
  }

  Json describe_field(const FieldDescriptor& field) {
    Json schema = describe_value(field);
    if (field.is_repeated()) schema = {{"type", "array"}, {"items", schema}};
    if (const auto* oneof = field.real_containing_oneof()) schema["x-oneof"] = oneof->name();
    add_description(schema, comments_.FindFieldByName(field.full_name()));
    return schema;
  }

  Json describe_value(const FieldDescriptor& field) {
    switch (field.cpp_type()) {
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return make_reference(*field.message_type());
      case FieldDescriptor::CPPTYPE_ENUM: {
        Json schema = {{"type", "string"}};
        for (int index = 0; index < field.enum_type()->value_count(); ++index) {
          schema["enum"].push_back(field.enum_type()->value(index)->name());
        }
        return schema;
      }
      case FieldDescriptor::CPPTYPE_BOOL:
        return {{"type", "boolean"}};
      case FieldDescriptor::CPPTYPE_INT32:
      case FieldDescriptor::CPPTYPE_UINT32:
        return {{"type", "integer"}, {"format", field.cpp_type_name()}};
      case FieldDescriptor::CPPTYPE_INT64:
      case FieldDescriptor::CPPTYPE_UINT64:
        return {{"type", "string"}, {"format", field.cpp_type_name()}};
      case FieldDescriptor::CPPTYPE_STRING:
        if (field.type() == FieldDescriptor::TYPE_STRING) return {{"type", "string"}};
        return {{"type", "string"}, {"contentEncoding", "base64"}};
      default:
        return {{"type", "number"}};
    }
  }

  // Compiled-in descriptors have no comments.
  google::protobuf::DescriptorPool comments_;
  Json schemas_;
};

Json describe_operation(const std::string& path, const Route& route, SchemaSet& schemas) {
  Json operation = {{"operationId", absl::StrReplaceAll(path.substr(1), {{"/", "_"}})},
                    {"summary", route.summary}};
  if (route.access == Access::kPublic) operation["security"] = Json::array();
  if (route.access == Access::kMonitor) operation["description"] = "Also accepts a monitor token.";
  if (route.reads_idempotency_key) {
    operation["parameters"].push_back(
        {{"name", "Idempotency-Key"},
         {"in", "header"},
         {"schema", {{"type", "string"}}},
         {"description", "Requests with the same key and body have one effect."}});
  }
  if (route.request_type != nullptr) {
    operation["requestBody"]["content"] = schemas.describe_content(*route.request_type);
  }
  Json& responses = operation["responses"];
  responses["200"] = {
      {"description", "Success"},
      {"content", route.response_type != nullptr ? schemas.describe_content(*route.response_type)
                                                 : Json{{"text/plain", Json::object()}}}};
  responses["default"] = {{"description", "Failure"},
                          {"content", schemas.describe_content(*v1::Error::descriptor())}};
  return operation;
}

std::string describe_routes(const RouteTable& routes) {
  Json document = {{"openapi", "3.1.0"},
                   {"info", {{"title", "subspace operator API"}, {"version", "1"}}}};
  document["security"][0]["operator_token"] = Json::array();
  document["components"]["securitySchemes"]["operator_token"] = {
      {"type", "http"}, {"scheme", "bearer"}, {"bearerFormat", "JWT"}};
  SchemaSet schemas;
  for (const auto& [path, route] : routes.get_routes()) {
    if (route.summary.empty()) continue;
    document["paths"][path][absl::AsciiStrToLower(route.method)] =
        describe_operation(path, route, schemas);
  }
  document["components"]["schemas"] = schemas.get_schemas();
  return document.dump(1);
}

}  // namespace

void add_openapi_route(RouteTable& routes) {
  const auto handler = [document = describe_routes(routes)](const HttpRequest& /*request*/,
                                                            const HttpResponder& respond) {
    respond({.body = document});
  };
  routes.add_route("/openapi.json", {.access = Access::kPublic, .handler = handler});
}

}  // namespace subspace
