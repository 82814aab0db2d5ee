# Two leads that break no promise

## Event cursors after `recover`

A cursor holds one serial per shard, and serials follow the log. It can skip an event only if a shard loses an entry that was read, and reuses its serial.

Only committed entries are read, and each is on two of three replicas. `recover` goes on without one replica, and both others answer the restart rule, so no committed entry is lost and no serial is reused.

If a survivor's disk is old as well, two disks of the group are lost, and so may be acknowledged writes. A consumer that had read the lost events then skips as many new ones, without notice. The
documented remedy for that case is a restore, after which the cursor is refused. This verdict comes from reading.

## Fields that history records gained since commit 303b1f4

The summary, the vessel record and the catalog's revision gained optional fields, and kept their own version numbers. Every checkpoint that writes one also writes shard format version 3, in the same atomic batch.

Commit 303b1f4 was started on such a directory. It exited with `shard 0 is stored in format version 3; this program reads versions 1 to 2`, and this version then started on it as usual.

That program loads history before it checks the version. By reading, a vessel record with the new field can make it call that replica damaged instead. It never serves or checkpoints such a replica, and exits at any other shard.

Raising the history's version would be worse: that program reports an unknown one as damage, for every shard, and would not exit.
