#include "bench/pipelined_writer.h"

namespace subspace::bench {
namespace {

constexpr double kAccelerationMS2 = 5;
constexpr double kRemainingBurnS = 3600;

}  // namespace

PipelinedWriter::PipelinedWriter(Session& session)
    : session_(session),
      vessel_distribution_(session.get_imported_vessels().size(),
                           session.get_cohort().pipeline_zipf_exponent) {}

void PipelinedWriter::start_writing() {
  const std::vector<Site>& sites = session_.get_plan().sites;
  Random& random = session_.get_random();
  flights_.clear();
  for (const VesselId vessel : session_.get_imported_vessels()) {
    const Site& site = sites[random.draw_index(sites.size())];
    flights_.emplace_back(site, session_.get_client().get_stamp(), Random(random.draw_bits()));
    v1::TakeControl request;
    request.set_vessel_id(vessel.value);
    ++pending_control_count_;
    session_.send_request(request, session_.get_time(), [this](const v1::Reply&) {
      --pending_control_count_;
      fill_pipeline();
    });
  }
}

void PipelinedWriter::fill_pipeline() {
  if (pending_control_count_ > 0 || !session_.is_online() ||
      session_.get_environment().is_stopping) {
    return;
  }
  Client& client = session_.get_client();
  const MonotonicTime now = session_.get_time();
  for (; in_flight_count_ < session_.get_cohort().pipeline_depth; ++in_flight_count_) {
    const size_t index = vessel_distribution_.draw_index(session_.get_random());
    Flight& flight = flights_[index];
    flight.apply_thrust(client.get_stamp(), kAccelerationMS2,
                        session_.get_cohort().burn_turn_rate_rad_s, kRemainingBurnS);
    v1::Request& request = session_.prepare_update(
        session_.get_imported_vessels()[index], flight.get_motion(), flight.draw_attitude(), now);
    client.send_in_place(request, [this, now](const v1::Reply& reply) {
      session_.record_update_reply(reply, now);
      --in_flight_count_;
      fill_pipeline();
    });
  }
}

}  // namespace subspace::bench
