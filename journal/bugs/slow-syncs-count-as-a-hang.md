# A slow disk was taken for a hung one

**Found by** an independent test, once, with syncs of 1 s. It repeats with syncs of 1.8 s and a change of settings.

**Symptom.** The node closed its peer links, although a slow disk should only cost it its leaderships.

**Cause.** The [watchdog](hung-disk-defeats-commands.md) counted finished jobs. Storing a topology is one job of four syncs, and releasing log segments has one sync per segment.
The latter probably explains the first case, which was not repeated.

**Fix.** Each sync counts as progress of its thread.

**Cost.** None.

**Test.** `test_job_with_several_slow_syncs_is_no_hang`.
