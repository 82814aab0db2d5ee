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
