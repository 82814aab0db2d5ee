# The restart rule

## Problem

Raft assumes that a disk never forgets. A node may return with an old copy of its disk or an empty
one, and it cannot tell an old copy from a current one. It could then vote twice in a term, or elect
a leader that lacks an entry which was committed with its acknowledgement.

## The rule

Every restarted or new replica asks all other members for their term, log position and
configurations, and joins no quorum until they have all answered. It then enters the highest term as
if it had already voted there, and neither campaigns nor votes for a log behind the **vote floor**,
the best position reported. It serves once it has applied the commit index that it was told.

## Options

| option | outcome |
|---|---|
| Ask a majority | Two leaders in one term (model mutation `ASK_MAJORITY`): only the candidate may know of a forgotten vote. |
| Ask only the voters of the newest configuration | The first plan. It is unsafe during a move: a node that is leaving, or one that alone holds its own promotion, can still win with a forgotten vote. `ASK_FINAL_MEMBERS` shows the first case. |
| Confirm votes in a second round | On paper this voids forgotten votes, but not acknowledgements to a leader that nobody asked. |
| Vote only after catching up from a live leader | Cannot restart a whole group without a second rule. |
| Ask all members, and let nodes join and leave as learners | Chosen. Whoever can still win is a member of the committed configuration. |

## What else it takes

- **A leader commits only what its own disk has**, or, [since later](slow-nodes.md), all other voters. Otherwise: R acknowledges an entry, loses its
  disk and asks F, which lacks the entry. F stores it, the leader commits with R and F, crashes
  before its own sync, and answers R without it. R's floor now misses a committed entry. Likewise a
  candidate stores its term before it asks for votes.
- **Delayed messages.** A leader that is asked forgets the replica's match index and ignores its
  earlier responses. Votes, read indexes and answers echo a random incarnation number.
- **The floor can vanish**, if it was an unsynced or overwritten entry. A replica that hears no
  leader asks everybody again and replaces its floor, but not by one below an index that was ever
  reported as committed.
- **Learners contribute only their committed position.** Taking every member's last position looked
  harmless and was wrong: 8 of the first 400 random schedules ended without a leader for ever,
  because a learner held entries that its leader had lost unsynced. A safety model cannot see this.
- **A dead voter is removed before its replacement is promoted**, since the replacement waits for
  every member. The group has two voters meanwhile, which tolerates no fewer further failures than
  three with one dead.
- **An empty disk** knows only the placement. It asks those nodes, the members that they name, and
  any node that sends it an append or a vote request. A group with only empty disks stays down.
- **"I have no replica"** is not an answer from a member: it means that the known configurations are
  out of date.

## Limits

- One lost disk per group at a time, until that replica has caught up. Five voters do not raise this.
- A replica that restarts while another member is down, and [not suspended](suspension.md), waits for it, even with an intact disk. In a
  group of three that stops the group until the member returns or the operator calls
  `recover_without`. The excluded node is fenced first, so it cannot return ([placement.md](placement.md)).
- An old disk on which the replica was the only voter is [detected only through a peer](../bugs/old-disk-elects-itself.md).

## Model

`tests/models/restart_rule.pml` has four nodes, a complete move and one restart with an old or empty
disk at any step. Writes are durable at once and only safety is checked; unsynced writes, repeated
restarts and liveness are left to the random schedules.

| bounds | states | time | result |
|---|---|---|---|
| 2 terms, the first leader moves the replica (the default) | 3.9 million | 15 s | no violation |
| 2 terms, any leader continues the move | 6.5 million | 47 s | no violation |
| the same with at most two campaigns, meant to shrink it | 8.1 million | 34 s | no violation; the counter added states |
| 3 terms, two campaigns, hash compaction | 40 million | stopped at 100 s | none so far; **not exhaustive** |
