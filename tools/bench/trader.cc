#include "bench/trader.h"

#include "bench/vessels.h"

namespace subspace::bench {
namespace {

// Within the default trade_distance_m and daily_goods_allowance.
constexpr double kMaxOffsetM = 500;
constexpr uint32_t kPaymentCount = 50'000;

}  // namespace

void Trader::set_rate(double trades_per_second, MonotonicTime time) {
  ++rate_number_;
  launch_visitor(time);
  if (trades_per_second == 0) return;
  const double interval_s = std::min(1 / trades_per_second, 1e8);
  interval_ = to_duration(interval_s);
  schedule_trade(time + to_duration(session_.get_random().draw_fraction() * interval_s));
}

void Trader::schedule_trade(MonotonicTime time) {
  session_.schedule_task(time, [this, number = rate_number_](MonotonicTime trade_time) {
    if (number != rate_number_) return;
    schedule_trade(trade_time + interval_);
    pilot_.run_when_ready(trade_time, std::bind_front(&Trader::send_trade, this));
  });
}

void Trader::launch_visitor(MonotonicTime time) {
  if (std::exchange(visitor_owner_, session_.get_player_id()) == session_.get_player_id()) return;
  visitor_ = {};
  const Plan& plan = session_.get_plan();
  Random& random = session_.get_random();
  const Motion motion = plan.sites[plan.get_hot_site_index()].make_parked_motion(
      session_.get_client().get_stamp(), random.draw_vector(kMaxOffsetM), 0);
  session_.send_request(draw_visitor_launch(plan.scenario.universe, motion, kPaymentCount, random),
                        time, [this](const v1::Reply& reply) {
                          visitor_ = VesselId(reply.write().vessel_id());
                          if (reply.has_error()) visitor_owner_ = {};
                        });
}

void Trader::send_trade(MonotonicTime time) {
  launch_visitor(time);
  if (visitor_ == VesselId()) return;
  session_.send_request(
      make_station_trade(visitor_, session_.get_environment().ids.stations.back()), time);
}

}  // namespace subspace::bench
