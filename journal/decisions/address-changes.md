# Nodes that return with new addresses

## Symptom

The topology kept the addresses with which each node had joined. One node at a new address dialed its peers and
looked healthy, but redirects and backups still went to the old one. When all addresses changed, no node could
reach another, and there was no quorum to record anything.

## Options

| option | why not, or why |
|---|---|
| An operator command that edits the topology | It needs the metadata group, which is what is unreachable when all nodes move. A container that restarts with a new address would need an operator too. |
| Addresses outside the topology, gossiped with a boot counter | A second source of truth for every reader of the topology, and an old disk has an old counter. |
| `peer.address_overrides` | It exists, but wins over the topology for ever, so the next move breaks. |
| **Each node announces its own addresses, and dials seeds until they are recorded** | Chosen. The node's configuration is the only source, and seeds are ignored afterwards, so stale ones are harmless. |

## Addresses that change hands

When node 2 takes over the old address of node 3, others dial it every 100 ms to reach node 3. The dialing end
refuses the connection, but node 2 has by then replaced its working link with it. This was found by reading, before
any run. A target is now not dialed while the node that last answered there has a link. `test_hosts.py` moves one
node, all nodes, and rotates the three addresses.

The simulator does the same among its other faults. Its first version also moved nodes that had not joined yet, and
one was refused for ever, at the address of a lost member. That refusal is intended: remove the member first.

## A stale key

`find_cluster_member` reported the first node's failure. With that node down, or with one empty node that accepted
the old key, a rotated key appeared as "connection refused" or as "run `subspace cluster init`". A refused token
now takes precedence, and the message names the key file.
