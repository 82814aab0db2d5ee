# `BlockingClient` hid epoch changes and lost subscriptions

**Found by** a review of the code.

**Symptom.** After a reconnection had failed to rejoin a channel, or the client had closed, `receive_chat()` waited for its timeout and returned `UNAVAILABLE`.
Nothing reported expired messages, the end of the tracking or a new epoch.

**Cause.** `BlockingClient` is its `Client`'s only listener, and handled only chat.

**Fix.** It takes a listener and forwards every event, as the Python client does. `receive_chat()` returns each channel error once, and the reason of a close.

**Cost.** None.

**Tests.** `BlockingClientTest`.
