#include "client/client.h"

#include "client/flight_planning.h"
#include "model/protocol.h"
#include "model/reply.h"
#include "model/welcome.h"

namespace subspace {
namespace {

constexpr Duration kFirstDownloadAllowance = 4s;
// Longer than a failover. After a longer outage, all clients' queued updates would arrive at once.
constexpr Duration kMaxUpdateBacklogAge = 5s;

std::optional<UniverseTime> find_stamp(const v1::Request& request) {
  if (request.has_update()) return UniverseTime(request.update().stamp());
  if (request.has_launch()) return UniverseTime(request.launch().stamp());
  if (request.has_separate()) return UniverseTime(request.separate().stamp());
  return std::nullopt;
}

uint64_t get_updated_vessel_id(const v1::Request& request) {
  return request.update().expected_sequence() == 0 ? request.update().vessel_id() : 0;
}

v1::Error make_replaced_error() {
  return make_error(v1::UNAVAILABLE, "a later request has replaced this one");
}

v1::Error make_closed_error(const v1::Error& close_reason) {
  return close_reason.code() != v1::ERROR_CODE_UNSPECIFIED
             ? close_reason
             : make_error(v1::UNAVAILABLE, "the client is closed");
}

}  // namespace

Client::Client(EventLoop& loop, Network& network, ClientOptions options, ClientListener* listener)
    : loop_(loop),
      options_(std::move(options)),
      listener_(listener != nullptr ? listener : &null_listener_),
      subscriptions_(options_.focus),
      view_(options_.mirrors_view ? std::make_unique<ViewMirror>() : nullptr),
      link_(loop, network, options_, *this),
      flush_timer_(loop, [this](Duration) { flush_requests(); }),
      tasks_(loop) {}

const v1::Error& Client::get_last_error() const {
  return is_closed() ? *close_reason_ : link_.get_last_error();
}

const ViewMirror& Client::get_view() const {
  SUBSPACE_CHECK(options_.mirrors_view);
  return *view_;
}

uint64_t Client::send_in_place(v1::Request& request, ReplyHandler on_reply) {
  request.set_request_id(++last_request_id_);
  if (request.has_update()) request.mutable_update()->set_update_number(last_update_number_ + 1);
  const std::optional<v1::Request> planned =
      planning_system_
          ? attach_flight_plans(*planning_system_, get_settings().max_flight_plan_legs(), request)
          : std::nullopt;
  QueuedRequest queued{.id = request.request_id(),
                       .kind = request.kind_case(),
                       .field = encode_request_field(planned ? *planned : request),
                       .stamp = find_stamp(request),
                       .updated_vessel_id = get_updated_vessel_id(request),
                       .submit_time = loop_.get_time(),
                       .on_reply = std::move(on_reply)};
  if (Refusal refusal = check_request(queued)) {
    v1::Reply reply = make_error_reply(*std::move(refusal));
    reply.set_request_id(queued.id);
    tasks_.post([reply = std::move(reply), on_reply = std::move(queued.on_reply)]() mutable {
      if (on_reply) on_reply(reply);
    });
  } else {
    if (request.has_update()) ++last_update_number_;
    subscriptions_.record_request(request);
    requests_.add_request(std::move(queued));
    schedule_flush();
  }
  return request.request_id();
}

// The server would answer the last two by closing the connection.
Refusal Client::check_request(const QueuedRequest& request) const {
  if (is_closed()) return make_closed_error(*close_reason_);
  if (requests_.get_size() >= options_.max_queued_requests) {
    return make_error(v1::LIMIT_EXCEEDED,
                      "unanswered request count {} exceeds max_queued_requests {}",
                      requests_.get_size() + 1, options_.max_queued_requests);
  }
  if (request.field.size() > kMaxClientFrameBytes) {
    return make_error(v1::LIMIT_EXCEEDED, "request size {} exceeds the frame size limit {}",
                      request.field.size(), kMaxClientFrameBytes);
  }
  if (request.kind != v1::Request::kUpdate && !request.decode_request()) {
    return make_error(v1::INVALID_ARGUMENT, "a string field of the request is not valid UTF-8");
  }
  return std::nullopt;
}

// Each attempt that timed out suggests a slower link.
Duration Client::get_download_allowance() const {
  const QueuedRequest* download = requests_.find_first(
      [](const QueuedRequest& request) { return request.is_in_flight && request.is_download(); });
  const int attempt_count = download == nullptr ? 0 : download->attempt_count;
  return kFirstDownloadAllowance * attempt_count * attempt_count;
}

// All state is brought up to date before the first callback can read it.
void Client::on_frame(const v1::ServerFrame& frame, MonotonicTime now) {
  const bool is_new_epoch = frame.has_welcome() && welcome_.protocol_version() != 0 &&
                            frame.welcome().epoch() != welcome_.epoch();
  if (frame.has_welcome()) accept_welcome(frame.welcome(), is_new_epoch);
  if (frame.has_settings()) *welcome_.mutable_settings() = frame.settings();
  clock_.accept_time(UniverseTime(frame.universe_time()), now);
  if (frame.has_clock()) clock_.accept_clock(decode_clock(frame.clock()));
  if (frame.cluster_time() != 0) requests_.set_cluster_time(ClusterTime(frame.cluster_time()));
  if (view_) view_->apply_frame(frame);
  // The retry of a Sync may land on a focus that a later request has replaced.
  const auto is_resent_sync = [](const QueuedRequest& request) {
    return request.kind == v1::Request::kSync && request.attempt_count > 1;
  };
  if (frame.view().is_landing() && requests_.find_first(is_resent_sync) == nullptr)
    subscriptions_.record_landing(frame.view().focus());

  if (is_new_epoch) {
    fail_all_requests(make_error(v1::UNAVAILABLE, "the universe was restored, and is in epoch {}",
                                 welcome_.epoch()));
    listener_->on_epoch_change();
  }
  if (frame.has_welcome()) fail_overridden_requests();
  dispatch_frame(frame, now);
  if (frame.cluster_time() != 0) expire_requests_by_cluster_time();
  if (requests_.has_unsent_request() || subscriptions_.get_restoration_time() != kNoDeadline ||
      removal_detector_.get_lookup_time() != kNoDeadline) {
    schedule_flush();
  }
  if (is_connected()) update_awaiting_answer();
}

void Client::accept_welcome(const v1::Welcome& welcome, bool is_new_epoch) {
  welcome_ = welcome;
  if (options_.plans_flights) planning_system_ = decode_bodies(welcome);
  if (is_new_epoch) {
    clock_ = {};
    subscriptions_.forget_chat_positions();
    removal_detector_ = {};
  }
  clock_.freeze();
  connection_loss_time_.reset();
  requests_.rewind();
  subscriptions_.start_restoration();
  removal_detector_.start_connection(loop_.get_time());
}

void Client::dispatch_frame(const v1::ServerFrame& frame, MonotonicTime now) {
  if (frame.has_welcome()) listener_->on_welcome(frame.welcome());
  if (frame.has_settings()) listener_->on_settings_change(frame.settings());
  if (frame.has_clock()) listener_->on_clock_change(clock_.get_clock());
  if (frame.has_view()) listener_->on_view_update(frame.view());
  for (const auto& version : frame.tracked_versions()) {
    removal_detector_.record_version(version);
    listener_->on_tracked_version(version);
  }
  for (const v1::Reply& reply : frame.replies()) accept_reply(reply, now);
  for (const v1::ChatMessage& message : frame.chat_messages()) {
    subscriptions_.record_message(message);
    listener_->on_chat_message(message);
  }
  for (const auto& message : frame.chat_redactions()) listener_->on_chat_redaction(message);
}

void Client::on_frames_interrupted() {
  if (view_) view_->mark_incomplete();
}

void Client::on_connection_lost(const v1::Error& reason) {
  connection_loss_time_ = loop_.get_time();
  clock_.freeze();
  if (has_unanswered_request()) schedule_flush();
  listener_->on_connection_lost(reason);
}

void Client::on_terminal_error(const v1::Error& error) {
  if (is_closed()) return;
  close_reason_ = std::make_unique<v1::Error>(error);
  link_.close();
  clock_.freeze();
  if (view_) view_->mark_incomplete();
  fail_all_requests(make_closed_error(error));
  std::exchange(listener_, &null_listener_)->on_close(error);
}

void Client::accept_reply(const v1::Reply& reply, MonotonicTime now) {
  const QueuedRequest* request = requests_.find_in_flight(reply.request_id());
  if (request == nullptr) {
    if (const auto removal = removal_detector_.accept_reply(reply, now))
      return report_removal(*removal);
    const bool keeps_tracking = subscriptions_.accept_restoration_reply(reply, now, *listener_);
    drop_untracked_vessels();
    if (!keeps_tracking) listener_->on_tracking_error(reply.error());
    return;
  }
  if (reply.error().code() == v1::OUTCOME_UNKNOWN && !subscriptions_.is_superseded(*request)) {
    return requests_.schedule_retry(request->id, now);
  }
  finish_request(reply);
}

void Client::report_removal(const v1::VesselVersion& removal) {
  v1::ServerFrame frame;
  *frame.add_tracked_versions() = removal;
  if (view_) view_->apply_frame(frame);
  listener_->on_tracked_version(removal);
}

// The versions for an unanswered Track may have arrived already.
void Client::drop_untracked_vessels() {
  if (subscriptions_.is_tracking_changing()) return;
  removal_detector_.retain_vessels(subscriptions_.get_tracking());
  if (view_) view_->retain_tracked_vessels(subscriptions_.get_tracking());
}

void Client::finish_request(const v1::Reply& reply) {
  QueuedRequest request = requests_.take_request(reply.request_id());
  subscriptions_.record_reply(request, reply);
  if (request.kind == v1::Request::kTrack) drop_untracked_vessels();
  if (request.on_reply) request.on_reply(reply);
  if (request.kind == v1::Request::kLogout && !reply.has_error()) close();
}

// Only a request that was never sent is certain to have had no effect.
void Client::fail_request(const QueuedRequest& request, const v1::Error& cause) {
  if (request.is_in_flight) subscriptions_.expect_late_reply(request);
  v1::Reply reply = make_error_reply(cause);
  reply.set_request_id(request.id);
  if (request.attempt_count > 0) reply.mutable_error()->set_code(v1::OUTCOME_UNKNOWN);
  finish_request(reply);
}

void Client::fail_all_requests(const v1::Error& cause) {
  // Handlers may add requests, which are not affected.
  const uint64_t last_id = last_request_id_;
  while (const QueuedRequest* request = requests_.find_oldest()) {
    if (request->id > last_id) return;
    fail_request(*request, cause);
  }
}

void Client::fail_overridden_requests() {
  fail_replaced_requests(
      [this](const QueuedRequest& request) { return subscriptions_.is_overridden(request); });
}

void Client::fail_superseded_retries() {
  if (!requests_.has_scheduled_retry()) return;
  fail_replaced_requests([this](const QueuedRequest& request) {
    return requests_.is_retry_scheduled(request.id) && subscriptions_.is_superseded(request);
  });
}

// Handlers may add and remove requests, so each search starts again.
void Client::fail_replaced_requests(const std::function<bool(const QueuedRequest&)>& is_replaced) {
  while (const QueuedRequest* request = requests_.find_first(is_replaced))
    fail_request(*request, make_replaced_error());
}

// A handler may close the client, which fails the remaining requests.
void Client::fail_replaced_updates() {
  for (const uint64_t id : requests_.list_replaced_updates()) {
    if (const QueuedRequest* request = requests_.find_request(id))
      fail_request(*request, make_replaced_error());
  }
}

void Client::expire_requests(MonotonicTime now) {
  const Duration timeout = get_request_timeout();
  // On a slow link, a download that timed out would delay its own repetition past the timeout,
  // and an upload would take effect after it.
  const auto can_expire = [this](const QueuedRequest& request) {
    const bool is_bulk_transfer =
        request.is_download() || request.field.size() > kMaxRequestBatchBytes;
    return !is_bulk_transfer || !request.is_in_flight || !is_connected();
  };
  while (const QueuedRequest* request = requests_.find_first(can_expire)) {
    const MonotonicTime deadline = request->submit_time + timeout;
    if (now < deadline) return flush_timer_.expire_by(deadline);
    fail_request(*request, make_error(v1::UNAVAILABLE, "no outcome within request_timeout {} ms{}",
                                      timeout / 1ms,
                                      is_connected() ? "" : "; " + get_last_error().message()));
  }
}

// The monotonic clock omits a system sleep, during which the server may forget a request.
void Client::expire_requests_by_cluster_time() {
  const Milliseconds max_age = get_max_retry_age();
  while (const QueuedRequest* request = requests_.find_older_than(max_age)) {
    fail_request(*request,
                 make_error(v1::OUTCOME_UNKNOWN,
                            "no outcome within {} ms of cluster time, half of request_retention_ms",
                            max_age.count()));
  }
}

Milliseconds Client::get_max_retry_age() const {
  return Milliseconds(get_settings().request_retention_ms() / 2);
}

Duration Client::get_request_timeout() const {
  return std::min<Duration>(options_.request_timeout, get_max_retry_age());
}

void Client::schedule_flush() {
  if (std::exchange(is_flush_posted_, true)) return;
  tasks_.post([this] {
    is_flush_posted_ = false;
    flush_requests();
  });
}

void Client::flush_requests() {
  const MonotonicTime now = loop_.get_time();
  expire_requests(now);
  fail_superseded_retries();
  if (!is_connected()) {
    if (now - connection_loss_time_.value_or(now) >= kMaxUpdateBacklogAge) fail_replaced_updates();
    if (has_unanswered_request()) link_.end_idle_delay();
    return;
  }

  const size_t max_request_count = get_settings().max_pending_requests();
  FrameBatcher batcher(link_, max_request_count);
  // These go first, so that the application's unanswered requests override them.
  std::vector<std::string> restorations;
  if (now >= subscriptions_.get_restoration_time()) {
    restorations = subscriptions_.take_restoration_requests(last_request_id_, now);
  }
  if (auto lookup = removal_detector_.take_lookup_request(last_request_id_, now)) {
    restorations.push_back(*std::move(lookup));
  }
  for (const std::string& field : restorations) batcher.add_request(field);
  flush_timer_.expire_by(requests_.send_requests(batcher, max_request_count, clock_, now));
  flush_timer_.expire_by(subscriptions_.get_restoration_time());
  flush_timer_.expire_by(removal_detector_.get_lookup_time());
  batcher.send_frame();
  update_awaiting_answer();
}

void Client::update_awaiting_answer() {
  link_.set_awaiting_answer(
      (requests_.has_request_in_flight() || subscriptions_.has_restoration_in_flight()) &&
      !requests_.may_be_uploading());
}

}  // namespace subspace
