# The entries kept for an absent replica filled the survivors' disks

**Found by** an independent reading of the [log spill](../decisions/log-spill.md), and then writes on real nodes with small volumes.

**Symptom.** One node of three was down, and each had a volume of 600 MiB. Players repeated one definition of 300 kB, so the log grew and the store did not.
In three runs of three a survivor exited with `No space left on device`, when its named files took about 300 MiB, and the cluster lost its quorum. With 400 MiB both exited
within 10 ms. With 900 MiB both survived one run, presumably because a spill's write failed first. `du` does not show the files, since they have no name.

**Cause.** A failed write of a spill drops it, but a failed write of the log ends the node. Either may be the first to meet the full disk. Both survivors spill the same entries.

**Fix.** A write to an expendable file fails unless it leaves 1 GiB free. The entries are then dropped, and the replica gets a snapshot. All survivors outlasted
three runs of three, with over 1,000 MiB written.

**Limit.** The free space is checked at each write of a spill, so an existing file stays until its group spills again, or until its age limit.

**Test.** `test_log_spill.py`.
