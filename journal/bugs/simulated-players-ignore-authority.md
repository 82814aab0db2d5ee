# Simulated players could go a whole run without a reachable update

**Found by** fresh seeds. At c309bf50, seeds 7700143 and 7700503 failed the liveness check with `none of 50 updates was acknowledged` and `none of 28`.

**Cause.** The workload, not the server. Both seeds set `max_acceleration_m_s2 = 20`, and the workload drew each state around its site, whatever the vessel's previous one.
A vessel that was launched kilometres away, or with another velocity, could never be updated again.

| replies to updates | 7700143 | 7700503 |
|---|---|---|
| `UNREACHABLE` for the position | 17 | 14 |
| `UNREACHABLE` for the thrust or the velocity | 0 | 2 |
| `INVALID_STAMP`; the first seed has outages of 8 s and `max_stamp_age_ms = 1000` | 20 | 1 |
| other refusals | 2 | 10 |

We integrated the recorded states again with Runge-Kutta in a separate script. All 31 distances agreed with the refusals within 5 cm, and exceeded the stated limits.

**Fix.** Under an acceleration limit, half of the updates continue the vessel's latest known version without thrust, and name it in `expected_sequence`.

**A new check.** Such an update fails the run if it gets `UNREACHABLE` or `CRASHED`. Until now no simulated run judged those refusals. The liveness check is unchanged.
The change alters every seed, so the two no longer reproduce their runs.
