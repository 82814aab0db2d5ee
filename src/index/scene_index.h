#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/hash_map.h"
#include "index/probe_table.h"

namespace subspace {

struct SceneMatch {
  friend bool operator==(const SceneMatch&, const SceneMatch&) = default;

  uint64_t key = 0;
  UniverseTime first_contact;
};

// The reverse of the orbit index: the tubes of open scenes, each with a window of seconds to
// minutes, queried with the tube of one vessel. Not thread-safe. `system` must outlive it.
class SceneIndex {
 public:
  explicit SceneIndex(const SolarSystem& system);
  ~SceneIndex();

  // `key` is the caller's identifier. An earlier tube with the same key is replaced.
  void insert_scene(uint64_t key, const Tube& tube);
  // Does nothing if `key` is absent.
  void erase_scene(uint64_t key);
  size_t get_scene_count() const { return scenes_.size(); }

  // The scenes that meet any of `tubes`, in key order. `tubes` are in time order, and `envelope`
  // contains them all; the last interval may be open-ended. Scenes for which `is_skipped` returns
  // true are left out untested.
  std::vector<SceneMatch> find_matches(const Tube& envelope, std::span<const Tube> tubes,
                                       absl::FunctionRef<bool(uint64_t key)> is_skipped) const;
  std::vector<SceneMatch> find_matches(const Tube& tube) const {
    return find_matches(tube, {&tube, 1}, [](uint64_t) { return false; });
  }

 private:
  struct Scene;

  // At least the scenes that `tube` meets, some of them repeatedly.
  SceneCandidates find_candidates(const Tube& tube) const;

  const SolarSystem& system_;
  HashMap<uint64_t, std::unique_ptr<Scene>> scenes_;
  // Indexed by body id.
  std::vector<std::vector<ProbeTable>> probes_;
};

}  // namespace subspace
