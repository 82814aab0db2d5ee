#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "support/seeded_random.h"

namespace subspace {

struct PowerLossEffects {
  bool has_lost_write = false;
  bool has_scrambled_block = false;
};

// One simulated file: what readers see, and what a power loss may leave of it. Sectors of zeros
// take no memory, and copies share their sectors.
class FileContents {
 public:
  static constexpr size_t kSectorBytes = 512;

  uint64_t get_size() const { return size_; }
  std::string read(uint64_t offset, size_t size) const;
  void write(uint64_t offset, std::string_view bytes);

  void sync();
  // As on Linux, the dirty sectors are marked clean without being written. They may stay readable
  // until a power loss.
  void fail_sync(SeededRandom& random);
  // Each unsynced sector keeps any of its versions, and each block of kDiskBlockBytes with an
  // unsynced write is filled with random bytes with `scramble_probability`.
  PowerLossEffects lose_power(SeededRandom& random, double scramble_probability);

  // Inverts one bit of the byte at `offset`, which must be below get_size().
  void flip_bit(uint64_t offset, SeededRandom& random);
  bool has_nonzero_sector() const { return !sectors_.empty(); }
  uint64_t choose_offset_in_nonzero_sector(SeededRandom& random) const;

 private:
  using SectorBytes = std::array<char, kSectorBytes>;
  using Sector = std::shared_ptr<const SectorBytes>;  // null if all zeros

  Sector get_sector(uint64_t index) const;
  void set_sector(uint64_t index, Sector sector);
  void write_sector(uint64_t index, size_t offset, std::string_view bytes);
  void evict_unwritten_sectors();
  bool scramble_written_blocks(SeededRandom& random, double probability);

  std::map<uint64_t, Sector> sectors_;
  // The earlier versions of each dirty sector, starting with the durable one.
  std::map<uint64_t, std::vector<Sector>> dirty_sectors_;
  // The durable version of each sector that a failed sync marked clean.
  std::map<uint64_t, Sector> unwritten_sectors_;
  // Blocks with an unsynced write, even one that changed no byte.
  std::set<uint64_t> written_blocks_;
  uint64_t size_ = 0;
  uint64_t synced_size_ = 0;
};

}  // namespace subspace
