# The simulator

## Problem

Each module had its own fault tests. What remained were bugs between modules, which need a rare
order of faults and requests, and cannot be debugged unless they replay.

## Decisions

| question | choice | why |
|---|---|---|
| One fault mix, or one per seed | Each seed disables a third of the faults and request kinds, and quadruples a sixth | With everything on, faults undo each other: a restart clears the backlog that a slow disk has built up. |
| Who judges a run | The record checker of the real benchmark, unchanged | A model inside the simulator would repeat the server's mistakes. The simulator also tested the checker: most failing seeds were its false alarms. |
| How players choose requests | From what all players together have seen | With only their own views, players rarely contend. The price is many refusals, about 4 requests in 10. |
| Isolation of seeds | A forked child per seed | Threads would share the path counters, and one failed assertion would end the campaign. |
| Regression tests | Unit tests, not pinned seeds | Two failing seeds passed after an unrelated commit, because any change shifts the schedule. |
| Frame loss and duplication | Peer links only | TCP does neither, and the client protocol relies on that. Peer links detect both. |

## Wrong guesses

- The first replay test failed. Login tokens had an expiry from the wall clock, so two runs differed
  when a second passed between them.
- A restored backup was expected to be a prefix of the original history. It is not: a request that
  is in a mailbox at the backup's time is decided again, with a later stamp. Only versions that a
  client had seen must be equal.
- A `request_retention_ms` of 12 s under faults applied some requests twice, because a stalled
  connection delivered an old attempt after its id had expired. That is the documented limit, and
  with the default it takes a delay of 10 minutes. Only seeds without faults use the short one now.
- Membership changes stranded a client by replacing, during one connection, every node that it knew
  of. A deployment needs one stable address, and the simulator keeps node 1.
- Liveness was first "every request gets an outcome". Bounding the latency in a healed cluster found
  a landing that spun for seconds and still succeeded.

## Cost

A seed simulates about 24 s, 210,000 events and 1,700 requests. It takes 0.4 s of CPU, checker
included: 5,700 seeds ran in 77 s on 32 cores.
