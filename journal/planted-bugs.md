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

Seeds are tried in order from 1. All 19 bugs took under 6 minutes, with 2 jobs on an 8-core machine at
a load average of about 20. Any change to the code changes these numbers.

| bug | breaks | first seed | checker's report | earlier seed with another failure |
|---|---|---|---|---|
| `acknowledge_before_sync` | durable | 33 | `durable` | 11, liveness check |
| `apply_half_dock` | durable | 1 | `durable` | |
| `sync_to_earlier_time` | monotonic | 1 | `monotonic` | |
| `stop_clock_at_start_time` | monotonic | 5 | `monotonic` | |
| `release_version_early` | no-future | 1 | `no-future` | |
| `skip_paradox_check` | no-rewrite | 1 | `no-rewrite` | |
| `report_stale_as_paradox` | true-refusal | 1 | `true-refusal` | |
| `forget_outcomes_on_reload` | once | 4 | `once` | 1, assertion |
| `ignore_pending_request` | once | 33 | `once` | 8, `chat-order` |
| `trade_without_payment` | conservation | 2 | `conservation` | |
| `dock_at_occupied_port` | conservation | 8 | `conservation` | |
| `accept_second_pilot` | conservation | 1 | `conservation` | |
| `reverse_chat_backlog` | chat-order | 1 | `chat-order` | |
| `apply_refused_warp` | partition | 24 | `clock-rules` | |
| `ignore_pair_horizon` | complete-view | 3 | `complete-view` | |
| `skip_landing_barrier` | complete-view | 2 | `complete-view` | |
| `read_from_isolated_replica` | partition | 1 | `complete-view` | |
| `vote_with_old_disk` | durable | 4 | `durable` | 1, replica comparison |
| `commit_in_minority` | partition | 3 | `durable` | 1, assertion |

The checker has no report named `partition`, which is the other guarantees on a partitioned network.

## Two bugs survived at first

The first run allowed 80 seeds per bug. Two bugs failed in other ways, but never with the expected report.

- **`forget_outcomes_on_reload`** (63 seeds with other failures). A client must retry a request whose
  outcome is already in a checkpoint, on a replica that has loaded it. Clients retry too soon for that.
  A new fault blocks all replies to one client machine, checkpoints, and restarts every node.
- **`vote_with_old_disk`** (9 seeds). The old disk must form a majority with a replica that missed the
  same writes, while the third is unreachable. A new fault performs those three steps in order.

With these faults they were caught at seeds 15 and 45, and both at seed 4 after unrelated changes.

## Limits

- A first seed is one sample. `commit_in_minority` took 65 seeds in one run and 3 in the next.
- A bug changes the schedule of its seed, so the run can meet an unrelated bug or false alarm that the
  unmodified run avoids. Requiring the expected report narrows that, but does not exclude it.
- The bugs were chosen by reading the code, and most are reached often. They say little about bugs that
  need a rare interleaving.
