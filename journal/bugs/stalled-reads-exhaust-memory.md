# Stalled reads had no memory bound

**Found by** an independent test of [the fix that releases their budget](store-outage-blocks-local-reads.md), as a lead.

**Symptom.** 1,200 players on two nodes each read 2 MB of moved chat while the store paused for 3 s. A node grew to 752 MiB, against 179 MiB before that fix, and 364 MiB with 400 readers.

**Cause.** Any number of reads could run without a reservation, and all their replies came at once.

**Fix.** The released reservations add up to at most 192 MiB, which scales with `buffer_memory_mib`. The same run peaked at 315 MiB. Each figure is from one run.

**Cost.** Beyond about 100 stalled pages on one node, other reads wait behind them again, [for the first 4 s of an outage](reads-wait-behind-stalled-reads.md).

**Test.** `ReadReservationTest.StalledReadsKeepTheirReservationsBeyondMaxReleasedBytes`.
