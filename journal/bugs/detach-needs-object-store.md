# A detach, and a whole coast, needed the object store

**Found by** an independent test of the object store (the detach), and by reading (the coast).

**How it showed.** With the store down, a `Detach` inside a moved burn of the host got `UNAVAILABLE`. So did a look-up long after
a burn that no update had ended, as when its pilot disconnects.

**Cause.** Every keyframe under thrust moved once it had a successor. A detach reads the host's, and the last one of an unfinished burn
is in effect until the vessel's next write, however late.

**Fix.** A keyframe stays on the replicas if its vessel has visitors, or if its successor comes after its 5 s of thrust. The upload
queue applies the same rule. An entry of which nothing can move, as from an earlier release, no longer holds back the vessel's later chunks.

Continuing from the nearest local keyframe was rejected: it can be kilometres off.

Keyframes that commit 303b1f4 has moved are [copied back](earlier-release-left-data-in-store.md).

**Cost.** The burns of hosts, and one keyframe per unfinished burn, take space on three replicas. Not measured.

**Tests.** `StoreOutageTest`.

The script that first showed it now stops in its set-up: it waits for the host's burn to move to the store, which no longer happens while a visitor is docked.
A copy whose host has a definition, so that a segment exists, passes.
