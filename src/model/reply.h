#pragma once

#include "model/refusal.h"
#include "subspace/v1/request.pb.h"

namespace subspace {

inline v1::Reply make_error_reply(v1::Error error) {
  v1::Reply reply;
  *reply.mutable_error() = std::move(error);
  return reply;
}

}  // namespace subspace
