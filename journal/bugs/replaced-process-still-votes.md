# A hung process voted beside its replacement

**Found by** an independent test of the core.

**Symptom.** Node 3 hung, and was started elsewhere with an empty disk. When the first process woke, both counted as node 3. Under a partition, 20 of 20 acknowledged launches were lost, and a node aborted.

**Cause.** Any other boot id superseded a link, an earlier one too. The woken process had not restarted, so the restart rule did not apply to it.

## Fix

Each process has an **incarnation**: a number and its boot id, totally ordered. `ProcessRegistry` keeps the highest one of each node, and the mesh refuses lower ones.

| rule | what it prevents |
|---|---|
| A node answers no Raft message of a process before its incarnation is in the file `incarnations`. The restart rule asks every member, so all have stored it before it votes. | A peer restarts and accepts the earlier process. |
| Nodes send the incarnations of all data nodes when a link comes up, and each change, ahead of any later answer. | A peer with an old or empty disk, or a new member of the group, knows only the earlier process. |
| A recovering replica discards the answer of a node whose incarnation has risen. | It heard the earlier process first, and misses what the later one acknowledged. |
| A refused process is told why. If one of its replicas has passed the restart rule, it closes all links for good and fails `/readyz`. It does not exit, since a supervisor would restart it. | Two machines displace each other for ever. |
| Otherwise it takes the next number, at most three times ([four if it is refused at once](earlier-gateway-process-wins.md)), and starts the restart rule again. | A legitimate start on an old or empty disk is refused. |

The first number is the wall clock, or one above the stored number if that is higher. Safety does not depend on the clock. Incarnations count per cluster id, so a restore starts afresh.

A replaced machine that reboots is a restart on an old disk. It displaces its replacement, and passes the restart rule like any other.

The tester's script now ends in an error of its own, because node 1 and the old process form no majority and refuse its login.

## Not chosen

- Ordering processes by their arrival at each peer, in memory, which was the first fix. A restart forgets it, and two peers can see two processes in opposite orders.
- A number from the metadata group: that group's replicas need one before they can vote.

## Cost

- A second process that is started under a running node's id by mistake displaces it until it is restarted.
- Each start of a data node costs every node one small file and two syncs, and its restart rule waits for one more retry, 100 ms.
- A legitimate process must be started once more if its disk is old, its clock is behind its predecessor's start, and no member of its first recovered group has heard of that predecessor.
- A peer that loses its disk before the replacement has caught up is a second lost disk, which the restart rule does not cover.

**Tests.** `test_replaced_process.py`, `ReplacedProcessTest`, `StaleProcessTest`, `RestartRuleTest.AnswersToOrFromAReplacedProcessAreDiscarded`.
