# Defects of the Python SDK on the core

**Found by** running 17 short programs against the SDK of 3f07c25 and the present one, with a real cluster or scripted nodes.

| symptom | in 3f07c25 | cause | fix | test in `test_binding.py` |
|---|---|---|---|---|
| `fetch_missing()` returned without the definitions during a landing or a reconnection. | no | A reply to `GetViewDefinitions` may omit definitions, and the core leaves the retry to the next call. | It asks again every 250 ms for the vessels that were in view at the call, and raises after `request_timeout_s`. | `test_definitions_are_fetched_during_a_landing`, `test_withheld_definition_raises_after_the_request_timeout` |
| A request never ended, not even by its timeout, if a listener raised `CancelledError` in the frame of its reply. | no | That is no `Exception`, so it ended the dispatch. The core had already reported the reply. | It is logged like any other. | `test_cancelled_error_in_a_listener_loses_no_reply` |
| Iterating over `view.vessels.values()` or `items()` raised `KeyError` after an `await` with a landing, and so did `copy()` in another thread. | no | The ids and each version came from separate calls of the core. | All three take one snapshot under the lock. | `test_landing_does_not_affect_a_running_iteration` |
| The client neither reconnected nor closed after `refresh_token` raised `CancelledError`. | yes | The core never got an answer. | It counts as a failed refresh, unless the SDK's own task is being cancelled. | `test_cancelled_error_in_a_token_refresh_closes_the_client` |
| 3,000 unread chat messages took 59 MB beside a view of 30 vessels. Up to 100,000 are kept. | yes, 57 MB | Each kept the arena of its whole frame. | The message is copied. | `test_retained_chat_messages_do_not_keep_their_frames_in_memory` |

One difference remains, and is now in the upgrade steps: the SDK decides at its first use whether the listener needs plain updates and whether there is an observer.

**No defect** was found with definitions of the maximum size, concurrent calls of `fetch_missing()`, cancelled calls, `close()` during requests, listeners that send, read the view or close,
or an unknown error code. The resident size was constant from frame 3,000 to frame 12,000, with a listener and an observer.
Of 63 cases in eight test files of 3f07c25, 62 pass unchanged. The other asserts that a restoration sends `JoinChannel` before `Track`, which no document states.
