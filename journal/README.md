# Journal

`decisions/` has one file per design decision: the problem, the options with their numbers, and the choice.
`measurements/` has runs and profiles, and `bugs/` has defects, audits and reviews of changed tests.

## Decisions

| file | subject |
|---|---|
| [access-control](decisions/access-control.md) | Tokens, keys and unmetered records |
| [account-budgets](decisions/account-budgets.md) | Budgets that belong to the account |
| [address-changes](decisions/address-changes.md) | Nodes that return with new addresses |
| [admission-control](decisions/admission-control.md) | When to refuse a login |
| [authority](decisions/authority.md) | Authority and service accounts |
| [background-scheduling](decisions/background-scheduling.md) | What takes an event loop's CPU |
| [backup](decisions/backup.md) | Backups |
| [bot-decoding](decisions/bot-decoding.md) | The bots' cost per delivery and per frame |
| [bot-handshakes](decisions/bot-handshakes.md) | The bots' TLS handshakes |
| [bot-sockets](decisions/bot-sockets.md) | Cheaper bots, and shared UDP sockets |
| [bots-on-many-machines](decisions/bots-on-many-machines.md) | Bots on many machines |
| [buffer-admission](decisions/buffer-admission.md) | One controller for the gateway's buffers |
| [checker](decisions/checker.md) | An independent record checker |
| [checkpoint-rate](decisions/checkpoint-rate.md) | The rate of checkpoints, the log's stalls, and the length of rounds |
| [clean-stop](decisions/clean-stop.md) | Stopping a node without interrupting anybody |
| [client-core](decisions/client-core.md) | One client core, and how it codes messages |
| [loop-stalls](decisions/loop-stalls.md) | What stalls the loops in `combined_machine_loss` |
| [python-on-the-core](decisions/python-on-the-core.md) | The Python SDK on the core, and zstd in the core |
| [portable-python](decisions/portable-python.md) | A Python wheel for every platform, translated from WebAssembly |
| [client-failover](decisions/client-failover.md) | Client failover |
| [client-transport](decisions/client-transport.md) | The transport to clients |
| [cluster-copies](decisions/cluster-copies.md) | A copy of a cluster beside the original |
| [cluster-name](decisions/cluster-name.md) | An empty node joins only the cluster that its configuration names |
| [cold-start](decisions/cold-start.md) | A cold start with every player waiting |
| [compiler-options](decisions/compiler-options.md) | Compiler options |
| [crew-affinity](decisions/crew-affinity.md) | Serving a crew from one gateway |
| [crowd-isolation](decisions/crowd-isolation.md) | Isolating a crowd |
| [crowd-samples](decisions/crowd-samples.md) | Samples instead of cursors for the far members of a crowd |
| [crowds-and-corrections](decisions/crowds-and-corrections.md) | Crowds, corrections, and work that need not happen |
| [damaged-files](decisions/damaged-files.md) | Missing and damaged files |
| [dashboard](decisions/dashboard.md) | A dashboard that stays fast with 2,000,000 vessels |
| [definition-batches](decisions/definition-batches.md) | Definitions in compressed batches |
| [definition-dictionary](decisions/definition-dictionary.md) | A dictionary for definitions |
| [detach](decisions/detach.md) | Detach |
| [emulated-faults](decisions/emulated-faults.md) | Slow machines without privileges |
| [event-loop](decisions/event-loop.md) | Event loop and transport |
| [event-stream](decisions/event-stream.md) | The event stream, and operators' writes |
| [feed-credit](decisions/feed-credit.md) | Feeds with credit |
| [frame-transport](decisions/frame-transport.md) | Stored keys, batches in two phases, and the limit of a gateway loop |
| [send-slices](decisions/send-slices.md) | Longer slices of sends, and what else a gateway loop could save |
| [gateway-cost](decisions/gateway-cost.md) | What a gateway's CPU is spent on |
| [gateway-ticks](decisions/gateway-ticks.md) | Gateway loops that wake at fixed ticks |
| [flight-plans](decisions/flight-plans.md) | Flight plans |
| [gateway-layout](decisions/gateway-layout.md) | Few data nodes, and gateways by site |
| [history](decisions/history.md) | Storing vessel history |
| [identity-providers](decisions/identity-providers.md) | Keys and accounts of an identity provider |
| [large-clusters](decisions/large-clusters.md) | What grows faster than the players |
| [leader-selection](decisions/leader-selection.md) | One leader per cell in a large cluster, chosen by latency, and why it was reverted |
| [feed-shedding](decisions/feed-shedding.md) | Feeds follow the measured load of scene loops |
| [live-settings](decisions/live-settings.md) | Changing settings on a live universe |
| [lock-table](decisions/lock-table.md) | A lock table with explicit modes |
| [log-spill](decisions/log-spill.md) | Keeping an absent replica's log on disk |
| [mailboxes](decisions/mailboxes.md) | Mailboxes between shards |
| [nearest-first-scenes](decisions/nearest-first-scenes.md) | A landing costs what its view holds |
| [node-byte-budget](decisions/node-byte-budget.md) | Bounding a node's memory in bytes |
| [node-lifecycle](decisions/node-lifecycle.md) | One state machine for a node's identity and readiness |
| [object-store](decisions/object-store.md) | Moving cold history to an object store |
| [one-node-growth](decisions/one-node-growth.md) | A cluster with one data node does not grow in place |
| [operator-key](decisions/operator-key.md) | A key pair for operators |
| [orbit-index](decisions/orbit-index.md) | The orbit index |
| [orchestrators](decisions/orchestrators.md) | Gateways that join by themselves, one configuration, and the PROXY protocol |
| [pair-horizon](decisions/pair-horizon.md) | Showing two-vessel writes whole |
| [peer-certificates](decisions/peer-certificates.md) | Peer certificates are not bound to node ids |
| [peer-links](decisions/peer-links.md) | Peer links and placement |
| [placement](decisions/placement.md) | Moving replicas |
| [propagation](decisions/propagation.md) | Propagation that replicas can agree on |
| [raft](decisions/raft.md) | The Raft core |
| [reference-time](decisions/reference-time.md) | The reference time and lead limits |
| [replays-of-crowds](decisions/replays-of-crowds.md) | Landing in the past of a crowd |
| [replication](decisions/replication.md) | Hosting many Raft groups on one event loop |
| [request-deduplication](decisions/request-deduplication.md) | Request deduplication |
| [restart-rule](decisions/restart-rule.md) | The restart rule |
| [rule-versions](decisions/rule-versions.md) | Changing rules under a replicated log |
| [scene-cost](decisions/scene-cost.md) | What a scene costs in a large cluster |
| [scene-loops](decisions/scene-loops.md) | View work on loops of its own, and query workers |
| [scenes](decisions/scenes.md) | Scenes |
| [scheduling-classes](decisions/scheduling-classes.md) | Scheduling classes |
| [shard-outage](decisions/shard-outage.md) | A shard without a quorum |
| [shared-tables](decisions/shared-tables.md) | One table per scene and subspace |
| [simulated-environment](decisions/simulated-environment.md) | The simulated environment |
| [searches](decisions/searches.md) | Filtered listings, closest approaches and privacy |
| [simulator](decisions/simulator.md) | The simulator |
| [slow-nodes](decisions/slow-nodes.md) | Load leaves a slow node |
| [sparse-huge-pages](decisions/sparse-huge-pages.md) | The gaps of sparse huge pages |
| [suspension](decisions/suspension.md) | Restarting while another node is absent |
| [slow-listings](decisions/slow-listings.md) | Slow listings, and a lone read |
| [third-vessels-and-frames](decisions/third-vessels-and-frames.md) | Rules that need a third vessel or a second frame |
| [time-model](decisions/time-model.md) | The time model |
| [stations-and-shops](decisions/stations-and-shops.md) | Stations of modules, and shops |
| [tls-records](decisions/tls-records.md) | TLS records |
| [relay-ticks](decisions/relay-ticks.md) | Main loops and scene loops that sleep between rounds |
| [update-cost](decisions/update-cost.md) | The cost of a durable update, with several loops per node |
| [update-log](decisions/update-log.md) | One update log for both loops, and other costs of a data node |
| [version-differences](decisions/version-differences.md) | Versions as differences |
| [workload](decisions/workload.md) | Turning the workload into bots |
| [write-ahead-log](decisions/write-ahead-log.md) | One write-ahead log for all groups |
| [event-loops-per-node](decisions/event-loops-per-node.md) | Several event loops in one node |
| [padded-bands](decisions/padded-bands.md) | Fewer tables per update on a scene loop, and the store's CPU |
