# A listing of events scanned a vessel's whole history in one job

**Found by** an independent test of the operator's tools.

**Symptom.** A vessel had 16 million updates and one event. `admin vessel events` held a node's read thread for 7 s, which its disk watchdog took for a hang. The
retries did the same to the other replicas, all writes stopped for up to 17 s, and the command failed.

**Cause.** The limit of `ListVersions` with `events_only` counted only events.

**Fix.** One read ends after 100,000 sequences, with the update that it has reached. The gateway removes that update, and continues from it while the page is empty,
because released clients stop at an empty page. In the same case the command took 11.0 and 13.5 s on a loaded machine, and no write gap exceeded 0.2 s.

**Cost.** A page of events may be short, and the last one empty. The whole listing still decodes every version, and continues to its next event if its client has left.

**Tests.** `EventScanTest`. `EventListingTest` checks the pages that clients get.
