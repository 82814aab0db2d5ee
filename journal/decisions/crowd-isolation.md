# Isolating a crowd

## Problem

With [scheduling classes](scheduling-classes.md), [credit](feed-credit.md) and [degradation](shared-tables.md), `crowd_moving` still
collapsed. It stayed so after the crowd had stopped flying: at 1,000 updates a second, acknowledgements took 1.5 s.

All figures are from three nodes on one CPU of an 8-core machine with a load average of 10 to 40, Clang builds. Runs of one build differ by up to
a factor of two, so only large differences mean anything.

## What got dearer when it was late

| cause | remedy |
|---|---|
| A quantum was a multiple of the urgent work before it, which grows with the time between polls. Iterations diverged once that work needed half of the loop. Links and clients then timed out. | A quantum ends after 2.5 ms, and no class inherits another's reserve. |
| Frames with a reply ran ticks, landings and changes of table as urgent work. | Only wake-ups do so for a landing or a degraded view. At the last step, most replies carry no view output. |
| Late log times differ between shards, and each difference over 60 ms split a table of thousands of rows. | Such a table tolerates 1 s. The stated far lag went from 3 to 4 s for it. |
| A crowd's queries, fetches and confirmations ran in the `landing` class, each query for milliseconds. | Large scenes have their own queues in the lowest view class, and their queries yield. |
| Every new table landed at full quality, and was degraded seconds later. | A large one starts at the gateway's lowest step. |
| A view that was starved of writes looked cheap, and so was not degraded. | Its size counts too. |
| A `SetFocus` that was retried after a timeout closed the scene that it had waited for. | It keeps the landing. |
| A late frame has seen too many jumps to follow singly. Each then ranked all rows, several times for a growing radius. | One SIMD scan, and none between ticks while the scene reloads. |
| Players returned to their leaders at full rate, since a node without admission control has no pressure. | They slow down while any view is degraded. |

## Steps

`crowd_moving`, one unchecked run each. The remedies were not measured singly, and the last run kept its data in memory.

| | bystanders' `update_ack` p99, ms | afterwards | write gap, s | view gap, s |
|---|---|---|---|---|
| before | 6,554 | 1,540 | 40 | 48 |
| no long work in replies, landing queues, sliced queries, larger reserves | 3,998 | 68 | 8.8 | 79 |
| and the limit on a quantum, and queues for large scenes | 6,685 | 92 | 15 | 40 |
| and cost by size, three steps at once, and a longer output interval | 295 | 19 | 1.3 | 20 |

The third row shows why the limit alone was not enough: views that were not yet degraded did their work in replies, and urgent work took
83% of the loop. [performance.md](../../docs/performance.md#crowds-beyond-the-cpu) has the result.

The write gap after the kill is not traced. In several runs the killed process took 4 to 6 s to close its sockets.

## What did not help

`crowd_overload` for 35 s, bystanders' `update_ack` p99 in ms, with two phases per run. Without a change it was 72 to 76.

| option | | kept |
|---|---|---|
| `sched_yield` after each quantum with a crowd's work, so that another node's urgent work goes first | 62 to 74 | no: with a core per node, it would yield to checkpoints |
| Time slices of 0.1 or 3 ms for the loops, instead of 0.4 (both with the next row) | 72 to 84; 90 to 94 | no: the kernel preempts at its 4 ms tick |
| Degrading at 8 ms of lateness instead of 25 | 68 to 78 | no |
| Quanta of at most 5 ms; of 1 ms, on an earlier build | 63 to 84; 109 to 119 | no |
| A view radius of 100 m, which leaves almost no deliveries | 86 to 100 | |

By the last row, the writes of this crowd alone exceed twice the acknowledgement wait on that machine.

In the storm, an index for each near reader's position replaced a linear search, and took 3.4% of the CPU instead of 1.1%, in cache misses.
A compact copy of each view's rows gained about 1%, which was within the noise. Neither was kept.

**Who is degraded first.** After a stall of its host, a gateway at 85% is late for seconds, and degraded 0.6 to 2.3% of the view time in
`steady`. We then let only large scenes degrade within 3 s. But a crowd in 314 subspaces has few large scenes, and its bystanders'
`update_delivery` p99 went from 135 to 803 ms. Tables with many writes now go first too, which gave 221 and 258 ms on a busier machine.

## A loop that shares its CPU

With three nodes on one CPU, each loop was busy for 65% of the time and had the CPU for 28%. Its frames were hardly late, so the controller restored views as fast as it degraded them, six tables a
second each way, and the CPU stayed full. An acknowledgement passes the three processes several times, and waits for the kernel's time slice at each. The controller now also compares the loop's busy time with its CPU time.

`crowd_overload` at 975f0534, six unchecked runs side by side on a quiet 32-core machine. These variants took each 250 ms by itself. Waits are the bystanders' p99 in ms.

| overloaded when preempted for | `update_ack` (50) | `chat` (200) | `update_delivery` (200) | the crowd's deliveries, 1,000/s | the crowd degraded after the calm |
|---|---|---|---|---|---|
| never | **72**; **68** | 188; 156 | 193; 160 | 202; 230 | 0% |
| 30% of the time | **65** | **225** | 147 | 153 | 0% |
| 20% | 44; **56** | 117; 193 | 125; 152 | 107; 68 | 0% |
| 12% | 31 | 104 | 111 | 57 | 7.8% |

So the crowd pays for the bystanders' waits with three quarters of its deliveries. At 12%, single intervals delayed the recovery, so the rule now takes a moving average, and 13%: on a busy machine that average
was at most 9% in the calm phases. It also requires 30% of the busy time, or a host that steals a quarter of the CPU would degrade a crowd that fits.

With that rule, three runs at 16ea75fc had an `update_ack` p99 of 40, 28 and 25 ms, and nothing was degraded after the calm. They include the other changes up to that commit.

**Wrong guess:** that late frames could confirm the contention. With acknowledgements of 200 ms, usually under 1% of the frames were 7 ms late.

## Landings

Admission is a semaphore with a timeout, so the cap is soft. A hard cap would let 192 landings that await one reloading scene block all others.

1,800 logins within 4 s onto 3,600 players, without admission control, the two builds side by side:

| | online players' `update_ack` p99, ms | their `landing` | the arrivals' `login` |
|---|---|---|---|
| before | 606 | 1,638 | 2,687 |
| after | 113 | 688 | 4,588 |

The backlog of 18 s that a full-size run had shown did not appear in either.

## Left

- A waiting landing costs five keepalives a second. 2,200 of them are as many frames as the crowd's acknowledgements.
- Bystanders who land on a crowd's orbit wait behind it, since their queries are as large.
- Deliveries fall beyond saturation, because the output interval gives their time to acknowledgements.
