# Real power loss

## Question

Does an acknowledged write survive when a whole machine loses its page cache without closing its
connections, and when all machines do so at once? A killed process keeps the page cache, so the fault
scenarios never test `fdatasync`, and the simulator tests only its own model of a disk, not RocksDB on
ext4.

One machine cannot answer it: cutting its power also ends the bots, and with them the record of what
was acknowledged. The smallest cluster that can is three server machines and one for the bots.

## Run

Three 4-core virtual machines ran two nodes each, set up with `subspace cluster configure` and `init`.
A fourth ran `steady --scale 0.03 --duration 100 --connect ...`. A power loss killed a machine's
processes without closing their sockets, and dropped what they had written but not synced.

| at | fault | restart after |
|---|---|---|
| 5 s | one machine | 5 s |
| 30 s | all three | 3 s |
| 60 s | all three | 3 s |

The checker read everything back and found no violation in 405,754 writes, 5,210 retries, 9,981 views
and 317 chat messages. The p99.9 of `update_ack` over the whole run was 5.6 s, of which 3.5 s is the
outage itself.

This is one run. Its power loss never tears a 4 KiB block, and any `fsync` also saves all directory
changes, so torn writes and a missing directory sync are still covered by the simulator alone.

## Second question

The log now writes with `O_DIRECT`, and checkpoints, history and client transport have changed. Does a
power loss still keep every acknowledged write? The log's direct writes and RocksDB's buffered ones now
reach the disk in a different order, so a log that is freed before its checkpoint is synced would show.
The same four machines are the smallest cluster that answers it.

The run lasted 75 s, with one machine cut at 9 s for 5 s, and all three at 30 and 54 s for 3 s. There was no
violation in 329,702 writes, 4,276 retries, 7,794 views and 228 chat messages. As a control, each machine
wrote an unsynced file 2 s before its power loss, and its content was gone all seven times.

This run is weaker than the first in one respect. These machines keep `O_DIRECT` writes even without a sync,
so a missing `fdatasync` in the log would now pass. Only the simulator tests that.
