#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "record_builder.h"

namespace subspace::checker {

// A vessel landed `offset_m` from the north pole of Earth.
inline std::string make_state(int64_t offset_m) {
  return fmt::format(
      "state {{ motion {{ body_id: 4 is_landed: true x_mm: {} z_mm: 6371000000 }} payload: 'p' }}",
      offset_m * 1000);
}

inline std::string make_update(uint64_t vessel_id, int64_t stamp, int64_t offset_m,
                               const std::string& other_fields = "") {
  return fmt::format("update {{ vessel_id: {} stamp: {} {} {} }}", vessel_id, stamp,
                     make_state(offset_m), other_fields);
}

struct TestVersion {
  std::string to_text(const std::string& field = "versions") const {
    return fmt::format(
        "{} {{ vessel_id: {} sequence: {} stamp: {} {} {} attributes {{ owner_id: 1 "
        "port_count: {} cargo {{ good_id: 1 quantity: {} }} {} }} }}",
        field, vessel_id, sequence, stamp, make_state(offset_m), event, port_count, quantity,
        attributes);
  }

  uint64_t vessel_id = 0;
  uint64_t sequence = 0;
  int64_t stamp = 1000;
  int64_t offset_m = 0;
  std::string event;
  std::string attributes;
  int quantity = 10;
  int port_count = 1;
};

inline TestVersion make_paired_version(uint64_t vessel_id, uint64_t partner_id,
                                       const std::string& kind, const std::string& attributes,
                                       int quantity = 10) {
  return {vessel_id,
          2,
          2000,
          0,
          fmt::format("write_kind: WRITE_KIND_{} actor_id: 1 partner_id: {} partner_sequence: 2 "
                      "state_age_ms: 1000",
                      kind, partner_id),
          attributes,
          quantity};
}

// Each test runs twice: on a correct history, which must pass, and on one with a single fault,
// which must violate exactly the expected guarantees. Player 1 is at time 2000, and has launched
// vessel 7 with stamp 1000.
class CheckerTest : public testing::TestWithParam<bool>, public RecordBuilder {
 protected:
  CheckerTest() {
    log_in(1, 2000);
    launch_ = launch_vessel(7, 0);
  }

  static bool is_faulty() { return GetParam(); }

  TestVersion launch_vessel(uint64_t vessel_id, int64_t offset_m, bool is_acknowledged = true) {
    call(1,
         "launch { stamp: 1000 vessel { port_count: 1 cargo { good_id: 1 quantity: 10 }" +
             make_state(offset_m) + "}}",
         is_acknowledged
             ? fmt::format("write {{ vessel_id: {} sequence: 1 stamp: 1000 }}", vessel_id)
             : "error { code: OUTCOME_UNKNOWN }");
    return {vessel_id, 1, 1000, offset_m, "write_kind: WRITE_KIND_LAUNCH actor_id: 1"};
  }

  TestVersion update_vessel(uint64_t sequence, int64_t stamp, int64_t offset_m) {
    call(1, make_update(7, stamp, offset_m), fmt::format("write {{ sequence: {} }}", sequence));
    return {7, sequence, stamp, offset_m};
  }

  static std::string to_text(const std::vector<TestVersion>& versions) {
    std::string text;
    for (const TestVersion& version : versions) text += version.to_text();
    return text;
  }

  void receive_landing(uint64_t player_id, const std::vector<TestVersion>& versions,
                       const std::string& other_fields = "") {
    receive(player_id, "view { is_landing: true focus { vessel_id: 7 }" + to_text(versions) +
                           other_fields + "}");
  }

  void expect_violations(const std::set<std::string>& promises,
                         const std::vector<TestVersion>& retained, const std::string& status = "") {
    read_back(to_text(retained));
    EXPECT_EQ(find_violated_promises(status), is_faulty() ? promises : std::set<std::string>());
  }

  const TestVersion& get_launch() const { return launch_; }

 private:
  TestVersion launch_;
};

}  // namespace subspace::checker
