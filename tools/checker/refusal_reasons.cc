#include "checker/refusal_reasons.h"

#include <algorithm>
#include <functional>

#include "checker/authority_check.h"
#include "checker/checks.h"
#include "checker/clock_check.h"
#include "checker/operator_flags.h"

namespace subspace::checker {
namespace {

using GoodsList = google::protobuf::RepeatedPtrField<v1::Goods>;

bool lacks_goods(const v1::VesselAttributes& attributes, const GoodsList& lot, uint32_t lot_count) {
  return std::ranges::any_of(lot, [&](const v1::Goods& goods) {
    const auto held = std::ranges::find(attributes.cargo(), goods.good_id(), &v1::Goods::good_id);
    return held == attributes.cargo().end() ||
           held->quantity() / std::max(lot_count, 1U) < goods.quantity();
  });
}

bool has_foreign_module(const v1::VesselAttributes& attributes) {
  return std::ranges::any_of(attributes.modules(), [&](const v1::Module& module) {
    return module.owner_id() != attributes.owner_id();
  });
}

class RefusalReasons {
 public:
  RefusalReasons(const Run& run, const Outcome& request, const Read& frame)
      : run_(run),
        request_(request),
        content_(request.is_update ? v1::Request::default_instance()
                                   : static_cast<const SentRequest&>(request).content),
        player_(run.players.at(request.player_id)),
        read_(frame) {
    read_.barrier = request.sent_at;
    read_.lag_ms = frame.time - request.time_when_sent;
  }

  bool can_be_true(v1::ErrorCode code) const {
    switch (code) {
      case v1::INVALID_STAMP:
        return can_stamp_be_invalid();
      case v1::TARGET_IN_PAST:
        return can_target_be_in_past();
      case v1::TARGET_TOO_LATE:
        return content_.sync().has_max_time();
      case v1::WARPING:
        return can_be_warping();
      case v1::PILOTED:
        return can_have_other_pilot();
      case v1::UNREACHABLE:
      case v1::CRASHED:
        return can_violate_authority(run_, request_, code, read_);
      case v1::PERMISSION_DENIED:
        if (content_.has_purchase() && can_suspension_be(run_, content_.purchase(), true,
                                                         request_.sent_at, read_.received_at)) {
          return true;
        }
        [[fallthrough]];
      case v1::TOO_FAR_AHEAD:
        return get_named_vessels(request_).empty() || can_lack_ownership();
      case v1::DOCKED:
        if (content_.has_find_approaches())
          return can_have(content_.find_approaches().vessel_id(), &v1::VesselAttributes::host_id);
        return can_any_vessel_have([&](const v1::VesselAttributes& attributes) {
          return attributes.host_id() != 0 || !attributes.occupied_ports().empty() ||
                 (content_.has_remove() && has_foreign_module(attributes));
        });
      case v1::NOT_DOCKED:
        if (content_.has_merge()) {
          return can_have(content_.merge().visitor_id(), [&](const v1::VesselAttributes& visitor) {
            return visitor.host_id() != content_.merge().host_id();
          });
        }
        if (content_.has_detach() || content_.has_set_docked_state())
          return can_any_vessel_have(std::not_fn(&v1::VesselAttributes::host_id));
        return can_have(content_.undock().visitor_id(), [&](const v1::VesselAttributes& visitor) {
          return visitor.host_id() != content_.undock().host_id();
        });
      case v1::PORT_OCCUPIED:
        return can_port_be_occupied();
      case v1::INSUFFICIENT_GOODS:
        return can_lack_goods();
      default:
        return true;
    }
  }

  bool can_lack_module_or_offer() const {
    if (const v1::Split& split = content_.split(); split.module_id() != 0) {
      return can_have(split.vessel_id(), [&](const v1::VesselAttributes& attributes) {
        return std::ranges::count(attributes.modules(), split.module_id(),
                                  &v1::Module::module_id) == 0;
      });
    }
    if (!content_.has_purchase()) return false;
    const v1::Purchase& purchase = content_.purchase();
    const Vessel* station = run_.find_vessel(purchase.station_id());
    if (station == nullptr) return true;
    const Candidates candidates = find_candidates(run_, *station, read_);
    return candidates.can_be_absent ||
           std::ranges::any_of(candidates.versions, &Version::is_removal) ||
           can_have(station->id, [&](const v1::VesselAttributes& attributes) {
             return std::ranges::none_of(attributes.vendor_offers(), [&](const v1::Offer& offer) {
               return have_equal_terms(offer, purchase.offer());
             });
           });
  }

 private:
  using Predicate = std::function<bool(const v1::VesselAttributes&)>;

  // Whether the vessel may have had matching attributes when the request was decided.
  bool can_have(uint64_t vessel_id, const Predicate& matches) const {
    const Vessel* vessel = run_.find_vessel(vessel_id);
    if (vessel_id == 0 || vessel == nullptr) return false;
    const Candidates candidates = find_candidates(run_, *vessel, read_);
    return candidates.has_gap ||
           std::ranges::any_of(candidates.versions, [&](const Version& version) {
             return version.message == nullptr || matches(version.message->attributes());
           });
  }

