# Growth from three data nodes to twelve

One checked run of `growth --scale 0.05` (3,000 players, 100,000 vessels) at da2a8ca4, on a 32-core machine that other work kept busy. Three nodes joined at 20, 80 and 140 s each.
Every new node received replicas.

| phase | cores | p99, ms: `update_ack`, `command`, `landing` |
|---|---|---|
| three nodes | 1.2 | 12, 16, 100 |
| growing | 2.6 | 18, 52, 104 |
| twelve nodes | 3.1 | 18, 25, 100 |

No violation and no missed wait. The longest write gap was 209 ms and the longest view gap 205 ms.

## From three machines to 36, with 60,000 players

One run of `steady` at 2cb4574b without profile guidance, on [separate machines](real-machines.md#setup): 24 shards on three data machines of 8 cores, five gateway machines, and 33 further data machines of 4 cores. One `cluster add` took
nine of those at 30 s, and another the rest at 140 s. The first eight hosts withheld at most 0.2 cores. Waits are the worst window's p99 in ms, without the 5 s after each command.

| phase | `cluster add` took | `update_ack` | `update_delivery` | `command` | `landing` | longest write gap, view gap |
|---|---|---|---|---|---|---|
| 3 data nodes | | **26** | 90 | 49 | 113 | |
| growing to 12 | 45 s | **45** | **102** | 94 | **434** | 525, 780 ms |
| 12 | | **29** | 90 | 76 | 129 | |
| growing to 36 | 36 s | **27** | 94 | 41 | **328** | 806, 622 ms |
| 36 | | **31** | 92 | 78 | 147 | |

Each of the five parts was checked as a sample: 60,000 players, 32 million writes and no violation. No connection was lost. While replicas moved, 1% of the view time was incomplete.
With 36 nodes, each held two shards. The first three still had stores of 1.4 GiB a minute later, against 0.15 to 0.45 GiB on the others.
