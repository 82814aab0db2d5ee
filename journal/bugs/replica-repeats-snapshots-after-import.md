# A replica that falls behind in a large import repeats its snapshots (open)

**Found by** all three [large runs](../measurements/real-machines.md#the-second-series) of the second series. In each, one data node of 36 or 60 fell behind while about 3.5 GB of definitions per node were imported, and was still behind at the end of the ramp. In run 11 it installed five snapshots of its two shards.
In run 17 it installed three snapshots of each of its two shards, 40 to 80 s apart. The last was followed by a replay that had not ended 40 s later. Its partners carried half as much load again.

**Cause: not established.** The first snapshot is expected, since the import exceeds the 2 GiB of spilled log. The later ones began after the import, under a fraction of the full load, and yet the entries after them were gone. The leaders counted
`retained_log_evicted_for_budget` more often than `retained_log_spilled`, and neither `spilled_log_expired` nor a refusal or a change of leader. `SpillUsage::file_bytes` includes compacted entries, so a file from the import may have kept the
spill at its bound; that is a guess.

**Next step.** Log the reason whenever `drop_entries_through` passes a snapshot's recipient, and repeat an import of that size with one slow replica on one machine.
