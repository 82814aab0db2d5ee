# Stored keys, batches in two phases, and the limit of a gateway loop

## Problem

Gateway loops took 5.3 of `steady`'s 8.4 cores on an AMD machine, and the target of 0.7 times the release needs 3.9. **That is missed by far:** the changes below save
about 4% of a gateway loop in `steady` and 8% in `realistic`. Nothing here was measured at full size, on a quiet machine, or with profile guidance.

## Method

`--scale 0.1 --nodes 1` on three CPUs gives one gateway loop with 6,000 players. Ten times its profile matched a full-size one within 1% in total, so all figures are cores at full size.
Two clusters ran side by side on a 32-core Intel machine with a load average of 25 to 70, built by GCC, with a socket per bot. Equal rows differ by up to 6%.

A temporary build also read switches from shared memory. A script changed them every 46 ms, and corrected each interval's CPU time for its frames. Its error is about 0.8%; with
intervals of 0.2 s it was 4%. That fit gave **5.7 µs for one more frame**, against 8.5 on average.

## Frames by cause

Per second in that loop, of 41,700:

| frames | count |
|---|---|
| sent at once, nearly all for a reply | 11,600; 4,800 of them replace one that was already scheduled |
| sent at a deadline | 30,100 |
| of either kind, with no change of the view | 4,100 |
| requested by a view, and then empty | 38 |

With each player's chat at its full-size rate, in one run each:

| variant | frames | `update_delivery` p99, ms |
|---|---|---|
| as it is | 41,010 | 90 |
| no chat | 38,680 | 88 |
| only the global channel | 39,610 | disturbed |
| `client.delivery_delay_ms=88` instead of 76 | 39,370 | 106, on a busier machine |

So spending the whole margin of the wait saves 4% of the frames, and all chat causes 5.7%. A longer wait for chat could save at most the 3.4% outside the global channel, and an estimated 1%.
We changed neither. The loop receives 17,700 datagrams a second, of which 4,750 only acknowledge and 1,130 are keepalives.

## Each change's own gain

Rows of the profile, before and after, in the pairs below.

| change | row | `steady` | `realistic` |
|---|---|---|---|
| Datagram keys are stored expanded, for 2 KiB a connection. | the cipher, with its prefetch | 0.20 to 0.11-0.12 | 0.20-0.23 to 0.18-0.20 |
| Only a client refreshes an idle stream. A node's refreshes were 255 of its 358 TCP frames a second. | `send()` | 0.05-0.06 to 0.02 | not measured apart |
| A send on TCP is prefetched down to its keys. The earlier prefetch depended on a flag that was never set at that time. | user code below `send_on_stream` | | 0.23-0.27 to 0.11-0.13 |
| Readable sockets are prefetched in batches, down to the player's link. | user code below `on_ready` | | 0.26 to 0.18 |
| The base of a pilot's own version is prefetched. | `offer_update` | 0.045 to 0.02 | 0.045 to 0.02 |
| Liveness checks load their byte counts in a batch. | `expire_deadlines` | 0.045 to 0.03 | 0.048 to 0.03 |
| A batch assembles all its frames before its first system call. | the loop, by switch | no gain | 2.2% |
| A table asks its viewers' shards for their log times, instead of a player of each. | the skew and its callees | under 0.01 | under 0.01 |

The last one stays because it removes a class. The new prefetches cost 0.02 to 0.05 of these gains. By switch, the stored keys gained 1.3% and 2.2% of the loop.

| gateway loops, cores | before | after | after contains |
|---|---|---|---|
| `steady` | 4.30 | 4.05 | these changes, and the four reverted ones |
| | 4.30 | 4.03 | the same, and other work of that day |
| | 4.68, 4.52, 4.99 | 4.64, 4.11, 4.91 | the final code, and other work |
| `realistic` | 6.41 | 5.82 | these changes, and the four reverted ones |
| | 6.60, 6.38 | 5.89, 6.05 | the final code, and other work |

The pairs of `steady` gained 1 to 9%. Relative to `sendmmsg`, which no change affects, the last four gained 3, 4, 3 and 8%; the rows above add up to 3%. In the last of them, `update_ack` p99 was 22 ms against 18 before.
In the last pair of `realistic` a full-size run took the machine, and both clusters degraded 3% of their views. Most runs of both builds missed waits on this machine.

## What failed

The first four are reverted as "Revert four changes to prefetches that gained nothing". The others were not committed.

