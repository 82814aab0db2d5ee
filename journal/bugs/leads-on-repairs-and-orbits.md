# Leads on operators' repairs and on orbits

Each was reproduced on real processes. None changed the code.

**`relaunch` cannot undo the removal of a vessel that was last written before the cleanup floor.** It was refused 4 s after the removal, with checkpoints every second,
and worked for a vessel ahead of the floor. The removal takes the newest version's stamp, so that version is superseded before the floor, and the guarantees say that it
is deleted. `relaunch` is defined for retained versions. The manual now names this consequence.

**`vessel list --duplicates` lists the second of two identical vessels of one import.** They are equal in name, owner, cargo and position, which is the flag's definition.
A version does not record its import, and one import spans shards and batches with different times. So a file with a line twice cannot be told from a file that was
imported twice. The manual's recipe would remove such a vessel, and now says so.

**The Python SDK's `locate()` differs from the server at extreme times.** Three runs of 12,195 comparisons had 36, 39 and 37 differences above 1 m plus 1e-9 of the distance.
All 37 of the last came after an escape, and 100 years or more after the stamp. Sixteen, of 2 to 350 km a year, were hyperbolas that were written about 100,000 or more periapsis
distances out and followed through the periapsis, where the manual says that precision is lost. The other 21 were at most 110 m a year, and it states about 100 after an escape.
