# Leads that break no promise

## Event cursors after `recover`

A cursor holds one serial per shard, and serials follow the log. It can skip an event only if a shard loses an entry that was read, and reuses its serial.

Only committed entries are read, and each is on two of three replicas. `recover` goes on without one replica, and both others answer the restart rule, so no committed entry is lost and no serial is reused.

If a survivor's disk is old as well, two disks of the group are lost, and so may be acknowledged writes. A consumer that had read the lost events then skipped as many new ones, without notice. A later test
showed that, and [such a cursor is now refused](cursor-beyond-lost-events.md).

## The version of the settings after `recover`

A shard refuses operators' writes from a node with older settings, so a topology that fell behind a shard would block them.
A shard gets a version only from a topology that the metadata group has committed, and `recover` loses no committed entry. Every node also stores the newest topology and passes it on.
So it takes two lost disks, before any other node has that topology. This verdict comes from reading.

## Fields that history records gained since commit 303b1f4

The summary, the vessel record and the catalog's revision gained optional fields, and kept their own version numbers. Every checkpoint that writes one also writes shard format version 3, in the same atomic batch.

Commit 303b1f4 was started on such a directory. It exited with `shard 0 is stored in format version 3; this program reads versions 1 to 2`, and this version then started on it as usual.

That program loads history before it checks the version. By reading, a vessel record with the new field can make it call that replica damaged instead. It never serves or checkpoints such a replica, and exits at any other shard.

Raising the history's version would be worse: that program reports an unknown one as damage, for every shard, and would not exit.
