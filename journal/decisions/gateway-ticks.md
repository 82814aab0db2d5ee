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

At first a tick handled its replies before its update batch had left. It now sends the batch first; that was found by reading, and not measured apart.

## Smaller changes

Percent of a gateway loop with 6,000 players, from one pair of profiles side by side on a busy Intel machine. `sendmmsg`, which no change affects, went from 32.7 to 35.7.

| change | row | before | after |
|---|---|---|---|
| The items of a batch reuse its clock reading. | `clock_gettime` | 1.66 | 0.79 |
| Frame deadlines are in a timing wheel instead of a tree. | `lower_deadline`, `collect_due_senders` | 1.11 | 0.70 |
| The prefetch of a connection reaches its buffer reservations. | `check_transfer_rates` | 0.75 | 0.02 |
| The client's version and the payloads of a difference are prefetched. | `take_changes`, `append_update` | 4.72 | 3.47 |
| A datagram is assembled and sealed in one buffer. | `send_packet`, sealing, `memmove` | 2.85 | 2.14 |
| The prefetch of a view reaches its scene lease. | the lease's functions, `refresh` | 1.26 | 0.52 |

The last two rows end with a later profile, in which `sendmmsg` had 36.6. The one buffer gained nothing at first, because GCC 12 compiled `std::ranges::copy` to a loop over bytes.

## Result

Two clusters side by side on a 32-core AMD machine, each with `steady --scale 0.45 --nodes 2 --data-nodes 1 --share-cpus` on 8 CPUs: five gateway loops of 5,400 players, and a socket
per bot. Stolen time is in cores, of the worst window. Waits are in ms.

| pair | build | gateway loops, cores | stolen | `update_ack` p50, p99 | `update_delivery` p50, p99 |
|---|---|---|---|---|---|
| 1 | before | 2.76 | 3.5 | 8.7, **39** | 68, **102** |
| 1 | after | 2.77 | 5.4 | 10.8, **46** | 70, **104** |
| 2 | before | 2.72 | 0.3 | 6.9, 19.5 | 63, 88 |
| 2 | after | 2.61 | 2.0 | 8.1, **25.6** | 63, 92 |
| 3 | after | 2.55 | 0.3 | 7.6, 13.1 | 62, 86 |
| 3 | after, `client.datagrams=false` | 3.50 | 0.0 | 6.9, 13.1 | 63, 88 |
| 4 | after | 2.56 | 0.1 | 7.6, 15.4, and its p99.9 **missed** | 62, 88 |
| 4 | after, `client.delivery_delay_ms=84` | 2.47 | 0.0 | 7.3, 13.3 | 68, 94 |

**The pairs show a gain of 0 and 4%, and the runs with little stolen time 6%.** A median acknowledgement takes about 1 ms longer. The new build had more time stolen in both pairs;
whether that is chance, or the price of loops that all wake at once, is not known. The one full-size run of the new build lost 2.2 cores to its host. Its gateway loops took 6.3 cores, and it
**missed** `update_ack` with 35 ms and `update_delivery` with 104.

**Datagrams stay.** TCP alone costs the gateways 37% more, and [no longer wins under loss](client-transport.md#tail-loss-probes-and-postponed-acknowledgements). That measurement was not
repeated; the repair logic is unchanged.

The delivery delay stays too: 8 ms more saved 1.7% of the frames, for half of the wait's margin.

## What holds the rest

- **The kernel has about half of a gateway loop**: 2.9 cores at full size, for 405,000 frames, [near the fewest](gateway-cost.md#the-fewest-frames) that the waits allow. In the Intel profile,
  half of `sendmmsg` is the receiver's path, which loopback runs on the sender. A total of 3.3 cores would leave 1 µs per frame for all of the gateway's own code, which takes 6 to 8.
- In that code no function has over 2.3%. The largest groups are the view's refresh with its ticks and passes (12% of the loop), feed intake (6%), received datagrams (6%) and the cipher (5%).
- About 48,000 datagrams a second only acknowledge, for an estimated 0.1 cores. Fewer would delay the repair of a failed path beyond what clients tolerate.
- Not built: stored key schedules (an estimated 1%), io_uring ([measured earlier](client-transport.md#alternatives)), and ticks for relays, whose delay could make a batch miss its round.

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
