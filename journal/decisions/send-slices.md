# Longer slices of sends, and what else a gateway loop could save

## Problem

`steady` took 0.87 of the release's CPU, and the target is 0.7. Gateway loops were 5.3 of its 8.6 cores. We looked for whole passes, wake-ups and frames to remove.
**The target is still missed by far:** the one change that stays saves about 1% of a gateway loop, or 0.05 cores. Nothing here has a valid full-size run.

## Method

`steady --scale 0.1 --nodes 1` has one gateway loop with 6,000 players and a socket per bot. It ran on a 32-core Intel machine with a load average of 25 to 60, built by GCC without profile
guidance. Most of these runs missed waits, in every variant.

Equal clusters side by side differed by up to 15%, so a temporary build drew eight random switches every 92 ms, and logged each interval's CPU time, frames and datagrams. A robust regression on the
differences of neighbouring intervals gives every switch's gain from one run of 80 s, with an error of about 0.4%. It is committed and reverted as "Switch variants of a gateway loop every 92 ms".

That build also ran twice at full size on a 32-core AMD machine, with ten and with eight loops. **The host withheld over five cores, and neither run finished its logins.** The switches were random, so their
figures hold, but only for overloaded loops.

## Each switch's own gain

Percent of the loop's CPU time:

| switch | Intel, one figure a run | AMD, overloaded | kept |
|---|---|---|---|
| 64 due frames per `sendmmsg()` instead of 16 | -0.8, -1.7, -0.6, -1.1, -0.2, -1.0, -0.6 | -2.2, -2.3 | |
| the same, but a slice also ends after 150 µs of assembly | -1.2, -1.3; in `realistic` -0.1, +0.5 | | **yes** |
| batches of 8 frames, whose state fits the first-level cache | -1.1, -0.7, -0.2, -0.2, -0.7, -0.2, -0.5, +0.3, -0.4; in `realistic` +0.7, -0.4 | +0.2, -0.6 | no |
| all 64 frames are assembled before the first is encrypted or sent | +0.2, -0.1; in `realistic` -0.3, -0.3 | | no |
| one poll of the UDP socket per tick | -0.4, -0.5, -0.7, -0.4, -0.3, +0.1, -0.1 | -0.2, +0.1 | no |
| an update batch is sent without a task per shard | -0.2, -0.2, +0.6, -1.4, -0.2, +0.2, -0.5 | 0.0, -0.3 | no |
| received datagrams are prefetched 8 at a time | -0.3, -0.9, +0.4, +0.2, +0.1 | -0.8, -0.3 | no |
| feed runs are prefetched 10 at a time instead of 24 | -0.5, +0.4, +0.1, +0.3, -0.2 | -0.3, +0.6 | no |
| prefetches fill only the second-level cache | -0.1, -1.0 | -0.4, -0.4 | no |
| prefetches are non-temporal, so that they evict no code | **+27, +26** | | no |

A reply can wait about 0.3 ms longer behind the longer slice; that was not measured apart. A frame costs 5.2 to 6.9 µs at the margin, a received datagram about 1.3, and a new table 60 to 90.

## Ticks that share frames

In that loop, 1,770 ticks a second caused 6,400 passes. Viewers woke 9,500 times, and 1,070 of those wake-ups requested a frame. So we let a crew's last frame before a tick run it, stopped notifying
the other viewers of such a tick, and woke nobody for a correction that the next tick applies.

Clusters side by side first showed 2% fewer frames. **That was the machine's load**: on a calmer one the gain was gone. Four clusters then switched between the variants every 2.8 s, which gave about 30 intervals of each:

| a frame's interval is divided by | wake-ups | ticks | passes | frames: mean, median | time in views, relative to `sendmmsg()` |
|---|---|---|---|---|---|
| as before | 9,620 | 1,775 | 6,380 | 39,850, 39,310 | 0.489 |
| the viewers | 8,340 | 1,840 | 6,570 | 39,460, 39,250 | 0.479 |
| a third of them | 6,820 | 1,910 | 7,050 | 39,570, 39,590 | 0.466 |
| a sixteenth | 4,880 | 2,040 | 7,910 | 39,480, 39,160 | 0.473 |

The frames' error is 300. The best row saves under 1% of the loop, at twice its error, and the totals did not differ. Both commits are reverted. They did lower `correction` p99 from 819 to about 760 ms,
and exposed [a bug](../bugs/crowd-stays-at-first-step.md).

## Fewer loops

| players per loop | gateway loops, cores | µs per frame |
|---|---|---|
| 3,000, on two loops | 0.488, 0.530 | 12.8 in the second run |
| 6,000 | 0.431, 0.472 | 11.5 in the second run |
| 7,500 | 0.563 | 11.4 |

A second loop costs 0.06 cores, and the whole node about 0.08. It is spread over all rows: smaller batches, and more frames to and from the shards. So eight loops instead of ten would save about 0.15 cores, under 2% of the server.
Each would be 66% busy on the AMD machine, where `update_ack` has little margin, and a storm would meet fuller loops before placement could move anybody. We did not build that, and the full-size comparison failed as above.

## What else failed

| idea | result |
|---|---|
| A tick visits only the rows that change (committed and reverted) | The scans fell from 0.0015 to 0.0009 cores, and the marking of entries rose from 0.0021 to 0.0034 with the list's upkeep. Tables have 50 rows on average. |
| The code in huge pages | The loop took 2.56 times its `sendmmsg()`, as without. |
| All objects of a player in one block | In a microbenchmark, 48 lines take 185 to 212 ns instead of 215 to 302: under 1% of a frame. Not built. |
| A reply waits for a frame that is due | Not built. A frame takes all that is pending, so waiting 5 ms would save an estimated 0.6% of the frames. |

Of the 3,600 frames a second without a change of the view, 1,500 go to players without a view, and no view had requested the other 2,100: they are replies, chat and keepalives.

## What holds the rest

Percent of that loop, in two profiles that agree within 0.4:

| work | share |
|---|---|
| the clients' receive path, which loopback runs inside `sendmmsg()` | 23.6 |
| the rest of `sendmmsg()` | 16.1 |
| other system calls | 6.0 |
| assembling and encrypting frames | 21.2 |
| ticks, passes and wake-ups | 9.3 |
| received datagrams, and replies from shards | 9.4 |
| feed intake | 5.7 |
| the event loop, timers and the rest | 8.7 |

The kernel has 46% here, and 55% [at full size on the AMD machine](../measurements/steady-cost.md#where-the-time-goes), which is 2.9 cores. The target needs 1.7 cores less, so from the gateways alone it needs 70% of
their own code to be free. In that code, no function has over 1.7% of the loop.
