#pragma once

#include <cstdint>
#include <string_view>

#include "checker/digest.h"

// A stream is kStreamMagic, the format version, and blocks (block_codec.h) of whole entries. An
// entry is its type, the connection's index, the microseconds since the previous entry, and a body.
// Integers are varints, except ids and hashes. Frequent messages have an encoding of their own; the
// rest are compacted protobuf.

namespace subspace::checker {

inline constexpr std::string_view kStreamMagic = "subspace-record\n";
inline constexpr uint64_t kStreamFormatVersion = 4;
// It differs only in having no repeated versions.
inline constexpr uint64_t kOldestStreamFormatVersion = 3;

enum class EntryType : uint8_t {
  // A v1::Login without its token. Connections are indexed in the order of these entries.
  kLogin = 1,
  kReadBackLogin = 2,
  kUpdate = 3,
  // Any other v1::Request.
  kRequest = 4,
  // The change of universe_time on the connection, and FrameFields up to kEnd.
  kFrame = 5,
};

enum class FrameField : uint8_t {
  kEnd = 0,
  kWelcome = 1,
  kClock = 2,
  kView = 3,
  kTrackedVersion = 4,
  // A v1::WriteResult that has only a sequence.
  kUpdateAcknowledgement = 5,
  kReply = 6,
  kChatMessage = 7,
  kChatRedaction = 8,
  kDisconnect = 9,
  // An update that a read-back listed. It is left out of the reply, and its stamp is relative to
  // that of the stream's previous one.
  kRetainedUpdate = 10,
  // Follows the kView that it belongs to.
  kViewDegradation = 11,
};

// The first byte of a view holds the v1::ViewStatus above these bits.
inline constexpr uint64_t kViewIsLanding = 1;
inline constexpr uint64_t kViewIsCut = 2;
inline constexpr int kViewStatusShift = 2;

// The first byte of a version holds the v1::WriteKind above these bits.
inline constexpr uint64_t kVersionHasAttributes = 1;
inline constexpr uint64_t kVersionHasEventHash = 2;
inline constexpr int kVersionKindShift = 2;
// A first varint from this value on is the whole entry. It repeats the version that is as many
// before the stream's newest as the varint exceeds this value. Repetitions do not count.
inline constexpr uint64_t kFirstRepetition = 256;
// How many of the newest versions can be repeated.
inline constexpr uint64_t kRepetitionWindow = 1 << 16;

// The flags of an update. With a plan, a v1::FlightPlan follows its motion.
inline constexpr uint64_t kUpdateIsLanded = 1;
inline constexpr uint64_t kUpdateHasPlan = 2;

// Wraps around, so that any two times have a difference.
inline int64_t subtract_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

// Subtracts the position and velocity of `motion` from those of `base`. It is its own inverse.
inline Motion subtract_from(const Motion& base, Motion motion) {
  for (size_t axis = 0; axis < 3; ++axis) {
    motion.position[axis] = subtract_wrapping(base.position[axis], motion.position[axis]);
    motion.velocity[axis] = subtract_wrapping(base.velocity[axis], motion.velocity[axis]);
  }
  return motion;
}

}  // namespace subspace::checker
