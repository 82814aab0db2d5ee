# Gateway loops that wake at fixed ticks, and what is left of a frame's cost

## Problem

Gateway loops took 5.75 of `steady`'s 9.7 cores, and the target of 0.7 times the release needs about 3.3. **That is missed by far.**
[gateway-cost](gateway-cost.md) had found a flat profile, so we looked for costs that a profile spreads over all rows: wake-ups, small batches and stalls.

## Method

A temporary build read switches from shared memory, and a script changed them every 0.3 s and summed the threads' run time. The host's drift then hits all variants
alike; equal variants differed by up to 2% on a busy machine. Both are committed and reverted as "Try prefetch pipelines for frames, datagrams and feeds, and longer ticks".
No build here had profile guidance.

## Ticks

A gateway loop was meant to sleep for 3 ms of each round. Since a node has several loops, every reply and feed update arrives as a submitted task, and ended that sleep.

Now the loop sleeps until its next tick whatever arrives, and a sender does not signal it. One tick is the time of the update batch. A loop that has missed a tick does not
sleep, which replaces the earlier limit on utilization.

Cores of the ten gateway loops at full size, on a quiet 32-core AMD machine:

| wakes | a socket per bot | wake-ups a second | [shared sockets](bot-sockets.md) |
|---|---|---|---|
| as before | 6.26 | 9,100 | 5.74 |
| every 1 ms | | | 5.61 |
| **every 2 ms** | 6.01 | 4,900 | 5.53 |
| every 4 ms | 5.84 | 3,800 | 5.40 |

A median reply arrives about 3 ms into the round, just after the batch's tick. With 4 ms it would wait for 3 ms more, and `update_ack` has a goal of 15 ms. Part of that row's gain
is also frames that leave later. So the tick is 2 ms.

## Smaller changes

Percent of a gateway loop with 6,000 players, from one pair of profiles side by side on a busy Intel machine. `sendmmsg`, which no change affects, went from 32.7 to 35.7.

| change | row | before | after |
|---|---|---|---|
| The items of a batch reuse its clock reading. | `clock_gettime` | 1.66 | 0.79 |
| Frame deadlines are in a timing wheel instead of a tree. | `lower_deadline`, `collect_due_senders` | 1.11 | 0.70 |
| The prefetch of a connection reaches its buffer reservations. | `check_transfer_rates` | 0.75 | 0.02 |
| The client's version and the payloads of a difference are prefetched. | `take_changes`, `append_update` | 4.72 | 3.47 |

## What failed

Cores of that loop, with switches:

| idea | without | with |
|---|---|---|
| Prefetch frames in a pipeline instead of in passes, so that misses overlap computation | 0.366 | 0.368 |
| The same with slices of 48 frames | 0.366 | 0.363 |
| A pipeline for received datagrams | 0.366 | 0.373 |
| A pipeline for feed intake | 0.360 | 0.363 |

One frame needs about 55 cache lines, and a core has about 16 in flight, so presumably each step of a pipeline stalls as a pass does. Without any prefetch of the view, the
loops took 6% more at full size.