  bool can_any_vessel_have(const Predicate& matches) const {
    return std::ranges::any_of(get_named_vessels(request_),
                               [&](uint64_t vessel_id) { return can_have(vessel_id, matches); });
  }

  bool can_lack_ownership() const {
    if (can_have(content_.purchase().station_id(), [](const v1::VesselAttributes& station) {
          return std::ranges::any_of(station.vendor_offers(), &v1::Offer::player_id);
        })) {
      return true;
    }
    return can_any_vessel_have([&](const v1::VesselAttributes& attributes) {
      // An offer to one player is closed to its owner too.
      return attributes.owner_id() != request_.player_id ||
             (content_.has_trade() &&
              std::ranges::any_of(attributes.offers(), &v1::Offer::player_id));
    });
  }

  bool can_port_be_occupied() const {
    const v1::Dock& dock = content_.dock();
    return can_have(dock.host_id(), [&](const v1::VesselAttributes& host) {
      return dock.has_port()
                 ? std::ranges::count(host.occupied_ports(), dock.port(), &v1::OccupiedPort::port) +
                           std::ranges::count(host.modules(), dock.port(), &v1::Module::port) >
                       0
                 : std::cmp_equal(host.occupied_ports_size() + host.modules_size(),
                                  host.port_count());
    });
  }

  bool can_lack_goods() const {
    const auto can_lack = [&](uint64_t vessel_id, const GoodsList& lot, uint32_t lot_count) {
      return can_have(vessel_id, [&](const v1::VesselAttributes& attributes) {
        return lacks_goods(attributes, lot, lot_count);
      });
    };
    const v1::Trade& trade = content_.trade();
    return can_lack(trade.host_id(), trade.offer().gives(), trade.lot_count()) ||
           can_lack(trade.visitor_id(), trade.offer().takes(), trade.lot_count()) ||
           can_lack(content_.separate().vessel_id(), content_.separate().part().cargo(), 1) ||
           can_lack(content_.split().vessel_id(), content_.split().cargo(), 1) ||
           can_lack(content_.purchase().vessel_id(), content_.purchase().offer().takes(),
                    content_.purchase().lot_count()) ||
           can_lack(content_.discard_cargo().vessel_id(), content_.discard_cargo().goods(), 1);
  }

  bool can_have_other_pilot() const {
    const auto is_from_other_player = [&](const SentRequest* sent) {
      return sent->player_id != request_.player_id && sent->player_id != 0 && can_precede(*sent);
    };
    return std::ranges::any_of(get_named_vessels(request_), [&](uint64_t vessel_id) {
      const Vessel& vessel = *run_.find_vessel(vessel_id);
      return vessel.creation == nullptr || is_from_other_player(vessel.creation) ||
             std::ranges::any_of(vessel.requests, [&](const SentRequest* sent) {
               return sent->content.has_take_control() && is_from_other_player(sent);
             });
    });
  }

  bool can_stamp_be_invalid() const {
    const std::optional<int64_t> stamp = get_client_stamp(request_);
    if (!stamp) return false;
    // Before a login, the account may not have existed, or its clock may have stood still.
    const bool precedes_login =
        std::ranges::any_of(player_.connections, [&](const Connection* connection) {
          return connection->login_sent_at <= read_.received_at && *stamp < connection->first_time;
        });
    return precedes_login || *stamp > request_.time_when_sent ||
           *stamp < read_.time - run_.settings.max_stamp_age_ms() ||
           can_be_moved_by_operator(run_, request_.player_id, read_.received_at) ||
           std::ranges::any_of(
               player_.clock_requests,
               [&](const SentRequest* sent) {
                 return sent->content.has_sync() && can_precede(*sent) &&
                        (sent->is_unknown() || sent->reply.clock().time() > *stamp);
               });
  }

  bool can_target_be_in_past() const {
    if (content_.has_warp()) {
      return content_.warp().has_stop_time() && content_.warp().stop_time() <= read_.time;
    }
    if (!content_.sync().has_subspace_id()) return content_.has_sync();
    return content_.sync().subspace_id() < get_max_subspace(player_, read_.received_at);
  }

  bool can_be_warping() const {
    return std::ranges::any_of(player_.clock_requests, [&](const SentRequest* sent) {
      const v1::Clock& clock = sent->reply.clock().clock();
      return can_precede(*sent) &&
             (sent->is_unknown() || clock.is_open_ended() ||
              (clock.rate() > 1 && clock.stop_time() >= request_.time_when_sent));
    });
  }

  // Whether `other` may have taken effect before the refusal.
  bool can_precede(const SentRequest& other) const {
    return !other.is_refused && other.sent_at <= read_.received_at;
  }

  const Run& run_;
  const Outcome& request_;
  // Empty for an update.
  const v1::Request& content_;
  const Player& player_;
  Read read_;
};

}  // namespace

bool can_reason_be_true(const Run& run, const Outcome& request, v1::ErrorCode code,
                        const Read& frame) {
  return RefusalReasons(run, request, frame).can_be_true(code);
}

bool can_lack_module_or_offer(const Run& run, const Outcome& request, const Read& frame) {
  return RefusalReasons(run, request, frame).can_lack_module_or_offer();
}

}  // namespace subspace::checker
