# Scheduling classes

## Problem

All sliced work shared one queue in the order of its deadlines, so whichever kind had the most tasks took the time of the
others. Handshakes had a second queue with its own budget. The simulated loop had neither, and its tasks took no time, so no
test could overload a node.

## Design

Start-time fair queueing over measured time, in one class that both loops use. Urgent work is not queued at all: each poll
runs all of it.

| option | why not |
|---|---|
| Strict priorities | A crowd's near updates would starve every landing. |
| Earliest deadline first | Under overload all tasks are late by the same time. |
| A share for urgent work too | A socket that is not read delays acknowledgements, and saves no work. |

None of the three was built.

**Wrong guess: that classes alone would help.** They changed nothing in `crowd_overload`; see the table in
[feed-credit.md](feed-credit.md). Feed input was applied in the socket handler, and so was urgent.

**The reserve.** A quantum grows with the urgent work before it, or a saturated loop would starve the views. Landings and updates reserve
54% of that duration. If urgent work needs the fraction u of the loop, iterations then grow as 1 / (1 - 1.54 u), so we expected
a smaller reserve to shorten acknowledgements severalfold. It was committed ("Reserve less of a saturated loop for views") and reverted.

`crowd_overload --duration 40` with the degrading views, three nodes on one CPU of a 32-core machine, the overloaded phase,
three alternating runs, unchecked:

| reserve | bystanders' `update_ack` p99, ms | `update_delivery` p99 | `landing` p99 | all deliveries, 1,000/s |
|---|---|---|---|---|
| 54% | 74; 74; 80 | 168; 176; 180 | 213; 168; 188 | 328; 376; 369 |
| 20% | 59; 68; 66 | 180; 287; 193 | 197; 217; 193 | 311; 243; 218 |

Neither keeps acknowledgements within twice their limit, and only the larger keeps deliveries there. Urgent work took 55 to 64%
of a loop's busy time, so the remedy is to have less of it. It includes the view output of each frame that carries a reply.
## Virtual CPU time

A throttled simulated loop charges each clock reading, posted task and timer. The task still executes in one instant, so its
process runs ahead of the scheduler, and its next task waits. Its messages must leave late by as much: otherwise each would
carry a cluster time from the future, and cluster time would outrun every clock.
