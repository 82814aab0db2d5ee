# Cheaper bots, and shared UDP sockets

## Problem

In the storm of `combined`, the bots saturated their 11 CPUs, which invalidated the run. A frame of `steady` cost them 19 µs. Their profile is flat: a third is the kernel,
a fifth decodes and measures deliveries, and most other rows are the first access to an object that has left the cache.

## Shared sockets

With a socket per bot, each frame costs an epoll event and a system call on a cold socket. `--bots-per-udp-socket N` lets N bots share one, which then polls and works in
batches as a node's does. Each bot keeps its TLS connection, its keys and its datagrams, so a node makes the same system calls with the same bytes.

`steady` at full size on a quiet 32-core AMD machine, without profile guidance, one run each:

| bots per socket | bots, cores | gateway loops, cores | of those, kernel |
|---|---|---|---|
| 1 | 7.67 | 6.26 | 2.9 |
| 1,024 | 6.32 | 5.74 | 2.3 |

**The second column is no gain of the server.** Loopback runs the receiver's kernel path inside the sender's `sendmmsg`, and a shared socket makes that path cheaper. So the
default is 1 up to 5,000 bots per worker, which includes `steady`, and runs compare only at equal N. On a busy Intel machine with 6,000 players, the gateway's kernel time fell from 0.16 to 0.09 cores.

We had expected 1.3 cores less in the gateways, from an [earlier profile](../measurements/frame-path.md#what-is-left-in-sendmmsg). Presumably ten senders now contend for each socket's queue,
and still free the buffers that the bots have read.

## Other changes

Rows of the bots' profile in percent, from three runs of `storm_cost --scale 0.3` side by side on a busy Intel machine. The totals were too noisy to compare.

| change | row | before | after |
|---|---|---|---|
| jemalloc, whose thread cache returns the block that was freed last; mimalloc cycles through a page | `operator new` and `delete` | 5.4 | about 1.3 |
| The stream's byte count is loaded for a whole batch, and `TCP_INFO` is read only when it has changed | `get_received_bytes`, `record_progress` | 4.1 | under 1.5 |
| | `getsockopt`, in `steady` | 2.3 | 0.7, in the storm |

Prefetching the bases of whole versions and of departures costs 1.1%. The rows that it addresses were 2.4% at full size; their gain was not measured apart.

Left: timers are 9%, of which the binary heap has a third.

## The sampler

Once a second the coordinator dumped all TCP sockets to count the traffic between nodes, on the bots' CPUs. At full size that took about 27 ms. It now does so every 10 s and at
the bounds of windows. Its gain was not measured apart.
