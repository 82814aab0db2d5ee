# Earlier simulations and fault runs

The manual stated these until [the last check of 0.4.0](../bugs/final-check.md). The sizes of `--nodes` predate the limit of 16 advertised addresses.

32 cores run about 30 seeds a second. At commit d1364bc, seeds 780,001 to 790,000 passed, and reached every fault, request kind, error code
and rare path. Seeds 790,001 to 790,400 passed with `--crowd`. At commit 1b2df12, seeds 1,050,001 to 1,052,000 passed; they missed six rare paths, among them a carrier read that waits for an intent. One [liveness failure](../bugs/bugs-found-by-simulation.md#a-landing-behind-a-half-open-connection)
of an earlier campaign was a client's documented timeout, and [another](../bugs/bugs-found-by-simulation.md#a-landing-that-chased-a-teleporting-focus) a focus that kept jumping.

`faults --scale 0.05` had no violation on seeds 105,100 to 105,102 at commit 1b2df12, on 104,100 to 104,102 at 4c1d28e, nor on 84,100 to 84,102 at b094ef8; `operations --scale 0.05` had none on
seed 105,110 at 1b2df12. Four runs at a time shared a 32-core machine and its disk, on eight cores each. The table has the longest gaps; the targets are 2 s and 5 s.
The hypervisor withheld 0.7 to 2.1 cores from 1b2df12, and 3.7 to 8.9 from 4c1d28e. The host of b094ef8 was slow too, and missed the waits outside faults.

| fault | write gap, s: 1b2df12 | 4c1d28e | b094ef8 | view gap, s: 1b2df12 | 4c1d28e | b094ef8 |
|---|---|---|---|---|---|---|
| kill, pause, empty disk | 1.8 | **2.6** | **2.6** | 3.3 | 4.1 | 4.4 |
| old disk | 1.1 | 1.1 | **4.5** | 1.8 | 1.9 | **5.2** |
| partitions | 1.6 | **5.3** | **6.5** | 3.0 | **7.0** | **7.8** |
| restart of all nodes, which has no target | 7.7 | 10.4 | 9.0 | 7.8 | 10.4 | 9.1 |

`combined --nodes 16 --seed 84120` at full size, on 16 cores for the server, had no violation at 954e7fc. After its kill, the server used 15 of them, and writes waited up to **17.9 s** and views **61.6 s**.
At 1b2df12 its logins stalled at 45,486 players. With `client.overload_utilization=1` and 18 cores it then had no violation, and gaps of **34.6 s** and **176 s**.
[Other runs](../bugs/stalls.md) were far better or far worse, with the host's speed.

A saturated [`combined`](single-loop-figures.md#scenarios) at full size had no violation on seeds 1 to 3, but most of its views were incomplete.

Two `demo` runs against the `tsan` preset (commit 2c40d16) gave 20 reports, all inside RocksDB's memtable, whose
atomics ThreadSanitizer cannot see in an uninstrumented library. The run with 100 bots had no violation. The
one with 1,000 ended unchecked, because only 571 bots could log in to the instrumented nodes.

`--nodes N` passes seeds 1 to 3 at each size below, under faults. Each figure is the mean per node,
averaged over the seeds. Memory is the simulator's peak divided by N, so it includes the 100 players,
the checker and the disks. Connections include clients.

| machines | data node: connections | frames/s | kB/s | gateway-only node: connections | frames/s | kB/s | MiB per node |
|---|---|---|---|---|---|---|---|
| 3 | 35 | 840 | 521 | | | | 19.6 |
| 12 | 19 | 790 | 171 | | | | 6.2 |
| 48 | 49 | 940 | 83 | | | | 2.6 |
| 100 | 100 | 1,470 | 97 | 48 | 350 | 17 | 1.6 |
| 300 | 299 | 3,340 | 203 | 48 | 330 | 16 | 1.0 |
| 1,000 | 999 | 9,800 | 703 | 48 | 320 | 25 | 1.2 |

At commit 726ef9f all 34 planted bugs were caught: three after 122, 187 and 401 seeds, and the others within 55.
