# Authority and service accounts

## Problem

A new player launched on Triton, and one update later docked in Earth orbit.

## Where the check runs

| option | verdict |
|---|---|
| Once, at the gateway | It does not know the head, and a pilot's writes race with docks and other pilots. Not built. |
| Once, on the leader before the log | A second path for what the leader has proposed but not applied. Not built. |
| In the state machine (chosen) | `src/orbit` is already bit-identical on every CPU, and the check adds only square roots. Every replica pays. |

A launch is checked in the actor's shard before the allowances are charged. The first version checked it later, and a refused launch used up the day's goods.

## The rule

- **Bounded burn.** "Reachable since the last state" allows any place after a warp: at 30 m/s², a day reaches 10^11 m. Viewers saw the vessel coast, so only `max_burn_ms` counts.
- **Separate bounds on position and velocity.** The exact reachable set couples them, and would refuse the impulsive burns of flight plans.
- **A tolerance that grows with time.** A metre per write would be 200 m/s for whoever writes fastest.
- **One speed for the surface.** A landed state has no velocity, so driving, lift-off and touchdown would all look like infinite accelerations.
- **The central body is checked.** Otherwise the same point, written relative to the Sun, flies through the Earth.
- A leg at the very millisecond of a crash passes the gateway, and was measured from the wreck at rest. It now gets `CRASHED` if crashes are final.

## The role

A claim in the token would outlive its revocation, and the log would need it in each login. A flag of the account is replicated already.
Its change ends the login, so a gateway reads it once, from the `Welcome`.

## The checker

It first judged only accepted states, and exempted a player who had ever been a service. Now one measurement of a step serves both directions: an accepted state must not exceed a limit by
more than the checker's rounding, and a refusal must come within that rounding of one, for some head that the request may have met. It does not judge the reach of a wreck, or a
refusal that changes the central body. The role and each suspended offer are flags that requests set between their sending and their acknowledgement (`operator_flags.cc`).

## Results

On a 32-core machine with a load of 45 to 65, so CPU time means more than latency. No profile guidance.

`steady --scale 0.1`, both variants side by side, with limits so high that 0.2% of the updates were refused. Samples are of 20 s at 2 kHz, over all server threads.

| run | cores, off; on | samples in orbit and check functions on the main loops, off; on | their increase, of all samples; of the main loops |
|---|---|---|---|
| 1 | 2.47; 2.49 | 140; 429 | 0.33%; 1.1% |
| 2 | 2.21; 2.23 | 161; 396 | 0.29%; 1.0% |

That is about 0.2 µs per update and replica. At full size an update costs less than half as much in all, so the share would be about 0.7%; that was not measured. A series
expansion for short intervals was planned, and is not needed.

A later profile with call graphs, of one such run with 1,128 refusals in 450,000 updates: `check_next_state` and its callees have 0.50% of 55,090 samples of the three nodes.

One service account with 10,000 vessels at five updates a second, on three nodes (`subspace-game-requests --fleet-size 10000`):

| run | launches | updates in 20 s | refused | p50, p99 from when an update was due | cores |
|---|---|---|---|---|---|
| alone | 325 ms | 1,000,000 | 0 | 6.9 ms, 43 ms | 0.94 |
| beside 2 million vessels | 289 ms | 1,000,000 | 0 | 6.8 ms, 32 ms | 0.84 |
| the same, at a load of 35 | 254 ms | 1,000,000 | 0 | 5.9 ms, 10 ms | 0.96 |

`authority --scale 0.01`, ten faults: no violation; 217,407 states checked, 3,525 refused. Its write gaps of up to 36 s mean nothing, since a bot that has jumped stays refused.
With the checker that judges refusals: no violation; 217,440 states checked, and 3,552 refusals.
