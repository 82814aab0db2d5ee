# Load leaves a slow node

## Problem

A node was failed or fine. With one disk that synced 100 ms late, `update_ack` p99 was 213 ms for as long as that lasted. A link that
was 100 ms slower made it 254 ms.

## First make the disk irrelevant

Two rules tied every write to the leader's disk, and every feed to its replica's.

- **A leader committed only what it had synced**, because a follower with a lost disk could otherwise miss the entry in its vote floor. But
  a leader that crashes runs the restart rule too. If *all* other voters store the entry, each possible partner of that follower
  refuses a log without it. So two followers of three now commit alone; three of five do not. The [model](suspension.md#model) checks it.
- **A replica applied only what it had synced.** A checkpoint that is ahead of the log already had to work, for snapshots.

## The verdict

| question | rejected | chosen |
|---|---|---|
| Who decides | The metadata leader: it may be the slow node, and adds a hop. Each observer: they would disagree, and move load in circles. | The node itself, from the delays that up to four peers return with their probes. The cost does not grow with the cluster. |
| Signal | Commit latency and feed lag: a slow node raises them on its peers too, and they vanish with its leaderships. | Sync time, round trip and loop delay, which exist without load and name the cause. |
| Round trip | The mean over peers: one slow peer of two would raise it. | The quickest peer's. |
| Loops | The worst loop: a crowd would be chased from node to node. | The main loop, whose work is the same everywhere, or the median loop. |
| A slow disk | Move everything. | Only leaderships. Moving players would turn a fault that nobody notices into one that they do. |
| Return | A fixed time: a node under a CPU quota looks healthy once it is idle. | 10 s, doubled by each relapse. |

The leader's own sampling of its disk lag, which acted only from 200 ms, is deleted.

**A wrong guess:** that leaving a slow leader always helps. With the third replica down, the quorum needs the slow disk anyway, and each
transfer waited 0.4 s for its vote; elections went on for 10 s. Leaderships now leave only if two other replicas serve.

## Measurements

`SlowNodeTest`, in virtual time: from 9 s after the onset, the longest acknowledgement is within 25 ms for a disk with syncs of 100 ms,
a round trip of 100 ms, and a CPU quota of 25%. Nothing moves if all three nodes have the fault.

One unchecked run on a 32-core machine: 60,000 players and 500,000 vessels on three machines of 7 CPUs, rounds of 8 ms, no profile guidance.
Each verdict came within about 3 s and named the right resource, and there was no other. The cells are p99 in ms of `update_ack`, `update_delivery`
and `landing`, which were 26, 96 and 102 before.

| fault | first 10 s | 10 to 20 s | 20 to 30 s | afterwards |
|---|---|---|---|---|
| syncs 100 ms late | 65, 127, 279 | 30, 98, 156 | | 25, 94, 109 |
| link 100 ms slower | 434, 483, 737 | 221, 225, 328 | 28, 98, 109 | 26, 98, 107 |
| a quarter of the CPU | 3,408, 7,864, 8,913 | 209, 9,437, 17,302 | 65, 606, 19,399 | not run |

**The 10 s are missed for the link, at about 20 s, and for the CPU, at over 30 s.** A gateway loop redirects at most 500 players a second, so
20,000 on four loops take 10 s; the bots then used 10.5 of their 11 CPUs. A starved node has to redirect with the CPU that it lacks. The write gap
under the quota was 13 s, and the view gap 21 s. 
## A window of redirects

Hinting all players at once would queue 20,000 handshakes, and the clients would abandon them after 750 ms. So each loop keeps 300 hints
pending, and sends another when a player has left, or after 1 s. The pace then follows the targets, and not the slow node's timer.

In [one run at full size](../measurements/faults-at-full-size.md), the waits held again 7 s after the link became slow, and 14 s after the CPU quota, `correction` aside.
The bots had also become cheaper since the run above, and they shared UDP sockets, so the window's own gain is not isolated.

## False verdicts

| case | cause | change |
|---|---|---|
| Under `combined`, a busy node blamed its CPU. | A loop's delay does not tell a lack of CPU from too much work. | A loop that got a CPU for half of the sample is busy. The limits rise to three times its delay. |
| 21 s after a cold start, a saturated node blamed its network: 121 ms against 6 ms. | Not established. A round trip may take several iterations of a busy loop, or queue behind catch-up. | No verdict while busy loops delay by over 10 ms, nor for 30 s after a restart. |
| With 5% loss, the verdict ended after 11 s and came again. | An idle link loses few probes, so four samples of six were rare. | One sample with the same resource prolongs a verdict. Two of six were too many: with 4,800 players, that verdict ended after 28 s. |

The last two changes have no run at full size. With 4,800 players, checked, one verdict then covered 50 s of loss, and every wait held from 10 s on.
**A lasting CPU quota still disturbs twice:** the idle node seemed healthy after 11 s, took load for 9 s, and relapsed, with up to 11% of a second's acknowledgements late.
Only the doubled recovery time limits that.

The price of the first two: a CPU that is slow but always available is
not detected, nor is a slow link on an overloaded node.

## Where the players go

[The trace](../measurements/faults-at-full-size.md#a-traced-run) showed that the targets set the pace, and that the previous fault had left them uneven. One machine of 7 CPUs takes 4,300 logins a second.

| question | rejected | chosen |
|---|---|---|
| The target | The standby by hash alone: beside an empty machine, the full one gets 45,000 players. A bound of 1.04 times the mean: the empty one does all handshakes, for 7 s. | Exits and standbys skip members beyond 1.15 times the mean. |
| The return | 80 players a second and node: a machine was empty for minutes. | Per loop, 250 falling to 80 as it fills, so its load stays level. |
| The return of a small population | The same pace. On real machines, 12,000 bots behind one tunnel then lagged by 1.2 s, with gaps of 9 s. That it was the pace is a guess. | A loop fills in 15 s at the soonest. This was not run there again. |
| A move in a queue | The 750 ms timeout, which 2,123 of 27,000 moves exceeded. | 2.25 s while the old connection serves. |

Moving 20,000 players takes two machines about 4 s, after 2 s for the verdict. So the goal of 3 s needs cheaper logins; OpenSSL's handshake is about half of one.

## A load test ends a CPU verdict

An idle node under a quota has no delays. Reading the cgroup's counters would miss a hypervisor's limit, and a slow start learns of the quota only by delaying players.
So the node spins on half of its CPUs at idle priority for the last 2 s, and the usual samples judge it. With 4,800 players, and at full size, one verdict then covered the whole quota.
A node with one CPU runs no test.

## Marginal verdicts

On shared hosts, 13 of 36 data nodes got a verdict within four minutes, for syncs of 10 to 20 ms and round trips of 15 to 20 ms. A delay below twice its bound now needs 15 samples of 20.
The disk's samples no longer count toward a verdict that moves players. The effect on those hosts was not measured by itself.

## Slow reads

A disk that is capped at 100 operations a second also reads slowly. On real machines its feeds stayed, and `landing` p99 was 500 ms.

| option | outcome |
|---|---|
| Every disk verdict moves the feeds | Not built. It would reopen a machine's scenes although its reads are cached. |
| The read time alone | Not built. It ends with the feeds, and a crowd raises it through the query workers, so it would flap. |
| A probe that bypasses the page cache | Not built. It too ignores whether scenes read the disk. |
| **The mean read time extends a verdict for slow syncs** | Chosen. The syncs end it. `SlowReadsTest` moves all feeds within 9 s. |

**It is not enough.** [At full size](../measurements/faults-at-full-size.md#checked-runs-with-unbound-loops), with a tenth of the reads 100 ms late, few batches were delayed, and the feeds stayed for at least 19 s. The mean of half a second
is the wrong statistic for a p99; the share of slow batches over several seconds should replace it. It was not run on real machines.

## A lossy link returns feeds

With 6,000 players and 10% loss, the slow node's shed level fell from 8 to 4 during its verdict. A link reset erases a partner's report, and a missing report counted as a saturated partner.
A slow node now keeps its level without reports. In the same run its last 200 players took 3 s to leave, because they had just arrived; it now redirects each player every second. Neither change was measured by itself.

## The catch-up after a restart

A tick could send 1/64 of a follower's backlog, which after 45 s is most of the window. It is now at most an eighth of the window. `update_ack` p99 after a zone's restart was 35 ms instead of 41, in runs that also differ in their loops' binding.
The price: a group catches up at 3 MB/s plus its write rate at most, unless a quorum needs the follower.
