#include "support/file_contents.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/check.h"
#include "storage/file_system.h"

namespace subspace {

std::string FileContents::read(uint64_t offset, size_t size) const {
  if (offset >= size_) return {};
  std::string bytes(std::min<uint64_t>(size, size_ - offset), '\0');
  const uint64_t end = offset + bytes.size();
  for (auto entry = sectors_.lower_bound(offset / kSectorBytes);
       entry != sectors_.end() && entry->first * kSectorBytes < end; ++entry) {
    const uint64_t sector_start = entry->first * kSectorBytes;
    const uint64_t start = std::max(offset, sector_start);
    std::memcpy(bytes.data() + (start - offset), entry->second->data() + (start - sector_start),
                std::min(end, sector_start + kSectorBytes) - start);
  }
  return bytes;
}

void FileContents::write(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kSectorBytes - offset % kSectorBytes);
    write_sector(offset / kSectorBytes, offset % kSectorBytes, part);
    written_blocks_.insert(offset / kDiskBlockBytes);
    bytes.remove_prefix(part.size());
    offset += part.size();
    size_ = std::max(size_, offset);
  }
}

void FileContents::sync() {
  dirty_sectors_.clear();
  written_blocks_.clear();
  synced_size_ = size_;
}

void FileContents::fail_sync(SeededRandom& random) {
  for (const auto& [index, versions] : dirty_sectors_) unwritten_sectors_[index] = versions.front();
  dirty_sectors_.clear();
  if (random.generate_bool(0.5)) evict_unwritten_sectors();
}

PowerLossEffects FileContents::lose_power(SeededRandom& random, double scramble_probability) {
  bool has_lost_data = !unwritten_sectors_.empty();
  evict_unwritten_sectors();

  // With one fixed probability, a long write would almost never survive or vanish whole.
  static constexpr std::array kLossProbabilities = {0.0, 0.1, 0.5, 1.0};
  const double loss_probability = random.choose_element(kLossProbabilities);
  for (const auto& [index, versions] : dirty_sectors_) {
    if (!random.generate_bool(loss_probability)) continue;
    set_sector(index, loss_probability == 1 ? versions.front() : random.choose_element(versions));
    has_lost_data = true;
  }
  if (size_ > synced_size_ && random.generate_bool(loss_probability)) {
    const uint64_t offset = synced_size_ + random.generate_below(size_ - synced_size_);
    const uint64_t new_size = std::max(synced_size_, offset - offset % kSectorBytes);
    // A later write past the end must find zeros in the gap.
    const size_t tail_offset = new_size % kSectorBytes;
    write_sector(new_size / kSectorBytes, tail_offset, std::string(kSectorBytes - tail_offset, 0));
    sectors_.erase(sectors_.lower_bound((new_size + kSectorBytes - 1) / kSectorBytes),
                   sectors_.end());
    size_ = new_size;
    has_lost_data = true;
  }
  const bool has_scrambled_block = scramble_written_blocks(random, scramble_probability);
  sync();
  return {.has_lost_write = has_lost_data, .has_scrambled_block = has_scrambled_block};
}

bool FileContents::scramble_written_blocks(SeededRandom& random, double probability) {
  bool has_scrambled_block = false;
  for (const uint64_t block : std::exchange(written_blocks_, {})) {
    const uint64_t offset = block * kDiskBlockBytes;
    if (offset >= size_ || !random.generate_bool(probability)) continue;
    std::string bytes(std::min<uint64_t>(kDiskBlockBytes, size_ - offset), '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random.generate_bits()); });
    write(offset, bytes);
    has_scrambled_block = true;
  }
  return has_scrambled_block;
}

void FileContents::flip_bit(uint64_t offset, SeededRandom& random) {
  SUBSPACE_CHECK(offset < size_);
  const Sector sector = get_sector(offset / kSectorBytes);
  auto corrupted = std::make_shared<SectorBytes>(sector ? *sector : SectorBytes{});
  (*corrupted)[offset % kSectorBytes] ^= static_cast<char>(1 << random.generate_below(8));
  set_sector(offset / kSectorBytes, std::move(corrupted));
}

uint64_t FileContents::choose_offset_in_nonzero_sector(SeededRandom& random) const {
  const uint64_t start = random.choose_element(sectors_).first * kSectorBytes;
  return start + random.generate_below(std::min<uint64_t>(kSectorBytes, size_ - start));
}

FileContents::Sector FileContents::get_sector(uint64_t index) const {
  const auto entry = sectors_.find(index);
  return entry == sectors_.end() ? nullptr : entry->second;
}

void FileContents::set_sector(uint64_t index, Sector sector) {
  if (sector) {
    sectors_[index] = std::move(sector);
  } else {
    sectors_.erase(index);
  }
}

void FileContents::write_sector(uint64_t index, size_t offset, std::string_view bytes) {
  static constexpr SectorBytes kZeros{};
  if (auto unwritten = unwritten_sectors_.extract(index)) {
    dirty_sectors_[index].push_back(std::move(unwritten.mapped()));
  }
  Sector previous = get_sector(index);
  const SectorBytes& previous_bytes = previous ? *previous : kZeros;
  if (bytes == std::string_view(previous_bytes.data() + offset, bytes.size())) return;

  auto sector = std::make_shared<SectorBytes>(previous_bytes);
  bytes.copy(sector->data() + offset, bytes.size());
  dirty_sectors_[index].push_back(std::move(previous));
  set_sector(index, *sector == kZeros ? nullptr : std::move(sector));
}

void FileContents::evict_unwritten_sectors() {
  for (auto& [index, sector] : unwritten_sectors_) set_sector(index, std::move(sector));
  unwritten_sectors_.clear();
}

}  // namespace subspace
