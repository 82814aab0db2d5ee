# Planted bugs

## Problem

Passing seeds prove nothing unless the workload reaches a bug and the checker then reports it.

## Method

Switches compiled into the server would avoid rebuilds, but would put the bugs in the product. Patch
files would break whenever a neighbouring line changed. So each bug is a few exact replacements in
`.cc` files, applied to a copy of the tree, and `ctest` notices when one no longer applies.

A crash or a failed liveness check does not count: the record checker, which sees only client traffic,
must report the expected guarantee. Five bugs also remove the assertion that would fire first. A seed
counts only if it passes without the bug.

## Results

Seeds are tried in order from 1. At commit 2ad1545, all 24 bugs were caught in under 7 minutes, with 2 jobs on a busy
8-core machine. Any change to the code changes these numbers.

| bug | breaks | first seed | checker's report | earlier seed with another failure |
|---|---|---|---|---|
| `acknowledge_before_sync` | durable | 37 | `durable` | 25, `liveness` |
| `apply_half_dock` | durable | 1 | `durable` | |
| `sync_to_earlier_time` | monotonic | 7 | `monotonic` | 1, `clock-rules` |
| `stop_clock_at_start_time` | monotonic | 2 | `monotonic` | |
| `release_version_early` | no-future | 1 | `no-future` | |
| `skip_paradox_check` | no-rewrite | 1 | `no-rewrite` | |
| `report_stale_as_paradox` | true-refusal | 1 | `true-refusal` | |
| `forget_outcomes_on_reload` | once | 30 | `once` | 1, `divergence` |
| `ignore_pending_request` | once | 22 | `once` | 10, `durable` |
| `trade_without_payment` | conservation | 1 | `conservation` | |
| `dock_at_occupied_port` | conservation | 2 | `conservation` | |
| `accept_second_pilot` | conservation | 1 | `conservation` | |
| `reverse_chat_backlog` | chat-order | 2 | `chat-order` | |
| `apply_refused_warp` | partition | 7 | `clock-rules` | |
| `ignore_pair_horizon` | complete-view | 1 | `complete-view` | |
| `skip_landing_barrier` | complete-view | 1 | `complete-view` | |
| `read_from_isolated_replica` | partition | 35 | `complete-view` | |
| `vote_with_old_disk` | durable | 27 | `durable` | 3, `crash` |
| `commit_in_minority` | partition | 59 | `durable` | 7, `chat-order` |
| `freeze_cut_view` | complete-view | 71 | `complete-view` | |
| `delay_near_updates` | complete-view | 2 | `complete-view` | |
| `accept_stamp_before_sync` | write-rules | 13 | `write-rules` | |
| `dock_during_warp` | write-rules | 5 | `write-rules` | |
| `refuse_control_to_own_pilot` | true-refusal | 1 | `true-refusal` | |
| `accept_replaced_login` (added later) | write-rules | 2 | `write-rules` | 1, `true-refusal` |

The checker has no report named `partition`, which is the other guarantees on a partitioned network.

## Two bugs survived at first

The first run allowed 80 seeds per bug. Two bugs failed in other ways, but never with the expected report.

- **`forget_outcomes_on_reload`** (63 seeds with other failures). A client must retry a request whose
  outcome is already in a checkpoint, on a replica that has loaded it. Clients retry too soon for that.
  A new fault blocks all replies to one client machine, checkpoints, and restarts every node.
- **`vote_with_old_disk`** (9 seeds). The old disk must form a majority with a replica that missed the
  same writes, while the third is unreachable. A new fault performs those three steps in order.

With these faults they were caught at seeds 15 and 45, and both at seed 4 after unrelated changes.

## A bug that had become harmless

At commit 9cd679d, with a Clang build and 200 seeds per bug, 31 of 32 were caught. The slowest were `vote_with_old_disk` (seed 162),
`read_from_isolated_replica` (100), `trade_from_any_carrier` (72) and `delay_near_updates` (55); the others took at most 25.

`accept_stamp_before_sync` survived. Its quote still applied, but the allowance for long uploads had added a second comparison
with `min_stamp`, so the edit no longer broke the rule. It now stops a sync from raising `min_stamp`, and seed 3 catches it.
That a quote applies does not show that the bug exists; only a run does.

## Limits

- A first seed is one sample. `commit_in_minority` took 65 seeds in one run and 3 in the next.
- A bug changes the schedule of its seed, so the run can meet an unrelated bug or false alarm that the
  unmodified run avoids. Requiring the expected report narrows that, but does not exclude it.
- The bugs were chosen by reading the code, and most are reached often. They say little about bugs that
  need a rare interleaving.

## At commit 4823fad

All 34 were caught. The slowest were `ignore_lagging_feeds` (seed 238), `read_from_isolated_replica` (147), `forget_outcomes_on_reload` (58) and `delay_near_updates` (55).
