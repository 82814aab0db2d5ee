#pragma once

#include <memory>

#include "bench/bot_network.h"
#include "bench/definition_downloader.h"
#include "bench/group_moves.h"
#include "bench/landing_meter.h"
#include "bench/pipelined_writer.h"
#include "bench/tour.h"
#include "bench/trader.h"
#include "bench/vessel_actions.h"
#include "bench/view_meter.h"
#include "client/frame_parser.h"

namespace subspace::bench {

// One simulated player. It logs in and out, schedules its cohort's actions and steps, and passes
// what its client receives to the meters.
class Bot final : private ClientListener, private ClientObserver, private FrameParser {
 public:
  // All traffic is also passed to `observer`, unless it is null.
  Bot(BotEnvironment& environment, const BotPlan& plan, Meter& meter, Network& network,
      ClientObserver* observer);

  // Does nothing if the cohort has its own login time.
  void schedule_ramp_login(MonotonicTime ramp_start_time);
  // Schedules everything that the scenario times relative to the start of the measurement.
  void schedule_scenario(MonotonicTime start_time);
  // Call it once a second.
  void take_samples(MonotonicTime now);
  // A hint that take_samples() follows, with the levels of FrameParser::prefetch_state().
  void prefetch_samples(int level) const;

  // True if a reply, or a view that was due by `end_time`, is outstanding.
  bool is_waiting(MonotonicTime end_time) const;
  // Disconnects, and counts what is outstanding as infinite waits.
  void finish_run(MonotonicTime end_time);

 private:
  void schedule_login(MonotonicTime time);
  void log_in(MonotonicTime time);
  void log_out(MonotonicTime time);
  void leave_game(MonotonicTime time);
  void send_logout_when_idle();
  void change_account();
  void start_playing();
  void schedule_action(MonotonicTime previous_time);
  void run_action(Action action, MonotonicTime time);
  void schedule_step(const Step& step, MonotonicTime time);
  void run_step(const Step& step, MonotonicTime time);

  void on_welcome(const v1::Welcome& welcome) override;
  void on_clock_change(const Clock& clock) override;
  void on_view_update(const v1::ViewUpdate& update) override;
  void on_chat_message(const v1::ChatMessage& message) override;
  void on_connection_lost(const v1::Error& reason) override;
  void on_close(const v1::Error& reason) override;

  void on_connection_open(uint64_t number, std::string_view address) override;
  void on_frame_sent(uint64_t number, const v1::ClientFrame& frame,
                     std::string_view bytes) override;
  void on_frame_received(uint64_t number, const v1::ServerFrame& frame,
                         std::string_view bytes) override;
  void on_connection_close(uint64_t number, const v1::Error& reason) override;

  StatusOr<v1::ServerFrame*> parse_frame(std::string_view bytes,
                                         StackMessage<v1::ServerFrame>& storage) override;
  void prefetch_state(int level) const override;

  BotNetwork network_;
  ClientObserver* observer_;
  Session session_;
  Pilot pilot_{session_};
  VesselActions vessel_actions_{session_, pilot_};
  GroupMoves group_moves_{session_, pilot_};
  Tour tour_{session_, pilot_};
  Trader trader_{session_, pilot_};
  LandingMeter landing_meter_{session_};
  ViewDecoder view_decoder_{session_.get_environment().decoding};
  ViewMeter view_meter_;
  std::unique_ptr<PipelinedWriter> writer_;
  std::unique_ptr<DefinitionDownloader> downloader_;
  MonotonicTime frame_time_;
  uint32_t sample_count_ = 0;
  uint64_t newest_connection_number_ = 0;
  bool has_started_ = false;
  bool is_logging_out_ = false;
  bool stays_offline_ = false;
};

}  // namespace subspace::bench
