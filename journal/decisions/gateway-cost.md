# What a gateway's CPU is spent on

## Problem

Gateways took 6.7 of `steady`'s 10 cores, against an estimated limit of 2.15. The aim was to halve their CPU per player.
**That aim is missed by far.** The changes below save about 3% of the CPU and 6% of the frames, and the measurements show why the estimate was too low.

## Where the time goes

One gateway with 5,000 players, as at full size: `steady --scale 0.0833`, with the pool patched to give it all players. GCC builds
without profile guidance. Shares of its profile before any change:

| work | Intel, busy machine, 0.38 cores | AMD, quiet machine, 0.47 cores |
|---|---|---|
| `sendmmsg`: the clients' receive path, which loopback runs on the sender | 22% | 22% |
| `sendmmsg`: the rest | 14% | 24% |
| other system calls and wake-ups | 10% | 8% |
| assembling and sealing frames | 22% | 20% |
| ticks and relevancy passes | 7% | 5% |
| received datagrams, up to the shard link | 7% | 6% |
| feed intake | 7% | 5% |
| wake-ups of viewers, replies, timers and the rest | 11% | 10% |

So the kernel has 46 to 54%. Halving the total would need all of the gateway's own code to be free, or far fewer frames.
Without privileges, a datagram costs one pass through the stack: GSO needs one destination, and io_uring saves only the system call, which
`sendmmsg` already shares among up to 32.

## The fewest frames

A connection sends at the latest time that its oldest output allows, and every frame carries all that is pending. For given deadlines,
that greedy rule is optimal. Timing a frame to meet the viewer's own acknowledgement therefore adds nothing: the acknowledgement already
takes everything along, and one that comes after the deadline comes too late. Only the deadlines can change, and `update_delivery` p99
is 94 to 98 of its 100 ms.

Frames by their most urgent content after the changes, with 3,000 players on three nodes (one run, 6.9 per player and second):

| content | share | what bounds it |
|---|---|---|
| a reply | 26.5% | one per update, within 25 ms |
| a near update of another vessel | 61.9% | A close flight at 20 Hz needs 10 frames a second; three updates span 100 ms. |
| chat | 6.5% | At this scale the global channel has the 100 ms wait too. |
| only a keepalive | 2.8% | the protocol's 1 s |
| far vessels, events, corrections | 2.0% | 1 s |
| only the pilot's own update | 0.3% | |

The estimate of 350,000 frames a second is out of reach; about 400,000 is the least.

The one avoidable cause was the pilot's own version, which the feed brings a round after the acknowledgement. The options:

