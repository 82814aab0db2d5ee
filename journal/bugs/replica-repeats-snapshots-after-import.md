# A replica that fell behind in a large import repeated its snapshots

**Found by** all three [large runs](../measurements/real-machines.md#the-second-series) of the second series. In each, a data node fell behind while about 3.5 GB of definitions per node were imported, and was still behind at the end of the ramp.
In run 11 it installed five snapshots of its two shards. In run 17 it installed three of each, 40 to 80 s apart, although the later ones began under a fraction of the full load. Its partners carried half as much load again.

**Cause.** All groups of a node share the 2 GiB of the [log spill](../decisions/log-spill.md), and the group whose write met that bound lost its own file. Each partner led one of the two shards and followed the other, and spilled the
import of both, about 1.75 GB each. Once the led shard had lost its file, the followed shard's file grew to nearly the whole bound. A follower does not learn that the lagging member is getting a snapshot, so it kept that file. The entries
after each snapshot had only the remainder. A recipient's group also spills up to 128 MiB at once and others about 16 MiB, so it tended to meet the bound first again.

**Evidence.** The mechanism is reproduced in simulation. That it caused the real runs' snapshots is inferred from run 17's counters, which are per node and not per group. On both partners, spills became more frequent with the
ramp until 90 to 110 s after the import, and then fell to one in 20 s while evictions continued. That fits a follower's file that survived until then.

**Wrong guess.** We suspected that `SpillUsage::file_bytes` counts compacted entries. It does, but the reproduction is fixed without changing that.

**Fix.** A group that meets the bound drops the files of groups with a lower priority, lowest first: followers, then leaders without a snapshot's recipient. A follower's file is needed only if it comes to lead. `spilled_log_preempted` counts
these drops. Dropping entries that a recipient needs logs a warning with the reason, and counts as `snapshot_recipient_entries_dropped`.

**Tests**, with a bound of 256 KiB and snapshots at 32 KiB/s. They count the returning node's snapshots.

| `LogSpillTest` | import | before | after |
|---|---|---|---|
| `FollowerSpillOfAnImportYieldsToTheLeader`, seeds 1 to 8 | two shards, 0.75 of the bound each | 3 in four seeds, 1 in three, 0 in one | 0 |
| `SpillOfAnImportYieldsToASnapshotRecipient` | two shards of 1.5 times the bound, then 0.75 for another absent node | 3 | 2, one per shard |
| `ImportBeyondTheSizeLimitNeedsOneSnapshotPerShard` | two shards, 1 to 1.75 times the bound each | not run | 2, one per shard |

**Limits**, from reading the code. A snapshot is still repeated if the recipients' own entries exceed the bound before they have caught up, as when an import continues for 2 GiB after the snapshot began. That transfer is not cancelled, and the
entries spilled during its rest count against the next one. A change of leader also repeats it, since the new leader has not retained those entries.

## A second cause: a link reset during the installation

The loss of a link ended the leader's transfer, although the recipient had all chunks and went on installing them. It still rejected the leader's probes, so a new transfer began. The recipient refused that one, which ended the
retention of its entries without a warning. Run 11 had many link failures, so this may have contributed there.

A transfer whose last chunk has arrived now outlives its link. It ends if no keep-alive comes within 1.5 s on the next link, as after a restart of the recipient, or after 20 s without a link.
`LinkResetDuringAnInstallationCostsNoSecondSnapshot` counted two snapshots in each of its eight seeds before, and counts one now.

## On real machines

One run at 2cb4574b, which has only the first fix, with two shards on three data machines and `steady`'s 4.2 GB of definitions. A follower was paused for 75 s, from the first seconds of the import, and 60,000 players logged in while it caught up.
**It installed one snapshot of each shard**, 39 and 70 s after it resumed. One leader dropped a follower's spill once, and no recipient's entries were dropped. A sample of the players had no violation. There was no such run without the fix.

In the last run of 612,500 players, with both fixes, one replica still installed two snapshots, 68 s apart, and had caught up before the measurement. Its shard's [leader had changed](../decisions/leader-selection.md) in between, which is the probable cause.
