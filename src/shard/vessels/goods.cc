#include "shard/vessels/goods.h"

#include <algorithm>
#include <limits>

#include "model/protocol.h"

namespace subspace {
namespace {

constexpr uint64_t kSaturated = std::numeric_limits<uint64_t>::max();

uint64_t multiply_saturating(uint64_t quantity, uint32_t lot_count) {
  uint64_t product = 0;
  return __builtin_mul_overflow(quantity, lot_count, &product) ? kSaturated : product;
}

GoodsList::iterator find_goods(GoodsList& cargo, uint32_t good_id) {
  return std::find_if(cargo.begin(), cargo.end(),
                      [&](const v1::Goods& goods) { return goods.good_id() == good_id; });
}

}  // namespace

uint64_t count_units(const GoodsList& goods) {
  uint64_t count = 0;
  for (const v1::Goods& entry : goods) count += std::min(entry.quantity(), kSaturated - count);
  return count;
}

GoodsList sort_goods(GoodsList goods) {
  std::sort(goods.pointer_begin(), goods.pointer_end(),
            [](const v1::Goods* left, const v1::Goods* right) {
              return left->good_id() < right->good_id();
            });
  return goods;
}

bool are_goods_equal(const GoodsList& left, const GoodsList& right) {
  return std::is_permutation(left.begin(), left.end(), right.begin(), right.end(),
                             [](const v1::Goods& first, const v1::Goods& second) {
                               return first.good_id() == second.good_id() &&
                                      first.quantity() == second.quantity();
                             });
}

Refusal remove_goods(GoodsList& cargo, const GoodsList& lot, uint32_t lot_count) {
  for (const v1::Goods& goods : lot) {
    const uint64_t required = multiply_saturating(goods.quantity(), lot_count);
    const auto held = find_goods(cargo, goods.good_id());
    if (held == cargo.end() || held->quantity() < required) {
      return make_error(v1::INSUFFICIENT_GOODS, "quantity {} of good_id {} exceeds the cargo of {}",
                        required, goods.good_id(), held == cargo.end() ? 0 : held->quantity());
    }
    held->set_quantity(held->quantity() - required);
    if (held->quantity() == 0) cargo.erase(held);
  }
  return std::nullopt;
}

uint32_t get_max_goods_count(const GoodsList& cargo, const v1::Settings& settings,
                             const Rules& rules) {
  return std::max<uint32_t>(settings.max_goods_per_vessel(),
                            rules.tolerates_lowered_limits ? cargo.size() : 0);
}

Refusal add_goods(GoodsList& cargo, const GoodsList& lot, uint32_t lot_count,
                  const v1::Settings& settings, uint32_t max_goods_count) {
  for (const v1::Goods& goods : lot) {
    const uint64_t added = multiply_saturating(goods.quantity(), lot_count);
    const auto found = find_goods(cargo, goods.good_id());
    v1::Goods& held = found == cargo.end() ? *cargo.Add() : *found;
    if (added > kMaxGoodsQuantity - held.quantity()) {
      return make_error(v1::LIMIT_EXCEEDED, "quantity {} + {} of good_id {} exceeds the limit {}",
                        held.quantity(), added, goods.good_id(), kMaxGoodsQuantity);
    }
    held.set_good_id(goods.good_id());
    held.set_quantity(held.quantity() + added);
  }
  if (static_cast<uint32_t>(cargo.size()) > max_goods_count) {
    return make_error(v1::LIMIT_EXCEEDED, "cargo of {} goods exceeds max_goods_per_vessel {}",
                      cargo.size(), settings.max_goods_per_vessel());
  }
  cargo = sort_goods(std::move(cargo));
  return std::nullopt;
}

}  // namespace subspace
