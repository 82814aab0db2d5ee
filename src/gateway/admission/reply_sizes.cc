#include "gateway/admission/reply_sizes.h"

#include <algorithm>

#include "model/protocol.h"

namespace subspace {

size_t get_max_module_bytes(const v1::Settings& settings) {
  return (size_t{72} + settings.max_name_bytes()) * settings.max_modules_per_vessel() + 32 +
         size_t{10} * settings.max_access_list_size();
}

// Each term is an upper bound on the encoding of one field.
size_t get_max_version_bytes(const v1::Settings& settings) {
  return size_t{400} + settings.max_payload_bytes() + settings.max_name_bytes() +
         size_t{18} * settings.max_goods_per_vessel() + size_t{18} * kMaxOfferedGoodsCount +
         size_t{16} * settings.max_port_count() + size_t{30} * settings.max_access_list_size() +
         size_t{40} * settings.max_offers_per_vessel() +
         size_t{80} * settings.max_flight_plan_legs() + get_max_module_bytes(settings);
}

size_t get_max_chat_message_bytes(const v1::Settings& settings) {
  return size_t{64} + settings.max_name_bytes() + settings.max_chat_bytes();
}

size_t get_max_page_bytes(const v1::Settings& settings, const v1::Request& request) {
  if (request.has_find_approaches()) {
    return std::max(request.find_approaches().limit(), kDefaultApproachCount) *
           get_max_version_bytes(settings);
  }
  const bool is_chat = request.has_read_chat();
  const size_t limit = is_chat ? request.read_chat().limit() : request.list_vessels().limit();
  const size_t count = limit == 0 ? settings.max_page_size() : limit;
  if (is_chat) return count * get_max_chat_message_bytes(settings);
  return std::min<size_t>(count, kMaxVesselPageSize) * get_max_version_bytes(settings);
}

}  // namespace subspace
