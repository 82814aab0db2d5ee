# Request deduplication

## Problem

Clients retry after a reconnection, and gateways resend after a leader change without the client
knowing. So two copies of any request may be in flight. It is not enough that a request has one
effect: one that was refused must never be applied by the other copy, and one that was applied must
never be refused.

## Options for updates

The first two were rejected by arithmetic and by counterexample, not built.

1. **An outcome per request id.** 110,000 updates/s for 10 minutes is 66 million records, on each of
   three replicas.
2. **A high-water mark.** Eight bytes, but it acknowledges the retry of a refused update, and of one
   that was lost while a later one arrived.
3. **The mark and its exceptions** (`UpdateWindow`): ranges of unseen numbers, and ranges refused
   with one error. A healthy client has none. Past 128 ranges the oldest is dropped, and everything
   up to it answers `OUTCOME_UNKNOWN`, which is always true.

Other requests, about 1,000 a second, store their reply under (player, client id, request id).

## Consequences

- **Every refusal that a retry might not repeat goes through the log.** So rate limits are token
  buckets on log time, checked after deduplication, and the gateway submits its own `UNAVAILABLE`
  as a command.
- **Recorded refusals need a limit too.** The first design let a flood fill memory with
  `RATE_LIMITED` outcomes. A second bucket bounds them; past it the answer is an unrecorded
  `OUTCOME_UNKNOWN`.
- **Every attempt gets a reply.** A pending request remembers four attempts. The random traffic test
  found that a fifth displaced the first in silence; that one now gets `OUTCOME_UNKNOWN`.
- **A fenced command is not refused.** Its client may be retrying it on a new connection.
- **A resent login is recognized by its gateway and call number**, or it would fence itself. A
  delayed login from another gateway can still displace the same client's live connection, so that
  connection ends with `UNAVAILABLE`, after which clients reconnect.

## Encoding and cost

Commands and records are plain structs, encoded field by field through Boost.PFR, instead of
protobuf messages. The state keeps its strong types without conversion code, and an update is
decoded without allocation. The price is that a new field needs a new format version.

`shard_benchmark`, three runs on a busy 8-core machine, for an update with a 128-byte payload:

| step | ns |
|---|---|
| decode as a protobuf `Request` | 264, 264, 268 |
| decode as a record, with origin and login | 106, 163, 108 |
| whole apply on a follower, 100 pilots | 935, 798, 727 |
| the same, 10,000 pilots drawn at random | 2,582, 1,958, 1,435 |

The apply includes the history's append but no checkpoint. The goal of 1 µs holds only while the
tables are in cache. With 10,000 pilots the profile is led by the first access to the head (21%),
the session (7%) and the attributes (6%), which suggests cache misses. Prefetching for all commands
of an entry has not been tried.

## A trade applied twice after a sleep

**Symptom.** The reply was lost, the laptop slept past `request_retention_ms`, and the SDK resent the trade.
**Cause.** The SDKs timed their retries with a monotonic clock, which omits a sleep.

`CLOCK_BOOTTIME` would cover Linux laptops, but not a suspended virtual machine or a client that somebody else
wrote. So the server decides. An account keeps the highest expired request id and update number of its newest
client, in 16 bytes, and answers anything up to them with `OUTCOME_UNKNOWN`. Older clients need none, because
their reconnection is refused. Updates had the mirror image of the bug: a late retry of an applied update was
refused with `INVALID_STAMP`. A unit test expected the same of a launch, and now expects `OUTCOME_UNKNOWN`.

Operators have no account, and any number of client ids. For them, and to fail at once, frames state the cluster
time about once a second, and the SDKs give up by that. The test is `tests/cluster/late_retry_test.cc`.
Older clients and operators needed the record after all: see [that bug](../bugs/expired-retry-applies-twice.md).
