# A reconnection restored a focus that the application had replaced

**Found by** an independent test of the clients.

**Symptom.** After `Sync{focus: A}` and, before its reply, `SetFocus{B}`, the view was on B. The next reconnection returned to A.

**Cause.** The gateway lets the later request win, and answers `SetFocus` first. Both SDKs recorded the focus in the order of the replies.

**Fix.** The focus, the tracking and each channel keep the id of the newest applied request, and an older reply changes nothing.
The same mistake had a second form: a `Sync` that is resent after B was acknowledged sets A at the server. It must be resent with the same
bytes, so the SDKs follow it with `SetFocus{B}`. That costs one more landing in this case.

**Tests.** `ClientRequestTest.RestoresTheFocusOfTheLaterRequestWhateverTheOrderOfReplies` and `ResentSyncDoesNotUndoALaterFocus`;
`test_later_focus_outlasts_an_earlier_sync` in `tests/python/test_session.py`.
