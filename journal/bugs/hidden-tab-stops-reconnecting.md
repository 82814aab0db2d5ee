# A hidden tab stopped reconnecting

**Symptom.** With a node that accepts connections and says nothing, the TypeScript SDK in a hidden Chromium tab connected at 1 s and 9 s, and then not again within 45 s.

**Cause.** Chromium runs a hidden page's timers once a minute, once five have set each other. A timeout, its grace period and the backoff are such a chain.
The conformance suite missed it, even with 10 s of silence. Its driver holds a WebSocket of its own, which appears to exempt the page.

**Fix.** Each timer passes through a `MessageChannel`, which ends the chain. `test_bindings.py` has a hidden page without any other socket.
