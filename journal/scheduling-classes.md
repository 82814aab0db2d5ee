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

**The reserve.** A quantum grows with the urgent work before it, or a saturated loop would starve the views. The first version
let views take 54% of that duration. If urgent work needs the fraction u of the loop, iterations then grow as
1 / (1 - 1.54 u), which diverges at u = 0.65. Landings and updates now reserve 20%.

## Virtual CPU time

A throttled simulated loop charges each clock reading, posted task and timer. The task still executes in one instant, so its
process runs ahead of the scheduler, and its next task waits. Its messages must leave late by as much: otherwise each would
carry a cluster time from the future, and cluster time would outrun every clock.
