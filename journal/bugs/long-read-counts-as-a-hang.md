# A long read was taken for a hung disk

**Found by** an independent test of the operator's tools.

**Symptom.** One `admin vessel events` on 16 million versions made each node in turn close its peer links.

**Cause.** The scan was one job of 7 s of CPU time, and the [watchdog](hung-reads-keep-leaderships.md) counted only finished jobs.

**Fix.** Each 10 ms of a background thread's CPU time counts as progress.

**Cost.** A job in an endless loop is not detected.

**Tests.** `BackgroundThreadTest.*`.
