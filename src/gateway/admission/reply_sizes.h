#pragma once

#include <cstddef>

#include "subspace/v1/request.pb.h"
#include "subspace/v1/settings.pb.h"

// Upper bounds on the encoded size of what a client may be sent.

namespace subspace {

// The part of get_max_version_bytes() for modules, the pose and the merging grant.
size_t get_max_module_bytes(const v1::Settings& settings);
size_t get_max_version_bytes(const v1::Settings& settings);
size_t get_max_chat_message_bytes(const v1::Settings& settings);
// `request` is a ListVessels, a FindApproaches or a ReadChat.
size_t get_max_page_bytes(const v1::Settings& settings, const v1::Request& request);

}  // namespace subspace