| idea | result |
|---|---|
| Prefetch only the lines of a view and a table that a frame reads: 5 fewer of about 55 | The stalls moved to the next prefetch. |
| Prefetch the viewer without a virtual call, in one pass fewer | 0.023 less in one function, and 0.021 more in another |
| End a wake-up at once if a frame is already requested, as in a third of them | 0.227 to 0.224 |
| Prefetch a shard's next call instead of the fourth next | 0.034 to 0.032 |
| Cache each shard's log time per clock reading | 0.048 to 0.054 |
| Send due frames only once a round; receive only once a round | -0.2% and 0% |
| Batches of 32 frames | -0.8% in `steady`, +1.7% in `realistic` |
| One tick a round | -2.6%, but [replies wait longer](gateway-ticks.md#ticks) |

We had again expected fewer cache lines to pay. A microbenchmark shows why they hardly do: in batches of 16, a line from memory costs 6 to 17 ns, so five lines are under 1% of a frame.
One prefetch named a reference member, and so loaded the wrong object; the profile's hottest addresses showed it, where its totals did not.

Not built: acknowledging a steady flow only with keepalives would save an estimated 0.05 cores, but the client would have to notice a failed path by its silence, about 250 ms later than the node does now.

## The kernel, by symbol

| work | `steady`, UDP | `realistic`, TCP |
|---|---|---|
| all sends | 1.62 | 1.78 |
| the clients' receive path, which loopback runs on the sender | 0.95 | 0.89 |
| allocating the packet, with the atomic operation that awaits its zeroing | about 0.2 | 0.10 |
| the route | 0.05 to 0.08 | cached |
| finding the descriptor's file, and the security hook | once a batch | 0.16 |
| the retransmission timer | | 0.09 |

IP ids are already off. Connected UDP sockets would save the route, but need a system call and a cold socket per frame, and a second descriptor per player. io_uring's registered files would
save about 0.1 of TCP's 1.78, for [a second path](client-transport.md#alternatives). We found no socket option that removes any other row, and built none of these.

## The limit, recounted

For the gateway loops on the Intel machine, from the full-size profile before these changes:

| work | cores | limit | counted as |
|---|---|---|---|
| sends | 1.67 | 1.55 | 385,000 frames, which leaves the wait no margin, at the measured 4.0 µs |
| receives, sleeps and wake-ups | 0.30 | 0.15 | 135,000 datagrams at the measured 1.1 µs |
| the cipher | 0.20 | 0.07 | 520,000 records at the [132 ns measured alone](tls-records.md#the-ciphers-library) |
| assembling frames | about 1.0 | 0.25 | 640,000 deliveries at 0.2 µs, and 30 lines a frame at 10 ns (estimates) |
| ticks, passes and wake-ups | about 0.45 | 0.1 | an estimate |
| feeds, requests, replies and timers | about 0.7 | 0.2 | an estimate |
| all | 4.3 | 2.3 | |

So the loops take about 1.8 times that limit now. The target needs 26% less than before, which is half of all their user code. In it, no function has over 0.08 cores, and the 40 hottest instructions
have 0.37 of 1.9. **What holds the gap is the kernel's cost per frame, at nearly the fewest frames, and many small costs around it.** Over half of a send is loopback's receive path,
which a server with remote clients does not pay, and the release pays too.

## Datagrams against TCP under loss

The benchmark's own impairment lies above the transport, so it cannot compare the two. We ran `steady --scale 0.05` for 90 s in a network namespace, where a netfilter queue delayed
each packet of the client port by 50 ms and dropped 1%. Each run has about 2,650 commands. Three pairs with different seeds, the first before these changes; waits include the round trip.

| | datagrams | `client.datagrams=false` |
|---|---|---|
| `command` p99, ms | 295, 295, 311 | 442, 442, 442 |
| `command` p99.9 | 442, 737, 737 | 721, 770, 557 |
| `update_ack` p99 | 279, 279, 279 | 287, 287, 295 |
| `update_delivery` p99 | 344, 344, 344 | 377, 377, 377 |
| `chat` p99 | 328, 328, 270 | 303, 508, 328 |
| `chat` p99.9 | **819, 803, 786** | 541, 606, 655 |
| `landing` p99 | 410, 467, 369 | 360, 385, 541 |
| the gateway loop, cores of this run | 0.23, 0.24, 0.26 | 0.28, 0.26, 0.30 |

**Datagrams stay.** Loss no longer doubles `command` p99, and they save 8 to 18% of the loop, which here pays for the queue instead of the receive path. A lost last frame that answers no request
still waits for the repair timeout, which is `chat`'s p99.9.
