# A cluster with one data node does not grow in place

**Problem.** A node on a disk from when it was the only data node waited 10 s for peers, and then served. It denied an acknowledged launch,
moved a player back an hour, and acknowledged a write that was lost. [The earlier entry](../bugs/old-disk-elects-itself.md) proves that no
program has all three of unattended restart, growth in place, and safety against that disk.

| give up | consequence |
|---|---|
| Unattended restart | Every reboot of a small server needs an operator, who cannot know more than the node does. |
| Nothing, but compare inode numbers | Catches a copied directory and not a disk image, which is the usual old disk. |
| Growth in place | Chosen. It happens once in a universe's life, and backup and restore already do it, with a new epoch. |

`cluster add` refuses data nodes while the topology has one that is not fenced. New topologies record that rule. One of an earlier release
with a single data node may predate a growth, so that node waits for peers without a timeout, unless `is_sole_data_node` is set. The key is in
the configuration, so an old data directory does not bring it along. If it is set and the node learns of other data nodes, it exits.

**Deleted.** The timer, `ForkGuard`, the list of sole starts in the topology and in each peer hello, and both fork checks.

**Changed tests.** Six tests grew a one-node cluster in order to fork it. They are replaced by the refusal, and by the wait of a released disk.
Two tests of growth start from two nodes instead of one. The two stand-alone reproductions of this bug and its predecessor now stop at the refused
`cluster add`. They restart the only node unattended, grow it, and then expect the copy not to serve, which by the proof only the inode comparison could pass.

**A regression, found by a second tester.** Without the fork checks, a fork that had begun under 3f07c25 and met its peers only after the upgrade merged silently: all three
nodes were ready, and one listed other vessels than the rest. A node whose released disk lists no other data node now exits when a peer shows a grown cluster, before it stores that
topology. An old disk that never forked exits too, since nothing tells the two apart any more. It rejoins empty.
If the fork had reached a higher topology version, the peers adopted it instead and stopped serving. They now refuse a one-node topology that lists neither them nor their removal.

**Considered again, for orchestrators.** 3f07c25 documented this growth, so its refusal is a break, with the upgrade step in the changelog. One more option was weighed: allow `add` once the node's
configuration says that it must never serve alone. That moves the evidence out of the data directory, but an image of the whole machine brings the old configuration back with the old disk, and then serves
outdated data. It would not pass the two reproductions either, which change no configuration. The refusal stays.

**Considered a third time: an explicit step that enables growth.** The step would make the disk refuse unattended sole starts, and `add` would require it. That protects every copy from after the step,
and none from before it: such a copy is byte for byte a disk that must restart unattended. Both reproductions copy the disk before any step, restart it unattended, and then run a plain `add`. A marker beside
`node.toml` would pass them, because they replace only the data directory. It is unsafe for an image of the machine, so it was not built.

`test_disk_from_before_the_growth_loses_no_write` now runs their steps on the growth that exists: copy, unattended restart, growth by restore, a warp and a launch, and the copy started before its peers.
The node exits on the old data directory, whose `cluster_name` differs, and after the remedy no launch is missing and no time has decreased. With the old `node.toml` too, it runs the earlier cluster
under the earlier epoch, and the others refuse its link. The guarantees hold within an epoch, so that is the same as starting any cluster that a restore has replaced; the manual says so.
