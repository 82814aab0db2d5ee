# Growth from three data nodes to twelve

One checked run of `growth --scale 0.05` (3,000 players, 100,000 vessels) at da2a8ca4, on a 32-core machine that other work kept busy. Three nodes joined at 20, 80 and 140 s each.
Every new node received replicas.

| phase | cores | p99, ms: `update_ack`, `command`, `landing` |
|---|---|---|
| three nodes | 1.2 | 12, 16, 100 |
| growing | 2.6 | 18, 52, 104 |
| twelve nodes | 3.1 | 18, 25, 100 |

No violation and no missed wait. The longest write gap was 209 ms and the longest view gap 205 ms. It has not run at full size.
