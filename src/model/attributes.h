#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "orbit/motion.h"
#include "subspace/v1/vessel.pb.h"

namespace subspace {

// The legs of a flight plan, in the space of one pointer.
class PlanLegs {
 public:
  PlanLegs() = default;
  explicit PlanLegs(const v1::FlightPlan& plan);

  std::span<const Motion> get_legs() const { return legs_ ? *legs_ : std::span<const Motion>(); }

 private:
  // Null without legs.
  std::unique_ptr<const std::vector<Motion>> legs_;
};

// The part of a version that only events change, shared by all updates up to the next event. It is
// held encoded, which is several times smaller than the message and is what clients are sent.
class Attributes {
 public:
  explicit Attributes(const v1::VesselAttributes& message);

  // Returns null if `encoded` is not a v1::VesselAttributes.
  static std::shared_ptr<const Attributes> parse(std::string_view encoded);

  v1::VesselAttributes decode() const;
  const std::string& get_encoded() const { return encoded_; }

  PlayerId get_owner() const { return owner_; }
  VesselId get_host() const { return host_; }
  bool is_docked() const { return host_ != VesselId(); }
  bool has_visitors() const { return has_visitors_; }
  v1::VesselKind get_kind() const { return static_cast<v1::VesselKind>(kind_); }
  // Whether the listings and searches of `reader`, who is zero for an operator, include the vessel.
  bool is_listed_for(PlayerId reader) const;
  std::span<const Motion> get_legs() const { return legs_.get_legs(); }

 private:
  std::string encoded_;
  PlayerId owner_;
  VesselId host_;
  PlanLegs legs_;
  bool has_visitors_;
  bool is_unlisted_;
  uint8_t kind_;
};

using AttributesPtr = std::shared_ptr<const Attributes>;

}  // namespace subspace
