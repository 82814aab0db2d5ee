# Stalls after faults

## Method

We sampled every node's `/metrics` each second, and a temporary patch logged each feed's queues. CPU was idle only on average: in every stall
that we traced, at least one data node's loop was saturated. There was no lost wake-up. Five defects caused or prolonged that saturation:

- [Up to 18 feeds per gateway](feeds-fragment.md), which explains the stalls with half of the CPU idle.
- [Moved feeds that queried every scene again](moved-feeds-query-every-scene.md).
- [Syncs that discarded their landings](slow-sync-discards-its-landing.md).
- [A returning node that never caught up](returning-node-never-catches-up.md).
- [Refused writes behind reads](refused-writes-wait-behind-reads.md).

None of them comes from the settled times that landings now need. We did not measure those by themselves.

## Runs

All had 16 nodes on a 32-core machine, with 16 CPUs for the servers and no profile guidance. "Before" is c8d49a9, "first" db8135e, "second" 8dda9f5 and "final" 498f139; the last three
ran as these fixes on a slightly older base, and all but the first run and the final build had the logging patch.
Gaps are those of writes and of views, in seconds. Steal is the most cores that the host withheld over 15 s. **The hosts differed
more than some of the builds**, so single rows prove little; the tests of each fix are the evidence for it.

**A day of maintenance**, 30,000 players: a restart of all nodes, clean restarts of two machines 15 s apart, a lost machine during a storm, its replacement,
a kill during the repair, and then 15,000 more logins. The second restart does not wait for the first machine to be ready, as operators must. So some shards
lose their quorum for about 2 s, and two data nodes do the work of four.

| build | steal | first restart | second restart | lost machine | kill and overload |
|---|---|---|---|---|---|
| before, 2 feeds per gateway | about 3 | 0.4, 0.6 | 1.3, 4.1 | 0.1, 3.1 | 1.4, 2.9 |
| before, 18 feeds | 4.3 | 17.6, 39.5 | 11.4, 51.8 | 21.6, 64.8 | 18.8, 140 |
| before, 15 feeds | 5.4 | 1.6, 14.1 | 9.8, 28.9 | 9.1, 22.3 | 9.8, 36.2 |
| first | 2.0 | 0.9, 2.8 | 3.7, 10.4 | 0.1, 3.2 | 0.3, 4.5 |
| second, no violation | 10.3 | 0.4, 0.6 | 2.8, 10.1 | 0.7, 3.8 | 10.0, 55.2 |
| final, no violation | 6.1 | 0.3, 0.8 | 2.5, 3.2 | 0.1, 3.1 | 0.5, 1.0 |
| final, restarts 35 s apart | 5.9 | 0.3, 0.4 | 0.2, 0.6 | | |

The replacement served its six replicas after about 22 s, against 17 s before snapshots took turns.

**`combined --seed 84120`**, 65,500 players, unchecked. All but the first run had no admission control. After the kill, three data nodes serve a storm and the syncs of the gathering.

| build | cores before the storm | gaps | incomplete view time | `UNAVAILABLE` | subspaces at the end, of about 725 | the returned node's replicas, of 19 |
|---|---|---|---|---|---|---|
| before | 14.6 | 22.1, 118 | 15.2% | 322,000 | 23,225 | 2 |
| before | 12.8 | 18.0, 31.5 | 1.4% | 105,000 | 5,773 | 5 |
| first | 12.4 | 14.9, 60.0 | 3.5% | 86,000 | 730 | 12 |
| second | 14.3 | 17.7, 109 | 9.8% | 105,000 | 1,006 | 13 |
| final | 10.5 | 0.8, 4.7 | 0.2% | 0 | 725 | 15 |

The final build met the fastest host. A checked run of 09b8af5, with admission control and a mean steal of about 3, took 11.1 cores before the storm. It had no violation, **gaps of 12.3 and 32.0 s**,
2.9% of incomplete view time, 12,723 `UNAVAILABLE`, and 857 subspaces at the end. Its read-back of definitions took about 5 minutes. The benchmark's write gap includes the time that a bot holds a write back for its own sync:
in the fourth run, two gateways that we read answered commands in 26 to 118 ms on average.

**The same on 12 CPUs**, seed 1, where each data node shares its CPU with a gateway. That overload never ends: the gaps were 37.5 and 231 s before, and 35.1 and 221 s with the final build.
In the latter run, 42,000 players logged out from 190 s on. The backlog of syncs was gone 70 s later, and the returned node caught up. From 290 to 310 s one data
node was still saturated: 43% of the storm's view time was incomplete, 69% of the 20 sleepers' and 3% of the others'.

**Crowds that move between sites**, 30,000 players, two kills. Before, a quiet host had gaps of up to 0.5 and 3.2 s. One with a steal of 9.8 had 17.7 and 149 s,
and did not recover. The final build, with a steal of 3.2, had 0.7 and 30.4 s, and recovered. Those were logins and landings while a crowd moved and the killed node still caught up.
Three nodes on one CPU with a crowd of 2,200 recovered with both builds.

## Crowds and feed credit

We suspected that crowds exhaust the credit of feeds. They do, as designed, but that caused none of these stalls. Of 26,260 reports of feeds with a
backlog of loads in two stalled runs, 32 had no credit for loads. With three nodes on one CPU, half of the late feeds had none for updates, and all caught up when the crowd rested.

## After leaderships were spread

We suspected that [one partner's extra leaderships](leaderships-go-to-one-node.md) caused what remained. They did not. A checked `combined --seed 84120` at 954e7fc, with a steal of 1.5 to 3,
took 12.7 cores before the storm and about 15 of 16 from the gathering on. It had no violation, **gaps of 17.9 and 61.6 s**, 1.9% of incomplete view time and 19,350 `UNAVAILABLE`.
After the node's return, no update took over 0.7 s; the waits were landings and syncs, and all had ended by 200 s.

We repeated the run on 12 CPUs at 93304c1 for 460 s, unchecked, and sampled the data nodes. They were saturated from the start, and the gaps were **70 and 224 s**. After the kill the survivors led 10, 9 and 6 groups.
The returned node caught up within 45 s, but got no feeds for 20 to 40 s more. 42,000 players left between 190 and 200 s. From 245 s to the end, each data node's loop was 30 to 55% busy,
and from 360 s on every wait met its target. The node that had stayed saturated in the earlier run did not recur, and remains unexplained. We tuned nothing for these overloads.

## A host that did not admit everybody

At 1b2df12, `combined --seed 84120` on 16 CPUs did not start: logins stalled at 45,486 of 65,500 players, with the servers at 11.6 cores. We take that for admission control on a slow host, but did not trace it.
Side by side on that host, `steady --scale 0.2` took 181 us per update at 1b2df12 and 188 at 4c1d28e, in one run each.

Without admission control and on 18 CPUs, the checked run had no violation, at a steal of up to 3.4. It took about 15 cores throughout, had **gaps of 34.6 and 176 s**, 16.7% of incomplete view time
and 256,415 `UNAVAILABLE`, and did not recover before its end. No earlier commit ran it on that host, so a share of the new read barrier for syncs is not ruled out.
