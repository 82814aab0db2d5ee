# An empty node joins only the cluster that its configuration names

**Problem.** An empty node joined an earlier cluster whenever its own was down. [The earlier entry](../bugs/stale-cluster-captures-empty-node.md)
rejected a name in the configuration, because `init` and `restore` cannot rewrite it on the hosts.

| option | why not |
|---|---|
| Configure the cluster id itself | A second founding from the same files would reuse it, and with it the prefix in the bucket and the right to link with leftover nodes. |
| A name that `configure` chooses once | The bug's own case is a second founding from the same files. |
| Rewrite the name after a second founding | If the operator forgets to copy the files, the next restart fails, perhaps months later. |
| Rewrite it before, and found only once every node has loaded it | Chosen. The step cannot be forgotten, and needs no restart. |

The id stays random. The name is in the topology and the peer hello, so the nodes of two clusters no longer replace each other's links to
the empty one. A cluster without a name has its id for one. A node without the key joins only when `init` or `add` names its process, unless it has
only loopback addresses.

**Deleted.** The 3 s discovery period, the detection of pauses, and the memory of recently confirmed clusters. Confirmation by a majority stays, because it
also keeps two empty nodes from continuing from the third disk.

**Not covered.** A founding with `--url` has no directory that could know that the name was used before.

**Changed tests.** Three tests expected that a node joins neither of two clusters. They now expect that it joins its own, and never the other.

**A disk of a release passed under any name.** The check at the start skipped a topology without a name, although its id stands for one everywhere else. After a restore from the same
cluster directory, the former disk of an upgraded one-node cluster therefore served the earlier epoch. It is now refused, and the error states the id.
`test_released_disk_does_not_serve_under_the_name_of_a_restored_cluster` fails without that. The other test of a released disk had relied on the gap, and now has no `cluster_name`, like a released configuration.
