#include "checker/digest.h"
#include "checker_fixture.h"

namespace subspace::checker {
namespace {

constexpr char kRequest[] = "get_view_definitions { vessel_ids: 7 }";

// Returns version `sequence` of vessel 7, which player 1 writes at time 2000.
TestVersion change_definition(RecordBuilder& record, uint64_t sequence, std::string_view content) {
  record.call(1, fmt::format("change_definition {{ vessel_id: 7 definition: '{}' }}", content),
              fmt::format("write {{ vessel_id: 7 sequence: {} stamp: 2000 }}", sequence));
  v1::VesselAttributes attributes;
  attributes.set_definition_hash(hash_definition(content));
  return {.vessel_id = 7,
          .sequence = sequence,
          .stamp = 2000,
          .event = "write_kind: WRITE_KIND_CHANGE_DEFINITION actor_id: 1 state_age_ms: 1000",
          .attributes = attributes.ShortDebugString()};
}

std::string make_batch(std::string_view content) {
  v1::Reply reply;
  v1::Definition& definition = *reply.mutable_definitions()->add_definitions();
  definition.set_hash(hash_definition(content));
  definition.set_content(std::string(content));
  return reply.ShortDebugString();
}

TEST_P(CheckerTest, DefinitionOfABatchIsNotFromFuture) {
  const TestVersion change = change_definition(*this, 2, "craft");
  log_in(2, is_faulty() ? 1999 : 2000);
  receive_landing(2, {is_faulty() ? get_launch() : change});
  call(2, kRequest, make_batch("craft"));
  expect_violations({"no-future"}, {get_launch(), change});
}

TEST_P(CheckerTest, DefinitionOfABatchMatchesItsHash) {
  log_in(2, 1000);
  receive_landing(2, {get_launch()});
  call(2, kRequest,
       fmt::format("definitions {{ definitions {{ content: '{}' }} }}", is_faulty() ? "x" : ""));
  expect_violations({"durable"}, {get_launch()});
}

TEST_P(CheckerTest, DefinitionOfABatchIsOfAVesselInView) {
  const TestVersion change = change_definition(*this, 2, "craft");
  log_in(2, 2000);
  if (!is_faulty()) receive_landing(2, {change});
  call(2, kRequest, make_batch("craft"));
  expect_violations({"complete-view"}, {get_launch(), change});
}

TEST_P(CheckerTest, DefinitionOfABatchWasNotSupersededBeforeTheRequest) {
  const TestVersion first = change_definition(*this, 2, "first");
  log_in(2, 2000);
  receive_landing(2, {first});
  const TestVersion second = change_definition(*this, 3, "second");
  if (is_faulty()) receive(2, "view {" + second.to_text() + "}");
  const uint64_t request_id = send(2, kRequest);
  if (!is_faulty()) receive(2, "view {" + second.to_text() + "}");
  receive(2, fmt::format("replies {{ request_id: {} {} }}", request_id, make_batch("first")));
  expect_violations({"complete-view"}, {get_launch(), first, second});
}

TEST_P(CheckerTest, DefinitionOfABatchIsNotAheadOfTheView) {
  const TestVersion first = change_definition(*this, 2, "first");
  log_in(2, 2000);
  receive_landing(2, {first});
  const TestVersion second = change_definition(*this, 3, "second");
  const uint64_t request_id = send(2, kRequest);
  if (!is_faulty()) receive(2, "view {" + second.to_text() + "}");
  receive(2, fmt::format("replies {{ request_id: {} {} }}", request_id, make_batch("second")));
  expect_violations({"complete-view"}, {get_launch(), first, second});
}

}  // namespace
}  // namespace subspace::checker
