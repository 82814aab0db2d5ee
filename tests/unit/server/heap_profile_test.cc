#include "admin/heap_profile.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(HeapProfileTest, NamesTheClassOrFunctionOfASymbol) {
  EXPECT_EQ(get_symbol_owner("subspace::HeadTable::insert_packed()"), "HeadTable");
  EXPECT_EQ(get_symbol_owner("subspace::RecordMap<>::get_mutable()"), "RecordMap");
  EXPECT_EQ(get_symbol_owner("subspace::(anonymous namespace)::Merge::operator()()"), "Merge");
  EXPECT_EQ(get_symbol_owner("subspace::pack_head[abi:cxx11]()"), "pack_head");
  EXPECT_EQ(get_symbol_owner("rocksdb::Arena::AllocateNewBlock()"), "RocksDB");
  EXPECT_EQ(get_symbol_owner("std::vector<>::reserve()"), "");
}

TEST(HeapProfileTest, ScalesSamplesAndAddsThemToTheInnermostOwner) {
  constexpr std::string_view kProfile = R"(heap_v2/1000
  t*: 4: 3000020 [0: 0]
@ 0x1 0xa 0xb
  t*: 1: 1000000 [0: 0]
  t0: 1: 1000000 [0: 0]
@ 0xa
  t*: 2: 20 [0: 0]
@ 0xb
  t*: 0: 0 [0: 0]
@ 0x1
  t*: 1: 2000000 [0: 0]

MAPPED_LIBRARIES:
)";
  std::map<uintptr_t, std::string> owners{{0xa, "Inner"}, {0xb, "Outer"}};
  // A small sample stands for about one sample interval, and a large one for itself.
  const BytesByOwner expected{{"Inner", 1'002'010}, {"other", 2'000'000}};
  EXPECT_EQ(sum_heap_profile(kProfile, [&](uintptr_t address) { return owners[address]; }),
            expected);
}

}  // namespace
}  // namespace subspace
