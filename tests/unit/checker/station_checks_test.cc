#include "checker_fixture.h"

namespace subspace::checker {
namespace {

constexpr const char* kTerms = "offer_id: 1 gives { good_id: 1 quantity: 2 }";

// Vessel 7 is docked to vessel 8.
class MergeTest : public CheckerTest {
 protected:
  MergeTest() {
    versions_ = {get_launch(), launch_vessel(8, 0), make_paired_version(7, 8, "DOCK", "host_id: 8"),
                 make_paired_version(8, 7, "DOCK", "occupied_ports { visitor_id: 7 }")};
    call(1, "dock { visitor_id: 7 host_id: 8 }",
         "write { vessel_id: 7 sequence: 2 stamp: 2000 partner_sequence: 2 }");
    call(1, "merge { visitor_id: 7 host_id: 8 }",
         "write { vessel_id: 7 sequence: 3 stamp: 2000 partner_sequence: 3 }");
    add_half(7, 8, "REMOVE", "", 10);
  }

  void add_half(uint64_t vessel_id, uint64_t partner_id, const char* kind,
                const std::string& attributes, int quantity) {
    const std::string event = fmt::format(
        "write_kind: WRITE_KIND_{} actor_id: 1 partner_id: {} partner_sequence: 3 state_age_ms: "
        "1000",
        kind, partner_id);
    versions_.push_back({vessel_id, 3, 2000, 0, event, attributes, quantity});
  }

  void add_host_half(const std::string& module, int quantity = 20) {
    add_half(8, 7, "MERGE", fmt::format("modules {{ first_port: 1 port_count: 1 {} }}", module),
             quantity);
    versions_.back().port_count = 2;
  }

  // Completes the merge, splits the module off again, and returns the part's version.
  TestVersion& add_split() {
    add_host_half("module_id: 7 owner_id: 1");
    call(1, "split { vessel_id: 8 module_id: 7 payload: 'p' cargo { good_id: 1 quantity: 5 } }",
         "write { vessel_id: 9 sequence: 1 stamp: 2000 partner_sequence: 4 }");
    constexpr const char* kSplit = "write_kind: WRITE_KIND_SPLIT actor_id: 1 ";
    versions_.push_back(
        {8, 4, 2000, 0,
         fmt::format("{} partner_id: 9 partner_sequence: 1 state_age_ms: 1000", kSplit), "", 15});
    versions_.push_back(
        {9, 1, 2000, 0, fmt::format("{} partner_id: 8 partner_sequence: 4", kSplit), "", 5});
    return versions_.back();
  }

  // The operator renames `module_id` of vessel 8. Its version has the last two names.
  void add_rename(uint64_t module_id, const char* requested_name, const char* module_name,
                  const char* vessel_name) {
    TestVersion renamed = versions_.back();
    ++renamed.sequence;
    renamed.event = "write_kind: WRITE_KIND_RENAME state_age_ms: 1000";
    renamed.attributes = fmt::format(
        "modules {{ first_port: 1 port_count: 1 module_id: 7 owner_id: 1 name: '{}' }} name: '{}'",
        module_name, vessel_name);
    log_in(kOperator, 0);
    call(kOperator,
         fmt::format(
             "operator_request {{ rename_vessel {{ vessel_id: 8 module_id: {} name: '{}' }} }}",
             module_id, requested_name),
         "operator_result {" + renamed.to_text() + "}");
    versions_.push_back(renamed);
  }

  std::vector<TestVersion> versions_;
};

INSTANTIATE_TEST_SUITE_P(Histories, MergeTest, testing::Bool());

TEST_P(MergeTest, HostGainsExactlyTheVisitorsCargo) {
  add_host_half("module_id: 7 owner_id: 1", is_faulty() ? 21 : 20);
  expect_violations({"conservation"}, versions_);
}

TEST_P(MergeTest, ModuleKeepsItsOwner) {
  add_host_half(fmt::format("module_id: 7 owner_id: {}", is_faulty() ? 2 : 1));
  expect_violations({"conservation"}, versions_);
}

TEST_P(MergeTest, SplitReturnsThePortsOfTheModule) {
  add_split().port_count = is_faulty() ? 2 : 1;
  expect_violations({"conservation"}, versions_);
}

TEST_P(MergeTest, PartHasThePrivacyOfItsParent) {
  add_split().attributes = is_faulty() ? "access { is_unlisted: true }" : "";
  expect_violations({"write-rules"}, versions_);
}

TEST_P(MergeTest, OnlyAnotherPlayersModulePreventsARemoval) {
  add_host_half("module_id: 7 owner_id: 1");
  TestVersion station = launch_vessel(9, 0);
  station.attributes =
      fmt::format("modules {{ module_id: 5 first_port: 1 owner_id: {} }}", is_faulty() ? 1 : 2);
  versions_.push_back(station);
  call(1, "remove { vessel_id: 9 }", "error { code: DOCKED }");
  expect_violations({"true-refusal"}, versions_);
}

TEST_P(MergeTest, OperatorRenamesOnlyTheRequestedName) {
  add_host_half("module_id: 7 owner_id: 1");
  add_rename(7, "a", "a", is_faulty() ? "a" : "");
  expect_violations({"write-rules"}, versions_);
}

TEST_P(MergeTest, RenameOfAModuleToItsCurrentNameKeepsTheVesselsName) {
  add_host_half("module_id: 7 owner_id: 1");
  add_rename(7, "", "", is_faulty() ? "b" : "");
  expect_violations({"write-rules"}, versions_);
}

TEST_P(MergeTest, RenameOfAVesselToItsCurrentNameKeepsTheModulesName) {
  add_host_half("module_id: 7 owner_id: 1");
  add_rename(0, "", is_faulty() ? "b" : "", "");
  expect_violations({"write-rules"}, versions_);
}

TEST_P(MergeTest, RenameThatWasNeverAppliedDoesNotClaimAnotherRename) {
  add_host_half("module_id: 7 owner_id: 1");
  log_in(kOperator, 0);
  call(kOperator, "operator_request { rename_vessel { vessel_id: 8 } }",
       "error { code: OUTCOME_UNKNOWN }");
  add_rename(7, "a", "a", is_faulty() ? "b" : "");
  expect_violations({"write-rules"}, versions_);
}

// Vessel 8 is a vendor.
class PurchaseTest : public CheckerTest {
 protected:
  void launch_vendor(int64_t offset_m) {
    versions_ = {get_launch(), launch_vessel(8, offset_m)};
    versions_.back().attributes = fmt::format("vendor_offers {{ {} }}", kTerms);
  }

