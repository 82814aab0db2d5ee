# Mailboxes between shards

## Problem

A request enters its actor's shard, but its vessel, its host or its channel may be on others. Nine
kinds of message cross shards, and each must take effect once although either leader can fail at
any step. Some also depend on order: a pilot's logout must not overtake their `TakeControl`.

## Options

Only the last was built; the others were rejected on paper.

1. **The gateway coordinates.** It saves a commit, but a gateway that dies leaves an intent behind,
   so the shards need a recovery protocol anyway.
2. **A retry protocol per kind.** The host keeps decisions until they are resolved, the channel keeps
   request ids, the pilot's shard keeps unconfirmed releases. That is three tables with three rules
   for expiry, and no order between them.
3. **One outbox per pair of shards, in replicated state.** The receiver stores one integer per peer.
   The sender's leader resends go-back-N after 400 ms without a confirmation.

With the third, no handler knows about retries. A message to the local shard goes through a queue
that is drained within the same command, so the five placements of actor, visitor and host run the
same code, and the tests run on all five.

A confirmation is a log command on the sender's shard. It travels with the next message in the other
direction, or alone within 100 ms. A request and its answer therefore cost one extra small command,
off the request's path.

## Cost

The `apply_trade` case of `shard_benchmark` runs the actor's, the visitor's and the host's steps on
one shard: 6.3, 6.5 and 3.9 µs per successful trade, in three runs on a busy 8-core machine. That is
over 150,000 decisions/s of state machine time for a station with one offer. It excludes encoding
for other shards, the log and the network, so it is not an end-to-end rate.

## What order did not solve

- **Two routes to one vessel.** A dock reaches the host through the visitor's shard, and a later
  write of the same player goes there directly. The actor's shard therefore queues a request behind
  that player's two-vessel writes on the same vessel (`RequestOrder`).
- **An intent reorders a mailbox.** A held `TakeControl` is applied after the logout that followed
  it, which would leave a pilot without a login. The actor's shard repeats the logout when it sees a
  control granted to an ended login.
- **Cycles.** The first plan retried at the visitor's shard, which needed a timer there and kept the
  intent. Instead the attempt is undone and the actor's queue repeats it, after a delay hashed from
  the request and the log time. A queued request has had no effect, so it can also time out with a
  definite refusal.
- **Precedence of PARADOX.** Refusing at the visitor's shard hid a `PARADOX` of the host. The
  refusal now travels to the host without an intent, and the host chooses the answer.
- **Log time.** Cluster clocks should make a delivery's entry later than the one that sent it. The
  receiver checks this and ignores an early delivery, so that no promise rests on the clocks.
