#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "auth/signing_key.h"

namespace subspace {

struct ProviderKey {
  // The member `kid`. Empty if it is absent.
  std::string id;
  SigningKey key;
};

// The RS256 and ES256 signature keys of a JSON Web Key Set (RFC 7517). Other keys are skipped.
// Fails if none remains, or more than 32.
StatusOr<std::vector<ProviderKey>> parse_key_set(std::string_view json);

// The keys of an identity provider, which a fetcher replaces and all loops read. Thread-safe.
class ProviderKeys {
 public:
  using Keys = std::shared_ptr<const std::vector<ProviderKey>>;

  Keys get_keys() const;
  void set_keys(std::vector<ProviderKey> keys);

  // For a token that none of `tried_keys` verifies. Returns false if those are known to be current,
  // and otherwise asks for a fetch, unless newer keys have arrived.
  bool request_fetch(const Keys& tried_keys);
  bool take_fetch_request();
  void set_current(bool is_current);

 private:
  mutable std::mutex mutex_;
  Keys keys_ = std::make_shared<const std::vector<ProviderKey>>();
  bool is_current_ = false;
  bool is_fetch_requested_ = false;
};

}  // namespace subspace
