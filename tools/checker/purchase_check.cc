#include <algorithm>

#include "checker/checks.h"
#include "checker/operator_flags.h"
#include "checker/visibility.h"

namespace subspace::checker {

bool have_equal_terms(const v1::Offer& first, const v1::Offer& second) {
  const auto to_comparable = [](const v1::Offer& offer) {
    std::map<uint32_t, std::pair<uint64_t, uint64_t>> quantities;
    for (const v1::Goods& goods : offer.gives())
      quantities[goods.good_id()].first = goods.quantity();
    for (const v1::Goods& goods : offer.takes())
      quantities[goods.good_id()].second = goods.quantity();
    return std::pair(offer.offer_id(), quantities);
  };
  return to_comparable(first) == to_comparable(second);
}

void check_purchase(const Run& run, const Version& purchase, Findings& findings) {
  const Vessel* station = run.find_vessel(purchase.message->partner_id());
  const Version* version =
      station == nullptr ? nullptr : station->find_version(purchase.message->partner_sequence());
  // Cleanup may have dropped it.
  if (version == nullptr) return;
  if (version->stamp > purchase.stamp) {
    findings.report(kNoFuture, "{} read {}", describe(purchase), describe(*version));
    return;
  }
  if (version->motion != nullptr) {
    Version at_purchase = *version;
    at_purchase.stamp = purchase.stamp;
    at_purchase.kind = purchase.kind;
    at_purchase.write = nullptr;
    check_range(run, purchase, at_purchase, findings);
  }
  if (purchase.write == nullptr || !purchase.write->is_acknowledged()) return;
  const auto& sent = *static_cast<const SentRequest*>(purchase.write);
  check_freshness(run, *version,
                  {"purchase", sent.player_id, purchase.stamp, sent.acknowledged_at, sent.sent_at},
                  findings);
  if (!can_suspension_be(run, sent.content.purchase(), false, sent.sent_at, sent.acknowledged_at))
    findings.report(kWriteRules, "{} purchased a suspended offer", describe(sent));
  if (version->message == nullptr) return;
  findings.add_count("purchases");
  if (station->versions.back().stamp > purchase.stamp)
    findings.add_count("purchases_behind_a_write");
  const auto is_accepted = [&](const v1::Offer& offer) {
    return have_equal_terms(offer, sent.content.purchase().offer()) &&
           (offer.player_id() == 0 || offer.player_id() == sent.player_id);
  };
  if (version->is_removal() ||
      std::ranges::none_of(version->message->attributes().vendor_offers(), is_accepted)) {
    findings.report(kWriteRules, "{} matches no vendor offer of {}", describe(sent),
                    describe(*version));
  }
}

}  // namespace subspace::checker
