#pragma once

#include <string>
#include <string_view>

#include "common/time.h"
#include "model/refusal.h"
#include "subspace/v1/frame.pb.h"

// A protobuf message is the concatenation of its fields in any order, so a server frame is
// assembled from pieces that are encoded once and shared between connections.

namespace subspace {

// Parsing allocates per field, so this bounds the time and memory that one frame can cost.
inline constexpr size_t kMaxPlayerFrameFields = 65'536;
inline constexpr size_t kMaxOperatorFrameFields = 1'000'000;

void append_time_field(UniverseTime time, std::string& frame);
void append_cluster_time_field(ClusterTime time, std::string& frame);
void append_bytes_field(int field_number, std::string_view bytes, std::string& frame);
void append_message_field(int field_number, const google::protobuf::MessageLite& message,
                          std::string& frame);
void append_reply_field(uint64_t request_id, const v1::Reply& reply, std::string& frame);

// Unknown fields are dropped, so that they can neither evade a size limit nor reach other players.
Refusal parse_client_frame(std::string_view bytes, size_t max_field_count, v1::ClientFrame& frame);

}  // namespace subspace
