# Abandoned reads cost an account nothing

**Found by** reading the gateway.

**Symptom.** Joining a channel at its start and leaving it at once made the shard read 100 messages for a twentieth of their charge. Closing a connection during a listing avoided its charge.

**Cause.** Both were charged when the reply arrived.

**Fix.** A backlog is charged when its read starts. A page whose connection closes costs 10 ms, as an abandoned landing does. At most four look-ups of 50 µs are
still free, beside a login that costs 5 ms.

**Tests.** `AccountBudgetTest.AbandonedBacklogReadsAreCharged` and `AbandonedPageReadIsCharged`.

## Two related leads, which break no promise

- **A retry pays for a new channel again.** Reproduced in virtual time: a gateway cannot tell a repeated outcome from a new one. Every attempt of a storing request is charged,
  and this one takes a thousandth of the hourly budget. `docs/limits.md` now says so.
- **A readmission to a group can exceed `max_joined_channels`,** as `DeliveryContinuesWithoutAGapAfterReadmission` does. No request passes the limit, only an operator can cause it,
  and `max_groups_per_account` bounds the excess. Ending a channel instead would lose messages silently. After a reconnection the SDKs report the refused join.
