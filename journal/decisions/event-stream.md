# The event stream, and operators' writes

## Problem

Cleanup deleted the only record of a trade, and a record could be found only by its vessel id. Events had a
cluster time, which stands still while the cluster is down.

## Where events are kept

| option | why not, or why |
|---|---|
| Tail the Raft log | It is freed at each checkpoint, holds commands and not outcomes, and is 99% updates. |
| An index into vessel history | Cleanup would have to wait for the index, and each event would cost a chunk lookup. |
| One stream on one shard | A mailbox message per event, and one group that every write waits for. |
| Push to a broker | Another system to run, and an outbox that grows while it is down. |
| **A copy per shard, with a cursor that holds one serial per shard** | Chosen. No consumer state, and nothing on the update path. |

Applying an event appends two shared pointers and a time to a queue. Encoding and the cargo difference run in
the checkpoint. Events are stored in blocks of 16 KiB, because compaction costs by the record. Expiry
remembers where it stopped, since a seek from the start would cross all earlier tombstones.

A page takes two rounds. With one round, each of 96 shards could fill only a 96th of the page, and a busy station's
shard would be read ten events at a time.

## Real time

Replicas must agree, so none may read its wall clock while it applies. A time in each log entry would cost every
entry. A leader instead proposes the difference between its wall clock and cluster time when it takes over and
when that drifts by 0.5 s. The shard keeps the last 1,024 steps, which also dates events in vessel history with no
change to the history format.

## An operator's undock

It must not show half of itself, so it reuses prepare, decide and resolve, with player zero as the actor and a clock
at the end of time. Only the stamp and the skipped permission checks differ.

Removing a host at its newest stamp was a dead end after a `Detach` at a later stamp: the port was still occupied
at that time, and the visitor was no longer docked, so neither removal nor undock was possible. That removal takes
the stamp of the last detach.

## Announcements

They are a chat channel to which only the operator sends. A field in every server frame would reach clients that
join nothing, but would need its own resumption, history and redaction, and clients must change to show either.

## Who may discard cargo

The trading grant was the first guess, since it covers paying with cargo. A shop is open for trading to everybody,
who could then destroy its stock. The piloting grant already allows separating cargo, so it decides.
