# What the fixes since 303b1f4 cost together

`faults --scale 0.05` ran with both builds at the same time on a 32-core machine, on eight cores each, once for each of seeds 84,110 and 84,111. A seed does not fix
which node a fault hits, so the gaps of single faults are not comparable.

| | 303b1f4 | dd5611b |
|---|---|---|
| server CPU per update, µs | 229, 235 | 232, 239 |
| peak memory, MiB | 1,073, 1,105 | 1,183, 1,155 |
| `update_ack` p50, ms | 9.5, 9.7 | 9.7, 10.0 |
| incomplete view time outside faults | 0.0023%, 0.0025% | 0.0093%, 0.0029% |
| write gap after a restart of all nodes, s | 6.8, 6.3 | 7.3, 6.7 |

Neither had a violation. Each bug's own file names the costs that this workload does not exercise.

Whether the fixes lengthen the stalls of a full-size `combined` is not known. At dd5611b its gaps after the kill were 9.8 s and 26.8 s. A run of 303b1f4 with the same seed met a slower
host, saturated at a third of the updates, and was cut off before its report.
The causes of those stalls were [traced later](../bugs/stalls.md).

## At commit 3b21b2c

`steady --scale 0.2 --nodes 8 --seed 1 --duration 30 --no-check` ran on an otherwise idle 32-core machine, with eight cores for the server and no profile guidance. The builds took turns, three runs each. Medians and ranges:

| | 303b1f4 | 3b21b2c |
|---|---|---|
| server CPU per update, µs | 99.9 (97.3 to 100.3) | 100.3 (95.4 to 102.0) |
| CPU of the whole run, with the import and the bots, s | 514 (508 to 528) | 540 (532 to 540) |
| peak memory, MiB | 2,699 (2,683 to 2,715) | 2,990 (2,978 to 3,009) |
| `update_ack` p99, ms | 20.0 (19.5 to 20.0) | 19.5 |
| incomplete view time | 0.0038% (0.0037 to 0.0039) | 0.0039% (0.0038 to 0.0043) |

We did not trace the additional 11% of memory, or the 5% of total CPU.
