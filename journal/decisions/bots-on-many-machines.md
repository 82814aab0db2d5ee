# Bots on many machines

**Problem.** Earlier runs on real machines gave each load generator its own accounts and sites, so players never met. One plan had to be divided
among processes that share no memory and no clock, with no agent on the machines.

| question | options | choice |
|---|---|---|
| Meeting | A start time as a flag; a socket to part 1; the cluster's chat | Chat. The import takes an unknown time and needs two barriers, and a socket needs one more address and port. `--start-at` remains, for faults from outside. |
| Vessel ids | Publish all 7 million that bots use; import by owner | By owner. Only the stations' ids are published, 90 per message. |
| Which bots | By index; by the gateway that the cluster prefers; by site | By site. A crew and its viewers stay on one clock, and the shared table of due deliveries still works. The cluster's preference changes with load, so `--local-gateways` overrides it instead. |
| Clocks | Wall clocks, which differ by tens of milliseconds on borrowed machines; cluster time | Cluster time, as a ruler only: it stands still in an outage, so part 1 publishes its offset, and all map to part 1's clock. |
| The checker's real-time order | A tolerance in each check; wider intervals in the record | Wider intervals. No check changed, and an error within the bound cannot cause a false violation. |
| Read-back | One, after gathering the records; one per part | Per part, since the records may be gathered only after the cluster is gone. The loader already dropped repeated pages. A vessel whose id no client learned is not read. |
| Merging | Average the quantiles; carry histograms | Histograms, about 55 KB per part, through the same report code. |

**Test.** Three parts of `storm --scale 0.03`, in time namespaces whose monotonic clocks were 7,777 s apart, on one busy machine. The clock
uncertainty was 0.6 to 1.1 ms and the drift -0.7 to 0.1 ms. The merged report met every wait, and the records together had no violation. One record
alone has violations, as it must: the other parts' trades are missing. [real-machines](../measurements/real-machines.md) has the runs on up to 88 machines.

**A faster ramp took longer.** Twelve parts with 1,800 bots in all first rounded their rates up to 1,200 logins a second in sum. The ramp then took
26 to 33 s, most of it for the last third of the bots, probably because refused logins back off. At 300 a second it took 5 s. The full-size ramp, planned for
24 s, takes 55 s, so a lower `ramp_logins_per_node_second` may shorten it too. That was not tried.

## A checked sample

The records of 600,000 players would take 30 GB, by the size of one part's, and have 150 million updates. So only some parts record, and each checks its own record on its own machine.

| option | why not |
|---|---|
| All parts record their writes, and a few their frames | The writes are what fills the checker's memory, and they would have to be gathered. |
| A separate cohort that meets no other player | It would miss the storm, the stations and the shared channels. |
| **One part's record, in which other players' events need no request** | Chosen. Those events are still checked for order, both halves, goods and ports. |

A sample proves everything about its own players' writes, clocks and chat, and that all they saw reads back. It cannot tell that a view lacks another part's vessel or recent write.

The read-back of 450,000 vessels first took 78 s, because a gateway runs only a few page reads at a time. With 24 clients spread over the gateways it takes 12 to 25 s. Its final status was a single reading, which
[once](../measurements/real-machines.md#the-second-series) counted an unconfirmed message, probably in flight; it now waits up to 30 s for none, as the first reading does.

**Open.** Each part allocates the per-bot tables of the whole plan,
about 0.8 GB at 600,000 players.

**A silent fallback.** `merge --record` with fewer records than parts ran the sample's check, and its report looked like that of a full one. So did a merge without records. The first is now refused
without `--sample`, and each report, summary and digest of a sample says that it is one.
