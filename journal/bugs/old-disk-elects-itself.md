# An old disk from a one-node cluster elected itself

**Found by** an independent test of durability.

**Symptom.** A cluster was founded on one node and grown to three. Node 1 returned with a copy of its disk from before the growth,
elected itself, and acknowledged writes. The replicas then differed for good, and all were ready. In simulation the meeting also
aborted a peer (`index > commit_index_`).

**Cause.** The restart rule asks the nodes that the disk names, and this disk names none. The round was complete in Raft's constructor,
before a peer could connect, and before the topology's hint had replaced the older one in the replica's record. Nothing compared
the two histories later. Terms cannot: both histories may use the same term for different entries.

## What cannot be decided at the start

**Claim.** No program both lets a one-node cluster restart unattended, and never serves from a copy of its disk that predates a growth.

1. Run A: the only node stops with disk D, and starts on D. It receives no peer message, and by the first property serves after some time T.
2. Run B: D is imaged at that stop. The cluster grows, acknowledges a write and stops. The node starts on the image, and no peer reaches it for T.
3. Its inputs up to T are equal in both runs: the image holds its data and its configuration, and the clock may show the same time.
4. So it serves in B after T, without that write. Nothing that the growth writes helps, because the image predates it.

Only a record outside the machine separates the runs. A bucket or a client could be one, but a cluster need have neither. A marker beside the data directory, or its inode
numbers, would catch a copied directory but no disk image, and would refuse a directory that was merely moved.

## Fix

1. A round that no other replica has answered waits for the node's consent (`ForkGuard`).
2. If the topology lists other data nodes, a group that it places on this node alone asks all of them. That decides every copy from after
   `cluster add` was accepted.
3. The only data node waits `replication.sole_start_delay_s`, 10 s. Running peers dial it within 2 s, and the rest is slack for
   nodes that are started together. Their topology then makes it catch up like any old disk.
4. Before it goes on alone, it stores the start's random id and topology version in `Topology.sole_starts`. Later versions inherit the list, and
   each peer hello carries it. If a peer has a later version without that id, there are two histories: the link is refused before
   any message or clock passes, and the node that made the start exits and writes the file `forked`. Its data stays, and the error says how to rejoin
   and how to read it. The other nodes keep every write of theirs.

The list also covers a fork whose topology version has overtaken the real one, which the peers would have adopted, erasing their replicas.

The tester's script starts the peers 7 s after the old disk, so step 3 passes it. With a longer gap, **the node serves its old data until a peer
reaches it**. The README lists that, and `test_old_disk.py` shows it.

## The fork's writes are never discarded silently

The node acknowledges nothing before its start is durable in its topology. Only a peer's topology or Raft message can replace its data. Both need a link, and a peer of the grown
cluster has a later version without that start, so the hello fails. A peer that gets that version after its hello is [caught by the same test](fork-merges-through-linked-peer.md).
`test_old_disk.py` reads such a write back by the documented steps.

## Not chosen

- Discarding the fork automatically: it may hold acknowledged writes, and only the operator can weigh them.
- Comparing in the topology exchange: the first frame has already raised the clock, and the side that closes first may hide the finding from the other.
- Waiting for ever, or for a flag: no one-node cluster would survive a reboot unattended.

## Cost

A restart of a cluster with one data node takes 10 s longer. While a one-node cluster grows, a restart waits for the added nodes. The hello and
the topology file grow by at most 40 entries. A copy that is older than 40 starts of the only data node counts as a fork, and must be emptied.

**Tests.** `SoleDataNode.OldDisk*`, `ForkWithAHigherTopologyVersionIsDetected`, `ManyRestartsAreNoForkForAnAbsentGateway`.
