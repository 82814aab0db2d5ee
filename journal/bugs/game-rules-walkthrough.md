# An independent test of stations, authority, searches and privacy

A tester who wrote none of these features read their code, and used them on three real nodes. It found [two defects of `Split`](split-bypasses-cargo-rules.md) and
[one of the command line](empty-launch-sites-ignored.md). Each row is one run, and found nothing else.

| case | result |
|---|---|
| The tutorial's four Python programs in order, with the same two players, under its rules | All pass. |
| Dock, merge, purchase, split, search and a refused teleport from TypeScript and C# | Right. A stranger's view gains and loses a hidden cargo with `SetAccess` and `TransferOwnership`, and a `STALE` error lacks it (TypeScript). |
| After a final crash: split of a module, of a part and of a docked vessel; undock, detach, `SetDockedState` | Every resulting vessel is a wreck, and its update gets `CRASHED`. |
| Launches at rest, radial, parabolic and hyperbolic; legs that are too early; a split after a leg; undoing a leg | Accepted and refused as documented. |
| The service role granted and revoked during a login | The login ends, and the exemption follows the role. |
| Purchases and a merge beyond 2^53 units; splits at the quota; writes to a merged vessel from the past | Refused with the true reason. |
| Data of 3f07c25, upgraded: 2,001 purchases, 667 merges and 667 splits under three pauses of 4 s, a backup and a kill | The replies, the final cargo and the event stream have the same totals. A restart preserves every vessel. The restored backup has no half of a write, and keeps the role, settings and offers. |
| A service with 2,000 vessels, of which 1,800 are unlisted | No listing or cursor names one, and tracking has no hidden cargo. An erasure ends the role. |
| 108 filtered listings and 27 searches from five times, after random updates, merges, splits and removals; again with `exact_retention_ms` 1000 | Equal to look-ups by id with the Python SDK's propagation. |

Not tried: purchases from thinned history, the object store, more than three nodes, and settings that differ between nodes.

A second tester, who did not write flight plans, used them from Python on three nodes, in one run, and found no defect.

| case | result |
|---|---|
| 13 invalid plans: order, count, extreme times and positions, unknown bodies, thrust, a leg after a crash | Each error names the leg or the limit, and the vessel keeps its sequence. |
| A host with a plan takes a dock, a merge and a rename; a detach and a split follow a leg | Listings and views at three times put the host, its visitor and the part at the right body. |
| The owner ends the plan and writes another, in a viewer's past | The viewer's listing and view lose the host and regain it. |
| `max_flight_plan_legs` falls to 0 | The stored plan holds, and a new one gets `LIMIT_EXCEEDED`. |

## Limits that a studio may not expect

- The operator could not rename a module, or withdraw a mispriced vendor offer from players behind the station's newest version.
  [Both are fixed](../decisions/stations-and-shops.md#suspending-an-offer). The operator still cannot split a module off.
- A pilot who sent 25 updates a second got `STALE` for 6 of 100, during 30 purchases.
