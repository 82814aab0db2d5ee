# A cursor skipped new events after the loss of two disks

**Found by** an independent test of the event stream.

**Symptom.** After a cluster had continued from one old disk, a consumer that had read the lost events got none of 8 new ones, and no error.

**Cause.** The shards used the lost serials again, and the reader ignored a cursor beyond the newest serial.

**Fix.** Such a cursor is refused. The newest serial is read behind a read barrier, so no lag can cause that.

A consumer that pauses until every shard has passed its cursor still cannot tell, nor can a client that rejoins a chat channel. The procedure therefore ends with a backup and a restore, whose new epoch both notice.

**Cost.** None.

**Test.** `EventCursorTest.CursorBeyondTheNewestEventIsRefused`.
