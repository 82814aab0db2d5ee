# Checking each promise as a user

## Problem

Most end-to-end tests run in virtual time with 6 shards, and were written beside the code. So we listed
the promises again from the requirements and the manual, and tried them on `subspace cluster up` with its
defaults (3 nodes, 96 shards, TLS), through the Python SDK, `curl` and the command line.

## Outcome

| promise | how it was tried | result |
|---|---|---|
| Nothing from the future | From day 10, against writes of day 20: view, tracking, look-up, listing, definition, focus, refusal | holds |
| No rewrite | Dock and removal behind a later write; stamps after the player's time and before a sync | holds |
| Corrections and replay | A move on day 10 leaves a view on day 20; a focus appears and vanishes for a player 3 s behind | holds |
| Warp | Rates 0, 1, 4, 5, 100,000 and 100,001; followers before and during a warp; a ceiling; a closed connection | holds |
| Range of time | Year 1,000,000 against the SDK's propagation; a warp into 2^62 ms | holds |
| Sync | To the past, past `max_time`, to oneself, to an open-ended warp; an empty subspace after 56 s and 64 s | holds |
| Offline clocks | Running, stopped, and advanced by the operator | holds |
| Control and access | A second pilot, another subspace, a second login, dismissal from the past, groups, the lead limit | holds |
| Conservation | Six players race for two ports, and for two lots; the daily allowance; a separation | holds |
| Docked vessels | 199 m and 201 m; five forbidden writes; the host moves; the host's owner undocks | holds |
| View cap, tracking, impact, escape | 600 vessels with a far target; 64 and 65 tracked; a crash, an update, an escape | holds |
| Chat | Two senders 8,850 days apart; 2,048 and 2,049 bytes; blocking, slow mode, redaction, erasure | holds |
| Durability | 4,557 launches through a kill, an empty disk, a full disk and a pause | all read back; longest wait 0.85 s |
| Refusals of operations | `drain`, `remove`, `recover`, `init` and `up` where each is unsafe | holds |
| Files as users save them | About 150 variants of node, settings, bodies, catalog, scenario and import files | none misread; each error has its cause |
| A backup lacks text that was redacted before it | Eight channels and an erased account | holds; now a test |
| A very slow disk gives up leadership | Simulated syncs of 200 to 800 ms | **failed**, see below |
| Redacted text leaves the disks | Reading the code of replica moves | **failed** on the old node; fixed |
| The directory is at most 1 s old | The operator's listing on an isolated node | **failed**; it is now `UNAVAILABLE` |
| Clients leave a node that is cut off | An operator's connection | **failed**; fixed |
| A relaunch restores a version | A docked version whose host had moved 90 km | **failed**: it appeared where it had docked; fixed |
| Bad input changes nothing | About 35 odd HTTP requests | **failed** three times; fixed |

The last three were a rounded id, a repeated key, and `set_event` with `is_ceiling` but no time, which
deleted the event. [../measurements/library-assumptions.md](../measurements/library-assumptions.md) has the faults found in the transports.

The rows down to durability, and the relaunch, held again at e4dcf49, after the
work on speed.

Thinning, the cleanup floor, key rotation, restores and membership changes were not repeated. `tests/cli`,
`tests/cluster` and the scenarios cover them.

## A disk that is slow, but not for a whole second

A leader commits only what it has stored itself, and it resigned only during one sync of over 1 s. With
syncs of 200 to 800 ms, its players waited 1.3 to 1.6 s for each write.

| rule | result |
|---|---|
| The commit index is ahead of the leader's log. | Never true: we had forgotten that a commit needs the leader's copy. |
| Two followers have stored an entry that the leader has not, and it is 200 ms old. | Resigns, but so do leaders among three equally slow disks, one of which is always last. |
| The leader lags by 200 ms while two followers lag by under 100 ms, for 1 s more than it keeps up (chosen). | Writes take under 100 ms again within 6 s. Equally slow disks keep their leaderships. |

A disk with syncs of up to about 100 ms still keeps its leaderships. The example alert rules watch the sync time.

## Decided to leave

**A view can lag by 1 s while it is marked complete**, when a replica moves or its node fails. Completeness
promises a fresh landing and a stream without gaps, and both hold: a landing passes a barrier, and the next
feed resumes at or after the old one. No gateway can tell silence from delay in less than a timeout. It is a
missed latency target, not a wrong answer.

Three rules were narrower than the requirements. [../decisions/third-vessels-and-frames.md](../decisions/third-vessels-and-frames.md) widens them.
