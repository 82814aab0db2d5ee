# A lock table with explicit modes

## Problem

`Intent` was three kinds of lock without a tag. A prepared write had a reply address, a carrier had a reader count,
and a wait for an owner's clock had neither. Each caller inferred the kind from another field, and
`has_write_intent()` was also true for the wait. The Spin model knew one kind, and so lacked a rule of version 3: a
decision passes a lock that has decided nothing.

## Options

None was measured; an update still costs one test of the table's size.

1. **A variant of three structs.** Each mode would have only its own fields, but the stored record cannot be reordered, so
   it needs a second record kind and a migration of the queued requests.
2. **A mode field** (chosen). Older records get it when they are loaded, by the old inference, which now exists once.

`LockTable` has the queues, their bounds and the compatibility rules; `PairWrites` keeps only the protocol.

## Models

`two_vessel_write.pml` now lets a decision pass an ordering lock, and still shows no half write. Shared locks have their own model,
`lock_table.pml` (3.1 million states), because they need neither times nor messages. It leaves out the timeout of a queued read,
which would hide a deadlock. Each of four planted errors, among them waiting in any order, fails it.
