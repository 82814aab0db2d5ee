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
