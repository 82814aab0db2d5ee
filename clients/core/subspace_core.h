#ifndef SUBSPACE_CORE_H
#define SUBSPACE_CORE_H

// The client without I/O: logins, retries, failover, clocks, views, chat and orbits. The host
// supplies bytes and time, and polls for commands and events. docs/client-core.md has a main loop.
//
// No function blocks, calls back, throws or starts a thread. Use a client on one thread at a time.
// Messages are encoded as protobuf; proto/subspace/core/core.proto defines those of this interface.
// `now_ms` is any monotonic clock, in milliseconds. A function that returns a size has put that
// many bytes at subspace_get_result(), where they stay until the next call that returns a size.

#include <stdint.h>

#if defined(_WIN32) && defined(subspace_core_EXPORTS)
#define SUBSPACE_API __declspec(dllexport)
#elif defined(_WIN32)
#define SUBSPACE_API
#else
#define SUBSPACE_API __attribute__((visibility("default")))
#endif

#ifdef __cplusplus
extern "C" {
#endif

typedef struct SubspaceClient SubspaceClient;

#define SUBSPACE_IS_LOCATED 1u
#define SUBSPACE_IS_CRASHED 2u
#define SUBSPACE_IS_LANDED 4u

// The two sets of vessels that a client mirrors.
#define SUBSPACE_VISIBLE 0u
#define SUBSPACE_TRACKED 1u

// The newest version of a vessel, at one time. It has 104 bytes on every target.
typedef struct SubspaceVessel {
  uint64_t vessel_id;
  uint64_t sequence;
  int64_t stamp;
  // As in VesselState.
  uint64_t attitude;
  // Nonzero while the vessel is docked. It is then wherever its host is.
  uint64_t host_id;
  // Inertial, from the centre of `body_id`. These three are zero without SUBSPACE_IS_LOCATED.
  double position_m[3];
  double velocity_m_s[3];
  uint32_t body_id;
  uint32_t flags;
  // The payload lies at this offset from subspace_get_result().
  uint32_t payload_offset;
  uint32_t payload_size;
} SubspaceVessel;

// Starts logging in with the given Options. If they are invalid, the first event is `close`.
SUBSPACE_API SubspaceClient* subspace_create(const void* options, uint32_t size, double now_ms);
// Disconnects, and fails the unanswered requests. The next poll returns what follows from that.
SUBSPACE_API void subspace_close(SubspaceClient* client);
SUBSPACE_API void subspace_destroy(SubspaceClient* client);

// Aligned for any type.
SUBSPACE_API const void* subspace_get_result(const SubspaceClient* client);

// Does what is due, and returns the size of an Output. Call it after the functions that report,
// receive, send, provide or fetch, and at Output.next_poll_ms; or just once in each rendered frame.
SUBSPACE_API uint32_t subspace_poll(SubspaceClient* client, double now_ms);

// The transport's handshakes are complete.
SUBSPACE_API void subspace_report_open(SubspaceClient* client, uint32_t connection_id);
// A part of a frame has arrived; see Options.host_delimits_frames. It needs no poll.
SUBSPACE_API void subspace_report_progress(SubspaceClient* client, uint32_t connection_id);
// The connection has failed or ended. `reason` is UTF-8.
SUBSPACE_API void subspace_report_close(SubspaceClient* client, uint32_t connection_id,
                                        const char* reason, uint32_t size, double now_ms);
// Any part of a stream, or one whole frame on WebSocket and with Options.host_delimits_frames.
SUBSPACE_API void subspace_receive(SubspaceClient* client, uint32_t connection_id,
                                   const void* bytes, uint32_t size, double now_ms);

// Queues a v1.Request, whose request_id and update_number it sets. Exactly one `reply` event with
// `tag` follows. Any error but OUTCOME_UNKNOWN and PARTLY_APPLIED means that it had no effect.
SUBSPACE_API void subspace_send(SubspaceClient* client, uint32_t tag, const void* request,
                                uint32_t size, double now_ms);
// Answers a `token_request` event. An empty token gives up.
SUBSPACE_API void subspace_provide_token(SubspaceClient* client, const char* token, uint32_t size,
                                         double now_ms);

// The stamp for a Launch, Update or Separate. Compute the vessel's state at this time.
SUBSPACE_API int64_t subspace_issue_stamp(SubspaceClient* client, double now_ms);
// Returns the size of a ClientState.
SUBSPACE_API uint32_t subspace_get_state(SubspaceClient* client, double now_ms);
// Returns the size of the newest v1.VesselVersion of a visible or tracked vessel, with its
// attributes. Zero if there is none.
SUBSPACE_API uint32_t subspace_find_vessel(SubspaceClient* client, uint64_t vessel_id);
// The same for the version in one `set`: SUBSPACE_VISIBLE or SUBSPACE_TRACKED.
SUBSPACE_API uint32_t subspace_find_vessel_in(SubspaceClient* client, uint32_t set,
                                              uint64_t vessel_id);

// These two return the size of an array of vessel ids, each a uint64_t.

// The vessels of `set`, by id.
SUBSPACE_API uint32_t subspace_list_vessels(SubspaceClient* client, uint32_t set);
// The vessels in view, by their distance from the focus at `time`.
SUBSPACE_API uint32_t subspace_list_nearest_first(SubspaceClient* client, int64_t time);

// Downloads the definitions that the view lacks, nearest vessel first, and evicts those that it no
// longer needs. Call it after a landing and then about once a second; each call also retries failed
// downloads. ClientState.is_fetching_definitions is set until the downloads have ended.
SUBSPACE_API void subspace_fetch_definitions(SubspaceClient* client, double now_ms);
// Returns the size of a vessel's definition. Zero if the vessel is not in view, or its definition
// is empty or has not arrived.
SUBSPACE_API uint32_t subspace_find_definition(SubspaceClient* client, uint64_t vessel_id);

// These three return the size of a result that holds the count of its vessels as a uint64_t, then
// each SubspaceVessel at universe time `time`, and then their payloads.

// The vessels in view, by id.
SUBSPACE_API uint32_t subspace_locate_vessels(SubspaceClient* client, int64_t time);
// One visible or tracked vessel, or none.
SUBSPACE_API uint32_t subspace_locate_vessel(SubspaceClient* client, uint64_t vessel_id,
                                             int64_t time);
// One vessel for any v1.VesselVersion with a stamp and a state, such as the next one of the
// player's own ship, or Body.orbit. None if the state is invalid or no Welcome has arrived.
SUBSPACE_API uint32_t subspace_locate_version(SubspaceClient* client, const void* version,
                                              uint32_t size, int64_t time);

// Computes the legs of a Flight by patched conics, and returns the size of a PlannedFlight. A write
// without burns does not need it: subspace_send() attaches its plan.
SUBSPACE_API uint32_t subspace_plan_flight(SubspaceClient* client, const void* flight,
                                           uint32_t size);

// Answers an OrbitQuery, without a client and on any thread. Returns the size of the OrbitResult,
// which it has written to `result` unless that size exceeds `capacity`.
SUBSPACE_API uint32_t subspace_query_orbit(const void* query, uint32_t size, void* result,
                                           uint32_t capacity);

#ifdef __cplusplus
}
#endif

#endif
