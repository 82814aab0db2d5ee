# The cost of a frame outside the view

## Problem

With 60,000 players the nodes took 14.7 of 16 cores. `sendmmsg` was 3.1 of them, the cipher 0.6
([../decisions/tls-records.md](../decisions/tls-records.md)) and the loop's timers 0.25.

## Changes

Cores of each change's functions, in 6 s profiles of two clusters of 30,000 players that ran side by side.
Each comparison is one run.

| | before | after |
|---|---|---|
| AES-GCM from intel-ipsec-mb | 0.345 | 0.143 |
| liveness deadlines in a table, instead of a timer per connection (all timer code) | 0.146 | 0.071 |
| a channel's readers in a prefetched array, with one clock read per message | 0.013 | 0.001 |
| the whole server, over 20 s | 7.41 | 7.12 |

Both clusters were saturated. The median of `chat` fell from 70 to 57 ms, and no p99 moved.

A later pair measured a fix of the prefetches, which had stopped short of the flag at the end of a
`std::optional`. The datagram classes went from 0.137 to 0.104 cores, too little to show in the total
(6.29 before, 6.32 after).

A chat message's deadlines were spread by two rules, one for broadcasts and one for the readers after the
256th. Now readers are 100 µs apart, or closer if they would not fit in the delay.

## What is left in `sendmmsg`

| cores at full size | work |
|---|---|
| 0.52 | the epoll callback of the receiving client's socket |
| 0.39 | finding that socket among 60,000, in 32,768 buckets |
| 0.83 | the rest of the client's receive path, which loopback runs on the sender's CPU |
| 0.44 | allocating and filling the packet |
| 0.20 | the route look-up |
| 0.73 | the system call, IP output and the loopback device |

So 1.7 cores are the clients' kernel work, and no option of the server's socket removes them. A connected
socket per client would cache its route, but would be cold and end the batching. Not tried.

## What failed

**Batches of 48 frames** instead of 16 (committed and reverted as "Send frames in batches of 48"): 1.56 against
1.58 cores in `sendmmsg`, and 6.38 against 6.32 in all.

The next two were switched during one saturated run at full size.

- **Receive flow steering** on the loopback device, to run that work on the bots' CPUs. `sendmmsg` rose from
  3.8 to 4.3 cores, and the bots from 9 to 12. We presume that an interprocessor interrupt in a virtual
  machine costs more than the work that it moves.
- **Each log thread on its loop's CPU**, to save such interrupts. `pthread_cond_signal` went from 0.084 to
  0.076 cores, which is noise.

About half of the 230,000 datagrams that the nodes receive each second only acknowledge, for an estimated
0.25 cores. A receiver could postpone its acknowledgement while frames keep arriving, since the next frame
reveals a loss. A path that fails entirely would then be repaired after about 900 ms instead of 400. Not built.

## Review and fuzzing

A review of the datagram protocol found that a client could have long stream frames dropped as repetitions
without being charged for them, and that a probe which met a stall postponed repairs by twice that stall.
Both have tests. `datagram_fuzzer` scripts a peer that has the keys. It found only that probes do not
acknowledge, against the documentation, and then nothing in 530,324 inputs.
