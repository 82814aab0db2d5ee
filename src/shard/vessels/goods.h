#pragma once

#include <cstdint>

#include "common/ids.h"
#include "model/refusal.h"
#include "shard/rules.h"
#include "subspace/v1/settings.pb.h"

// Arithmetic on lists of goods. Cargo is sorted by good_id. A refusal may leave `cargo` partly
// changed, so callers work on a draft.

namespace subspace {

using GoodsList = google::protobuf::RepeatedPtrField<v1::Goods>;

// Saturates.
uint64_t count_units(const GoodsList& goods);
GoodsList sort_goods(GoodsList goods);
// Ignores order.
bool are_goods_equal(const GoodsList& left, const GoodsList& right);

Refusal remove_goods(GoodsList& cargo, const GoodsList& lot, uint32_t lot_count);
// The most goods that `cargo` may hold after a write. Above a lowered limit, it may keep its count.
uint32_t get_max_goods_count(const GoodsList& cargo, const v1::Settings& settings,
                             const Rules& rules);
Refusal add_goods(GoodsList& cargo, const GoodsList& lot, uint32_t lot_count,
                  const v1::Settings& settings, uint32_t max_goods_count);

}  // namespace subspace
