# One controller for the gateway's buffers

## Problem

Five byte budgets were three instances of one class and two other classes, with three timers between them, and no stated bound. And a launch
that waited for memory behind slow uploads was refused with `INVALID_STAMP`, although only the node had delayed it.

## The controller

`BufferAdmission` holds the five as pools of one ledger. It takes the time as an argument and asks its owner for polls, so its tests need no
loop. It checks that no pool underflows, that the pools of stalled reads and stalled requests never exceed their capacities, that a grant
overdraws nothing unless it is over half a pool, and that all is returned at the end. The pool of stalled reads could exceed its limit by one
read before. The policies are unchanged, and no gain in speed is claimed.

## The queues of reads

A player's lanes, `HostReader`'s shards, an operator's connection and the node's operator pages each had a queue and a count of running reads, and two had their own
rule for stalled reads. All four are now `AdmissionQueue`, which has no I/O and no clock, and checks its limit at each start and each permit at its end. Their limits and
policies are unchanged.

They are not pools of `BufferAdmission`. They limit concurrency and not bytes, and the operators' pages are in `src/operations`, below the gateway, because the HTTP API uses them
too. A player's page or definition therefore takes a permit from its lane first, and its bytes from `BufferAdmission` then.

## The stamp

| option | verdict |
|---|---|
| Charge uploads only as they arrive, and read while the rest of the frame fits | It cannot deadlock. But by calculation 100 slow uploads of 4 MB fill the memory in 7 s, and then finish one at a time instead of eleven. Not built. |
| Spill waiting uploads to disk | It moves the bound, and adds I/O to the gateway. Not built. |
| The gateway states how long it did not read the frame, and the shard adds that to the stamp's age limit (chosen) | A stamp that was too old when it was sent is still refused. The allowance ends at `request_retention_ms`. |

The allowance covers the frame that waited. A later frame of the same connection, which waited unseen behind it, gets only its own wait.
