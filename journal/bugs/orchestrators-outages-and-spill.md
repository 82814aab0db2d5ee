# An independent test of orchestrators, shard outages and the log spill

A reader who wrote none of the three read their code, and then used real processes on a busy 32-core machine. That found [a full disk](log-spill-fills-disk.md) and
[a shared player id](large-numeric-subjects-share-a-player.md), which are fixed, and the two defects below.

## Fixed later

**An ephemeral gateway outlives its universe.** Start three data nodes and a gateway from one shared configuration, and run `init`. Kill the data nodes, delete their
directories, restart them and repeat `init`. The gateway refuses each with `has cluster_id ..., expected ...`. It fails `/readyz` and passes `/healthz`, so no orchestrator
restarts it. A restart by hand joins the new cluster in 0.5 s. It now exits when it has no link and meets another cluster. Requiring its own name failed the test, because a second `init` from a cluster directory chooses a new one.

**A spill did not expire while its shard had no quorum.** Its age is measured to the log's last entry, and only after a checkpoint. Kill one node of three, send a chat message and
90 MB of definitions with `buffer_memory_mib = 128`, and kill a second node. The survivor still had the message in `/proc/PID/fd` after 6 minutes; with a quorum, the files
were closed after 5. The purge of the log does not reach them, so redacted text stays on that disk until the quorum returns or the node restarts. Expiry by the clock would
cost the returning replica a snapshot just when the shard needs it; dropping the files at each purge would not. We chose the clock, because the limit of five minutes is then one rule.

## What held

| area | tried |
|---|---|
| `init` | Repeated: with a gateway among the URLs, after one and two lost disks, after a restore, with another setting, with a node of another name, and against a cluster of another CA. None changed an existing cluster. |
| Gateways | Started before the data nodes, with `localhost` seeds, at a dead predecessor's address, in a used directory, under another cluster name, and drained and removed. One was paused until its removal, and on its return applied a new setting, a ban, a replaced login and a removed vessel. |
| Tokens | A rotation to a new `kid`, a restart while the provider fails, and 15 kinds of subject. |
| PROXY | The limit counts an IPv4-mapped source as its IPv4 address, and a closed connection frees its share. Empty and overlong lines are refused. |
| Outages | Ten players made 621 trades between docks, while each of two cells lost its quorum in turn. Their views, sampled every 5 ms, were never complete without all 20 vessels, and all returned. None showed half a dock, and none with all vessels half a trade. A gateway that started during an outage served existing accounts. |
| Outages, checked | `game_rules` at scale 0.015 on six nodes, with three `lose_quorum` faults among nine others: no violation in 1,655 incomplete landings and 1.1 million deliveries. The bots lagged, so its waits mean nothing. |
| Spill | A node was killed four times while it caught up from 70 MiB of spilled entries, and a holder was paused. It needed no snapshot, and then served the right sequences and definition. `game_rules` at scale 0.04 with two absences of 45 s among ten other faults had no violation; whether it spilled was not recorded. |

Not tried: a name with several addresses, a real proxy, and a spill's read error.