- **Let it wait for the next frame.** That weakens the documented delivery.
- **Feed each shard from its leader.** Tried [earlier](gateway-layout.md#frames); it multiplies the queries.
- **Add the acknowledged update to the shared timeline.** The crew would gain too, an estimated further 2%. But a coalesced write on the
  feed could then hide a gap behind a head that the feed never reported.
- **Build the version for the pilot alone** (chosen). The gateway has the update, the reply has its sequence, and the successor of an update
  inherits everything else. It applies only if the client holds the direct predecessor, and the update is no jump.

In two checked runs side by side with 2,400 players, frames fell from 17,087 to 16,036 a second, and bytes by 3%. Its gain in CPU was not timed;
frames are about two thirds of a gateway, which suggests up to 4%. It caused [one bug](../bugs/sync-steps-back-behind-own-update.md).

## Each change's own gain

Seven builds ran side by side on a quiet 32-core AMD machine, on rotating CPUs, each with one data node. Thousandths of a core of the
gateway, under a profiler. Each row includes those above it.

| | `steady`, five runs | median | 1,500 pilots of the storm, three runs | median |
|---|---|---|---|---|
| before | 469, 487, 458, 476, 470 | 470 | 582, 560, 611 | 582 |
| [postponed acknowledgements](client-transport.md#tail-loss-probes-and-postponed-acknowledgements) | 454, 472, 463, 474, 474 | 472 | 589, 564, 601 | 589 |
| a frame's state in fewer lines; deadlines in buckets | 459, 474, 458, 461, 468 | 461 | 613, 551, 602 | 602 |
| skipped passes; entries and departures found by tag | 447, 465, 445, 456, 461 | 456 | 574, 543, 577 | 574 |
| wake-ups and received updates prefetched in batches | 445, 477, 439, 458, 462 | 458 | 573, 545, 581 | 573 |

Most steps are within the range of the runs, so the evidence is the profile's rows. They are in percent of the time in `sendmmsg`, which no
step changes and which is 46% of the gateway:

| change | row | before | after |
|---|---|---|---|
| postponed acknowledgements | `recvmmsg` | 9.4 | 7.7 |
| | sealing and keeping a frame, which got dearer | 7.7 | 8.7 |
| fewer lines, and buckets | the frame scheduler with its prefetches | 13.3 | 10.2 |
| | feed intake | 12.4 | 10.4 |
| skipped passes | relevancy passes | 7.7 | 6.0 |
| tags, and a log of the rows of events | a frame's view, in the storm | 102 | 92 |
| batched wake-ups | wake-ups on AMD; on Intel | 4.5; 8.4 | 4.0; 6.5 |
| batched updates | received datagrams on AMD; on Intel | 12.9; 20.1 | 12.8; 17.1 |

The Intel figures are means of three pairs on a machine with a load average of 70.

## What failed

Both are committed and reverted.

| commit | idea | result |
|---|---|---|
| "Prefetch into the second-level cache" | From memory, a microbenchmark loads a line in 5.3 instead of 7.1 ns that way. | 440, 463, 434, 453, 471: no difference. |
| "Try a cheaper cipher setup, no IP ids, and batched handshakes" | The AVX2 cipher expands fewer hash keys, which saves 45 of 180 ns alone. A datagram that may not be fragmented needs no id. Handshakes at multiples of 24 ms would find their code in the cache. | 447, 466, 447, 460, 464: no difference. OpenSSL's time fell by 4%. |

We had expected most of the gateway's own time to be cache misses, and 25% from removing them. That holds in part on the Intel machine. On the AMD
machine, the time is spread over hundreds of lines of which none has 1%.

Not built:

- **Encoding a frame once for a crowd.** Views and passes are about a third of the storm's gateway, and its arrivals all focus on the station. It would
  not help pilots who focus on their own ships, and replies would need frames of their own.
- **Appending each write to its readers' buffers.** A second update of one vessel before the frame has to replace the first, and over half of the updates are those of close flights.

## Logins

At 437 logins a second, one costs the gateway about 0.8 ms, of which OpenSSL has 0.38 to 0.45. The rest is the first landing, the chat channels,
about eight TCP frames, and 16 µs for an HS256 token. Alone, the server's side of a handshake takes 200 µs: a quarter generates the X25519 key, a fifth derives
the secret, a fifth is key derivation, and a ninth signs with P-256. So the certificate's type matters little. Shorter lists of signature algorithms
and ciphers changed nothing, and a P-256 key exchange took 306 µs. Four threads that only shake hands lose 12% to OpenSSL's shared
locks, against a library context for each; a gateway spends too little time there to gain from that.

**Logins are no cheaper than before.** What is left is resumption with a ticket key that all nodes share. It would spare the client its certificate
checks, and the server the signature; without a new key exchange, which gives up forward secrecy, it would save over half.

## Overload

Two kinds of work still depended on lateness or on a crowd. Both changes have a simulated test; neither was measured on a real cluster.

- Output that arrived late waited only half of the delivery delay, so a lagging feed raised the frames of an overloaded gateway by up to 70%
  (38 ms against about 65). Such a gateway now waits the whole delay.
- Each queue of landings was in order of arrival, so a landing in one large scene waited behind the backlog of another: behind all of 1,920, in the
  test. Sites now take turns. A cap per site was not needed for that, and would leave permits unused while there is one crowd.