  void send_purchase(const std::string& terms, const std::string& reply) {
    call(
        1,
        fmt::format("purchase {{ vessel_id: 7 station_id: 8 lot_count: 1 offer {{ {} }} }}", terms),
        reply);
  }

  // `verb` is "add" or "remove".
  void change_suspension(const char* verb, uint64_t station_id) {
    log_in(kOperator, 0);
    call(kOperator,
         fmt::format("operator_request {{ change_settings {{ {}_suspended_offers {{ station_id: {} "
                     "offer_id: 1 }} }} }}",
                     verb, station_id),
         "operator_result {}");
  }

  void add_purchase(int quantity, const std::string& terms = kTerms) {
    send_purchase(terms, "write { vessel_id: 7 sequence: 2 stamp: 2000 partner_sequence: 1 }");
    versions_.push_back({7, 2, 2000, 0,
                         "write_kind: WRITE_KIND_PURCHASE actor_id: 1 partner_id: 8 "
                         "partner_sequence: 1 state_age_ms: 1000",
                         "", quantity});
  }

  std::vector<TestVersion> versions_;
};

INSTANTIATE_TEST_SUITE_P(Histories, PurchaseTest, testing::Bool());

TEST_P(PurchaseTest, BuyerGainsTheGoodsOfTheOffer) {
  launch_vendor(0);
  add_purchase(is_faulty() ? 13 : 12);
  expect_violations({"conservation"}, versions_);
}

TEST_P(PurchaseTest, OfferIsTheStations) {
  launch_vendor(0);
  const int quantity = is_faulty() ? 3 : 2;
  add_purchase(10 + quantity,
               fmt::format("offer_id: 1 gives {{ good_id: 1 quantity: {} }}", quantity));
  expect_violations({"write-rules"}, versions_);
}

TEST_P(PurchaseTest, BuyerIsWithinRange) {
  launch_vendor(is_faulty() ? 2501 : 2500);
  add_purchase(12);
  expect_violations({"write-rules"}, versions_);
}

TEST_P(PurchaseTest, ReadReflectsAnAcknowledgedWriteToTheStation) {
  launch_vendor(0);
  const TestVersion update{8, 2, 1500, 5, "", versions_.back().attributes};
  if (is_faulty()) call(1, make_update(8, 1500, 5), "write { sequence: 2 }");
  add_purchase(12);
  if (!is_faulty()) call(1, make_update(8, 1500, 5), "write { sequence: 2 }");
  versions_.push_back(update);
  expect_violations({"complete-view"}, versions_);
}

TEST_P(PurchaseTest, SuspendedOfferSellsNothing) {
  launch_vendor(0);
  change_suspension("add", is_faulty() ? 8 : 9);
  add_purchase(12);
  expect_violations({"write-rules"}, versions_);
}

TEST_P(PurchaseTest, SuspensionAtAllStationsLastsUntilItsRemoval) {
  launch_vendor(0);
  change_suspension("add", 0);
  if (!is_faulty()) change_suspension("remove", 0);
  add_purchase(12);
  expect_violations({"write-rules"}, versions_);
}

TEST_P(PurchaseTest, EndedSuspensionRefusesNothing) {
  launch_vendor(0);
  change_suspension("add", 8);
  if (is_faulty()) change_suspension("remove", 8);
  send_purchase(kTerms, "error { code: PERMISSION_DENIED vessel_id: 8 }");
  expect_violations({"true-refusal"}, versions_);
}

TEST_P(PurchaseTest, OnlyAMissingOfferIsNotFound) {
  launch_vendor(0);
  send_purchase(is_faulty() ? kTerms : "offer_id: 2", "error { code: NOT_FOUND vessel_id: 8 }");
  expect_violations({"true-refusal"}, versions_);
}

}  // namespace
}  // namespace subspace::checker
