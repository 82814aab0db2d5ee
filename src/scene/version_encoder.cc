#include "scene/version_encoder.h"

namespace subspace {

size_t VersionEncoder::encode(const Version& version, internal::EncodedVersion& message) {
  CacheEntry& entry = cache_[version.vessel.value % cache_.size()];
  if (entry.vessel != version.vessel || entry.sequence != version.sequence) {
    entry.vessel = version.vessel;
    entry.sequence = version.sequence;
    encode_version_without_attributes(version, scratch_);
    scratch_.SerializeToString(&entry.encoded);
  }
  message.set_version(entry.encoded);
  message.set_attributes(version.attributes->get_encoded());
  message.set_pair_time(version.pair_time.value);
  return message.version().size() + message.attributes().size();
}

}  // namespace subspace
