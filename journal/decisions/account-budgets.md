# Budgets that belong to the account

## Problem

Within the rate limits, one player could store 13 GB an hour, take 0.7 to 0.9 of a core with reads or focus changes, and
hold 278 MiB in recorded `STALE` outcomes. The limits counted requests, not their cost, and the read limit began anew with
each connection.

## Who decides

| option | result |
|---|---|
| The shard charges and refuses | Exact, but a refused 4 MB upload has then passed through three logs, and every read would need a log entry. |
| The gateway alone, with a table of recent players | Another gateway starts afresh. |
| The gateway decides, and the shard stores (chosen) | A bucket is one time, at which it is full again. The login returns it, and reports merge by maximum, so they may be repeated. |

A gateway reports only once a bucket is 250 ms of refill beyond what the shard knows, so ordinary play adds almost nothing to
the log. The shard adds those 250 ms at each login, and the `Welcome` waits while the bucket is empty: that leaves a
reconnecting client four logins a second. A refused upload still goes to the shard, without its content, because an earlier
attempt may have succeeded.

Storage refuses and reads wait. At 64 MiB an hour, a 4 MB upload would wait for minutes, past every timeout. A program that
pages through a listing, however, should only become slower.

## Costs

Timing each request would need the clocks of several nodes and threads, and would charge a player for a busy machine. The
gateway estimates from sizes instead. We measured the CPU time of three otherwise idle nodes (clang `-O1`, a shared 8-core
machine, one run), less their idle rate, under one client's sequential requests.

| request | measured, ms | charged, ms | cores without the budget | cores once it is spent |
|---|---|---|---|---|
| 1,000 chat messages of 2 KiB | 13.7 | 16.3 | 0.15 | 0.013 |
| a listing of 250 vessels | 1.3 | 4.0 | 0.10 | 0.017 |
| a 4 MB definition, not cached | 9.0 | 12.1 | 0.27 | 0.029 |
| the same, cached | 4.2 | 12.1 | 0.20 | |
| a focus among 10,000 vessels, and back | 34 | 44 | 0.33 | 0.033 |
| the same focus again | 3.6 | 42 | 0.08 | 0.009 |
| one look-up | 0.7 | 0.05 | 0.07 | |

The idle rate was 0.14 to 0.17 cores, so the last column is good to about 0.02. A listing is charged for six feeds, where this
cluster had one. **A look-up is undercharged on an idle cluster**: nearly all of its time is a replication round for its read
barrier, which a busy cluster runs anyway. Charging that would have cut `max_reads_per_second` from 200 to 28.

## Outcomes and channels

Charging `STALE` outcomes to the storage budget would still have let 16 accounts fill a gigabyte. The shard now records the
refusal without the version, and the gateway reads one for a retry. Other outcomes remain: by our estimate up to 12 MB for an
account that exceeds its command rate for ten minutes.

A limit on public channels alone would let one account use it up, so a new channel also costs 64 KiB of storage.
