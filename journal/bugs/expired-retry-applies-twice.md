# An expired retry took effect twice

**Found by** an independent test of the write rules. The operator's case was a documented limit.

**Symptom.** A client traded, was kicked or replaced, logged in again with its `client_id` after `request_retention_ms`, and
resent the trade. It took effect again. So did the same retry after an erasure, and any late retry of an operator.

**Cause.** The account kept the highest expired request id and update number of its current client only. The assumption
was that no other client returns, but only a login with `previous_login_id` is refused.

**Fix.** `FormerClients` keeps the same two numbers for the last 64 former clients of each player, also past an erasure, and for
the last 1,024 operator clients of each shard. Every way in which an outcome or an update window expires now raises them. It applies
from rules version 3. Outcomes that expire in one entry are sorted first, because the order of eviction is replicated state.

**What remains.** A client that is forgotten looks exactly like a new one, so bounded memory cannot do better. A player's
client gets there only if it breaks the protocol twice: it omits `previous_login_id`, and retries after half of the retention.
An HTTP `Idempotency-Key` is promised for `request_retention_ms` only, and is free for reuse afterwards. Its ids are hashes, which are not
recorded, or they would evict the clients that count. `ChangeSettings` is decided by the metadata group, which has [its own fix](expired-settings-retry-applies-twice.md).

**Cost.** 24 bytes of memory for each former client, so at most 1.5 kB a player. An operator's expired retry gets its
`OUTCOME_UNKNOWN` only after `request_timeout_ms`, because the gateway asks the shard again until then.

**Tests.** `LoginEndTest.ExpiredRetryHasNoEffectAfterAnyEndOfTheLogin`, `ExpiredIdsOfThe64NewestFormerClientsAreKept` and
`ExpiredRetryOfAnOperatorHasNoEffectSinceVersion3`.

## An id that a gateway refused

The documents say not to send a refused id again, because a gateway records no refusal. This breaks no promise. Every
refusal of a write that another attempt might not repeat goes through the log: limits, budgets, and all of a sync's. What the
gateway decides alone is a read, which has no effect, a request that the token does not allow, or bytes that are invalid whatever the state.
This verdict comes from reading `PlayerSession`, `SyncQueue` and `OperatorService`.
