# Simulated players can go a whole run without a reachable update

**Status.** Open. It is probably a defect of the simulator's workload.

At c309bf50, 598 of 600 fresh seeds passed. Seeds 7700143 and 7700503 fail the liveness check with `none of 50 updates was acknowledged` and `none of 28`. Both set
`max_acceleration_m_s2 = 20`, under which the random states of the workload are mostly `UNREACHABLE`. The other replies that we tallied were `INVALID_STAMP` and `NOT_PILOT`.
The checker does not judge `UNREACHABLE`, and we did not recompute those refusals, so a wrong one is not excluded.

The check is right that such a run shows nothing about updates, so it stays. The players should send some states that continue their vessel's orbit.
