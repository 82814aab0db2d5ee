# Comparing with PostgreSQL and Valkey

## Problem

A studio could keep vessel history in a general database. The target was half of the better one's
CPU per durable, replicated update, with each given its cheapest correct design.

## Designs

The alternatives were rejected by reasoning, and not measured.

- **Valkey.** A stream per vessel. `XADD` with the id `<stamp>-*` already refuses an older stamp, so
  the Lua script that I expected to need is unnecessary. One `WAITAOF 1 1` ends each batch of 512.
  Log rewrites and snapshots are off, because the data only grows. I/O threads are off, because they
  spin. All history stays in memory, which a real deployment could not afford.
- **PostgreSQL.** One `INSERT ... SELECT FROM unnest(...) WHERE NOT EXISTS` per batch, with binary
  arrays. A table of heads would add an update and a dead tuple per vessel and batch; `COPY` cannot
  refuse a row. Autovacuum is off. One checkpoint on each replica ends the run and is counted.
- **subspace.** The first 12 s are excluded: checkpoints lag by up to 10 s, so they would flatter us.

Every remaining difference favours the peers. They use no TLS, and do not parse the state, check the
pilot, deduplicate retries, thin history or maintain an orbit index.

## Results

32-core AMD EPYC virtual machine, three runs of 20 s, µs of CPU per update over three replicas:

| system | runs |
|---|---|
| subspace before [write-path.md](write-path.md) | 23.4, 18.7, 20.0 |
| subspace | 13.8, 13.4, 13.7 |
| Valkey 9.1 | 15.9, 15.3, 16.6 |
| PostgreSQL 15 | 21.8, 21.2, 20.3 |

The first comparison had us behind Valkey. The first pass brought us to 0.86 of its CPU.

After the second pass, alternating on another machine of that kind:

| system | runs |
|---|---|
| subspace before it, without recording or checking | 16.7, 14.0, 13.4 |
| subspace | 11.3, 10.8, 11.1 |
| Valkey | 14.5, 14.8, 14.5 |
| PostgreSQL | 22.7, 21.4, 20.7 |

That is 0.77, and still **misses the target**, which is 7.2 µs here. I had expected about 9 µs, by scaling
the runs with three clusters on one machine; they overstated the gain.

After the third pass, one unchecked run took 5.6 µs, which is 0.39 of Valkey's figure above. The joint run
that was to confirm it hit a 140 s timeout without output, probably while 20 million writes were read back.
On an overloaded 8-core machine, at a sixth of our rate, the joint run gave 11.0 µs against 15.8 and 25.0.
Unlike the peers, we now replicate only the payload blocks that change; clients send the same bytes to all.

## With several loops per node

The steps of `make bench-peers` at e652e90d, on a quiet 32-core AMD EPYC machine, one run each: **7.57 µs against Valkey's 14.49 and PostgreSQL's 23.98. That is 0.52, and misses the 0.39** of fc85dc3,
which took 5.2 µs against 13.4 without the scenario's viewers. The checker found no violation.

| threads | main loops | scene loops | `store` | gateway loops | flushes and compaction | `log` |
|---|---|---|---|---|---|---|
| µs per update | 2.5 | 1.7 | 1.7 | 1.1 | 0.4 | 0.3 |

The separate loops explain about half of the difference. On a busy machine, without profile guidance and at half the rate, one loop per node took 11.0 and 8.5 µs, beside 12.2 and 9.7 with scene and gateway loops.
The rest was not traced. Candidates are the viewers, the second table of heads that one loop keeps too, and [the update log's lists](../decisions/update-log.md#each-change), which made `store` dearer in this scenario.
The release was not run beside it. Nothing was changed for this figure. [update-cost](../decisions/update-cost.md) has a later profile, and two small gains.

## Commit 01656a6e

The steps of `make bench-peers`, with profile guidance and unbound loops, one run each on a 32-core AMD EPYC machine. The host withheld 0.03 cores on average. The checker found no violation.

| system | µs of CPU per update | updates per second |
|---|---|---|
| subspace | 7.29 | 561,406 |
| Valkey 9.1 | 14.70 | 161,355 |
| PostgreSQL 15 | 18.18 | 430,936 |

**That is 0.50 of Valkey's CPU, and misses the target of 0.39,** which is 5.7 µs here. The difference from the earlier 0.52 is smaller than runs vary: PostgreSQL alone took a quarter less than on that machine.
With 512 updates in flight per connection, `update_ack` was 21.5 ms at the median and 57 ms at p99.

| threads | main loops | scene loops | `store` | gateway loops | flushes and compaction | `log` |
|---|---|---|---|---|---|---|
| µs per update | 2.6 | 1.4 | 1.4 | 1.1 | 0.4 | 0.3 |

The scene loops and `store` each took 0.3 µs less than at e652e90d, and the main loops 0.1 more.
