# The rate of checkpoints, and the log's stalls

## Early checkpoints

With 60,000 players, each of three data nodes logs 14 MB a second. The log budget of 208 MiB starts checkpoints at 65 MiB of committed entries, which by calculation is every 9.5 s
for each shard, and the periodic checkpoints of every 20 s came on top. All earlier profiles of the store were at a tenth of the load, or without replication, where that never happens.

A node with scene loops now lets committed entries take three times as much. The limits for retention, bulk data and unflushed checkpoints stay.

## Stalls of the log

At the end of each cycle, one job on the log thread released about 17 segments, each with a directory sync. Each file is now a job of its own, and the spare files follow what the last cycle needed.
