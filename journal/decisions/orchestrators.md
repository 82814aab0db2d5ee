# Running under an orchestrator

**Problem.** Each node needed its own directory, id and certificate, and `add`, `drain` and `remove`. A removed id could never return, so a Deployment could not scale gateways.
The options below were compared by reasoning; only the chosen ones were built.

## The identity of a gateway

| option | verdict |
|---|---|
| An ordinal or a hash of the name, used again | Two processes may hold one id, and a disk may outlive its process. Those are the cases that the process registry and the list of removed ids exist for. |
| An id that the metadata group assigns | No collision, but links, endpoints and loops all take the id when they are constructed, before any peer is known. |
| A random id for each process, from a reserved range, and an empty disk | Chosen. There is no old disk and no second process. With 100 gateways running, a start collides with a probability of 3e-7, and the later process then takes the id as before. |

The range starts at 4,000,000,000 and not at 2^31, because an operator may have derived ids from IPv4 addresses. A range needs no flag in the hello or the record, so a data node
knows before any topology that it need not store or pass on the peer's incarnation.

**No trace.** Departures are not added to `removed_node_ids`, which would grow with each pod. That is safe because such a node never votes. It also lets a gateway that has expired
during a pause join again under its id, so it needs no supervisor. The fork check had assumed that a descendant topology lists the local node or its removal. It now asks that
of every stored node that is not ephemeral.

**Absence** is what the data nodes report about their links, in the round that the controller already has. The leader's own links would expire a gateway that is cut off from it alone.

**Found by reading, before the first run:**

- A node that dialed a seed name and reached itself never dialed that seed again. With one name for all data nodes, that is one attempt in three.
- A gateway whose seed reached an empty node would have stayed on that link. It now closes it and dials again.
- A join raises the topology's version, and only version 1 founds groups. So none is accepted at version 1 until every group has a leader.
- Peers verify the dialed host against the certificate, and a pod's address is in none. So nobody dials an ephemeral gateway.
- A gateway that starts during an outage of the identity provider has no keys. It now stays unready, or the pool would have sent it players.

## Configuration

`${NAME}` in the file would need a second syntax for integers, and would change released files that contain it. Variables that override keys reuse the code of `--set`,
and Kubernetes expands `$(POD_NAME)` in them itself. The prefix has two underscores because Kubernetes defines `SUBSPACE_PORT` for a service of that name.

Nodes do not found the cluster by themselves. Three empty nodes may be three lost volumes, and founding needs the operator's key, which no node holds.

## The PROXY protocol

The acceptor reads the header before a connection object exists, so the receive path has no new branch. It peeks, and consumes exactly the header. A connection holds its address as a
lease on a count that all loops share, so it moves between loops with no further code. There was no limit by address; the new one is off by default, because carriers put thousands of players behind one.
Detecting the header by its first bytes was rejected: a proxy that passes connections on without one would let clients claim any address.
