# The cost of scenes and feeds at full size

## Problem

With 60,000 players on 16 nodes, scene queries, write matching, member tables and feed intake took 3.4
of 14.7 cores. The aim was to remove 1.2.

## Counts first

Temporary counters in one full-size run of `steady`, summed over the nodes, per second:

| event | count |
|---|---|
| writes received by gateways | 695,000, for 110,000 updates; 63,000 are corrections |
| cursors notified | 1,050,000, of which 828,000 are shown |
| scenes opened | 539 for landings, 337 at the end of a window, none because the focus left |
| scene queries | 5,500, each refreshing 6 of 3,200 stale vessels |
| members added | 55,000 by queries and 1,800 by writes |
| vessels matched | 55,000 to 67,000, with 1.8 index queries of 60 blocks each |
| fetches | 1,700 of 23 versions each; 1,100 read the disk |
| vessels held by gateways (a total) | 2,180,000 |

They disposed of several plans before any was built:

- **Memberships that lapse.** A burn changes a vessel's position years ahead at random, so we expected
  it to join dozens of future scenes and stream useless corrections to every gateway. It joins one in
  30 matches, and only 7% of the writes that a gateway receives are shown to nobody.
- **Extending a window instead of renewing the scene.** It would still query the new interval, and
  save only repeated contacts: about 0.07 cores (estimated).
- **Longer windows.** Renewals are 38% of the queries, and the members that merely cross a scene grow
  with its window.
- **A list of nearby scenes per thrusting vessel.** Only the plane and radius filters could be cached,
  since the phase changes with every update. The list would be a few cold kilobytes per vessel, which
  should cost about as much as the query.

The largest cost is fan-out: an update reaches 6.3 gateways, with 1.5 cursors on each. Only putting the
players of one subspace on one gateway would change that: [../decisions/crew-affinity.md](../decisions/crew-affinity.md).

## Changes

| change | idea |
|---|---|
| one index query per match | The filters depend on an orbit, not on its interval. A tube around the head's orbit, a few hundred metres wider, also contains the deferred updates. |
| first stamp in each band | A query need not refresh a vessel whose recent writes are all in its future. |
| packed radial ranges | A query scans 4 bytes per band with SIMD, instead of 40. |
| k-d search without branches | The cache misses of one level overlap. |
| sized deallocation of versions | jemalloc otherwise looks the size up in its radix tree. |
| encoding in place | Sizes are counted first, and varints are written without branches. |
| smaller hot records | A held vessel is 128 bytes; a write reads 64 bytes of a member. |
| pipelined prefetching | Each level of the pointer chain is requested one run ahead of the next. |

`bench_index_benchmark` on a busy 8-core machine, two alternating runs, in µs: matching 128 vessels
went from 520 and 483 to 409 and 292. One scene query went from 112 and 90 to 99 and 86, which is within
the noise.

## Not kept

- Shells two and four times as thick, the phase filter before the radius filter, and prefetching 20
  blocks ahead: 265 to 586 µs per batch over three runs each, against 314 to 434. None stood out from
  the noise.
- Fetching 15 s instead of 6 during a replay. It could save 0.1 cores of disk reads (estimated), but
  exceeds the tested bound on the versions that a replay holds.

## Result

Cores in full-size profiles about 50 s into `steady`, one run each. The bots took 7.6 cores in both, so
the hosts were about equally fast. The later build also has changes to other subsystems.

| work | before | after |
|---|---|---|
| feed intake | 0.94 | 0.78 |
| of that: decoding; applying writes, with deallocation; prefetching | 0.22; 0.35; 0.22 | 0.16; 0.23; 0.24 |
| member tables: writes | 0.14 | 0.09 |
| member tables: contacts and closed scenes | 0.15 | 0.11 |
| matching | 0.54 | 0.49 |
| queries of heads | 0.42 | 0.38 |
| queries of the past | 0.10 | 0.07 |
| refreshing stale vessels, with their band scan | 0.20 | 0.19 |
| all band scans, with packed ranges | 0.12 | 0.15 |
| **scenes and feeds in all** | **3.40** | **3.00** |

That is **0.4 cores, a third of the aim**. Matching now also appends to the log from which feeds resume,
which hides part of its gain.

- The packed ranges lost, and were reverted after this run. Probably too many bands pass the radial
  test, and the second pass then reads them with gaps.
- The "after" build allocates and prefetches each version one write ahead. A build with neither that
  nor the pipeline ran next, and is scaled here by the cost of unchanged code: decoding took 0.29 cores
  against 0.16, and the rest of the intake 0.57 against 0.63. So the pipeline has shown no gain of its
  own.
- One more full-size run gave no usable profile: it saturated the server, links timed out, and the bots
  lagged 4.6 s.
