# Figures that the manual had before 0.4.0

All are from nodes with one loop, and were not measured again. The whole node's memory predates the [return of sparse huge pages](../decisions/sparse-huge-pages.md).

## History

### The sleeper

| | result |
|---|---|
| Memory that it adds, against the control | 0.6% of allocated memory (218 against 217 MiB), averaged over the 30 minutes. Resident memory was lower with it: 467 against 481 MiB. |
| Space after it has moved on | Keyframes fall from 5.7 to 1.8 MB per replica within 120 s of its login, with `floor_delay_s` 30, and definitions from 10.5 to 9.4 MB. Keyframes then vary from 1.7 to 3.1 MB between compactions. |

The next runs used `--scale 0.05`, with six cores of a 32-core machine for the servers. In each, all stops
passed the checker, all writes behind a later write got `PARADOX`, and all others succeeded. With two
minutes of history the files are only a few MB, so a long history may be slower to read.

| scenario | landings | median | longest (limit 250 ms) |
|---|---|---|---|
| `sleeper` | 139 | 41 ms | 98 ms |
| `sleeper_cold`, three runs | 138, 138, 151 | 54, 54, 56 ms | 94, 104, 102 ms |

The other players met every p99 limit: `landing` took at most 100 ms in any window, and `replay` 82 ms. One run missed
the p99.9 limit of `landing` with a single wait of 1,032 ms.

### Memory as history grows

`build/release/microbench/history_memory_benchmark` pins one shard's traffic in real files, with 8 MiB for RocksDB, and reads all of the past meanwhile:

| hours of history | 2 | 10 | 20 | 30 | range |
|---|---|---|---|---|---|
| On disk, MB | 28 | 121 | 235 | 351 | |
| Allocated, MB | 15.9 | 17.9 | 16.6 | 15.5 | 15.5 to 19.3 |
| Resident, MB | 23.6 | 23.2 | 24.1 | 23.0 | 22.3 to 25.5 |

**A whole node's memory is not flat in its first 40 minutes, but does not follow history.** One node, at minutes 4 and 40, in MiB:

| | `sleeper_long_exact` | `sleeper_long_light` |
|---|---|---|
| Keyframes on disk | 3.8 to 42.5 | 0.4 to 3.9 |
| Allocated | 89 to 97 | 79 to 93 |
| Free parts of huge pages | 52 to 88 | 52 to 83 |
| Resident | 158 to 204 | 148 to 193 |

### Both policies

`build/release/microbench/history_benchmark` writes one hour of 625 players' traffic to RocksDB in
virtual time, with all history pinned. Totals are multiplied by 96, to 110,000 writes a second. It ran with format 3. Unlike
the bots', its burns are straight, debris has no definition, there is no chat, and the 8 changing payload bytes
are random.
Tables are measured after a compaction. CPU is from one run on a shared 8-core machine, and varies by
up to 40%.

| | thinned | exact |
|---|---|---|
| Permanent growth per replica | 1.13 GB/h | 10.1 GB/h |
| Bytes per write: keyframes and events | 1.31 | 24.05 |
| definitions | 1.08 | 1.08 |
| orbit index | 0.15 | 0.15 |
| tubes, memberships, cleanup queue | 0.18 | 0.18 |
| heads and tombstones | 0.12 | 0.09 |
| Detail on disk, constant | 2.4 GB | 0 |
| Largest error in about 26,000 sampled states | 24.5 m, 0.998 m/s | 0 |
| Loop CPU per write: append; checkpoint; indexing | 0.96; 0.03; 0.06 µs | 0.92; 0.02; 0.06 µs |
| Background CPU per write: encoding; RocksDB | 0.8; 1.4 µs | 0.6; 1.4 µs |
| Reading one past state, files in the page cache | 52 µs | 33 µs |

An idle vessel with a 128-byte payload takes 486 bytes of memory per replica, its index entry
included, and 1.8 µs to load.

## Object store

One run of 11 minutes with **24,000 players** on a 32-core machine had `upload_interval_s` and the request retention shortened to a minute. Three fits of its last
6 to 7 minutes gave 0.37 to 0.44 GB/h per replica, and 1.90 in the store. Players read 540 burns a second at full size, far more than with the default
interval, because burns that are a minute old had moved. Its waits, which include the scenario's restart of all nodes, missed their limits.

### The sleeper's tour

```sh
tools/object_store/local_store.py --tls --delay-ms 30 -- subspace-bench run scenarios/sleeper_cold.toml \
    --scale 0.1 --node-config object_store.upload_interval_s=10
```

Three checked runs with 6,000 players on 8 cores of a 32-core machine, each beside one without a store. None had a violation. The short
interval moves the two minutes of history before the tour, and a fifth of the stops are inside a burn.

| during the tour | with the store, over HTTPS | without a store |
|---|---|---|
| The sleeper's landings | 166, 176, 173 | 165, 157, 171 |
| Their median, ms | 54, 55, 59 | 54, 59, 55 |
| The longest, ms | 88, 102, 98 | 98, 100, 94 |
| The longest landing of any player, ms | 111, 106, 129 | 102, 111, 119 |
| `replay` p99 of all players, ms; no replayed version was missing | 84, 84, 84 | 84, 84, 84 |
| Share of their view time that was incomplete | 0.004% | 0.004% |

## Dashboard

With 2,000,000 vessels and 20,000 subspaces on three nodes of an overloaded 8-core machine (load
average 28), three loads of version 0.1.0 in headless Chromium without a GPU showed the health within 1.0 s, all
subspaces within 2.2 s, the first vessels within 2.4 s and all 50,000 after 10 to 11 s. A zoom took
17 to 23 ms per frame on the time axis, and 56 to 76 ms on the map. On a single node, each map page
took about 14 ms of the event loop, so on a loaded cluster open the
dashboard on a node with few players.
