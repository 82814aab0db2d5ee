#include "client/message_support.h"

#include <stdexcept>

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/text_format.h>

namespace subspace {
namespace {

thread_local std::vector<std::unique_ptr<v1::VesselVersion>> recycled_versions;

}  // namespace

DecodingBuffer::DecodingBuffer() { versions_.swap(recycled_versions); }

DecodingBuffer::~DecodingBuffer() { versions_.swap(recycled_versions); }

std::string encode_request_field(const v1::Request& request) {
  using google::protobuf::io::CodedOutputStream;
  constexpr char kLengthDelimitedTag = v1::ClientFrame::kRequestsFieldNumber << 3 | 2;
  const size_t size = request.ByteSizeLong();
  std::string field(1 + CodedOutputStream::VarintSize64(size) + size, kLengthDelimitedTag);
  request.SerializeWithCachedSizesToArray(
      CodedOutputStream::WriteVarint64ToArray(size, reinterpret_cast<uint8_t*>(&field[1])));
  return field;
}

void parse_message(const std::string& text, google::protobuf::Message& message) {
  if (google::protobuf::TextFormat::ParseFromString(text, &message)) return;
  throw std::invalid_argument(fmt::format("text is not a {}: {}", message.GetTypeName(), text));
}

}  // namespace subspace
