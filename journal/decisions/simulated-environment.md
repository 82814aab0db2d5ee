# The simulated environment

**Problem.** Unit tests and the cluster simulator must run the production code under crashes, disk
faults and partitions, replay any seed exactly, and stay cheap for thousands of seeds or 1,000 nodes.
The result is `tests/support`. The alternatives below were rejected by reasoning; none was built.

| question | choice | rejected, and why |
|---|---|---|
| crash within a background task | The task runs on, and each later disk modification fails without effect. | An exception would unwind through code that is not written for it, destructors included. |
| file contents | A sparse map of shared 512-byte sectors, with each earlier version of a dirty sector. | Two strings per file: a prewritten log costs its full size twice, and again for each image. |
| key-value store | A copy-on-write treap: a cursor, snapshot or flush copies one pointer per table. | Copying a `std::map` for each cursor is linear in the table. |
| partitions | A segment stays in the sender's queue until it arrives, so a stream stalls and resumes. | Dropping frames leaves gaps, which TCP never does. |

**A wrong guess.** At first only a connection closed by its owner had a linger timer. That timer is
also what keeps a closed socket alive while the peer's receive window is full, so the reset of a
killed process could vanish. The seeded fault scenario in `simulated_network_test.cc` found it; the
scripted cases had all passed.

**Cost.** A throwaway program, release build, on a busy 8-core machine. Each node connects to the
first 48 and sends 100 bytes on every connection every 100 ms. CPU time includes set-up and teardown.

| nodes | connections | frames | CPU time, three runs | peak memory |
|---|---|---|---|---|
| 5 | 10 | 600,000 | 0.27, 0.17, 0.23 s | 4 MB |
| 1,000 | 46,824 | 936,480 | 3.68, 3.46, 3.52 s | 76 MB |

A frame costs ten times as much at 1,000 nodes, probably in cache misses; this was not profiled.
Prewriting 64 MiB of zeros took 12 ms in one run, so simulations should use small log segments.

**Not modelled.** Tasks take no virtual time, so overload never arises by itself. Background tasks
interleave only as whole tasks, so data races need ThreadSanitizer. Reads do not fail with I/O errors.
