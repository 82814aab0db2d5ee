# Flight plans

## Problem

During a warp a probe passed 5.9 km from the Moon's centre and flew on. The server derives escapes but no entries, and a stamp
may be at most 10 s old, so at 100,000x the pilot cannot write the capture in time, and an offline owner not at all.

## Where the legs are stored

1. **The server derives entries too.** No protocol change, but no burns, and released data would replay to other positions. Rejected.
2. **Legs in the state.** The natural place. But the state has six hand-written codecs (update frame, log command, packed run,
   chunk, feed record, client difference), each on the hot path, and every client's decoder would change.
3. **Legs in the attributes** (chosen). Attributes are already shared between versions, coded as edits in chunks, and sent only
   when they change. No stored or wire format changed, and old decoders work. The price: feeds and views assume that only
   events change attributes, so an update that has or ends a plan gets a write kind of its own and takes the path of an event.

A vessel without a plan pays one comparison of the write kind per update. `Attributes` and `HeldAttributes` grow by a pointer, from 72 to
80 bytes with their counts, which is the same size class; `Version` and `HeldVersion` do not grow. These are sizes, not measurements.

## What that price required

- Events are permanent. A pilot who coasts to the Moon at 5 updates a second would store them all, so a plan update may be dropped like any other,
  if neither it nor the last keyframe starts a leg before its successor. The update that ends a plan is always kept, because the plain updates after it
  have its attributes. The last keyframe's legs are not in the vessel's record, so one plan update per checkpoint is kept.
- Events cost viewers more than updates, so an update with legs counts as a command, and against the storage budget.
- A crash before a leg is refused at the gateway. The position is then simply that of the last leg that has started.

## Released clients

They get the right members, listings and `VesselRecord.motion`, but propagate the first state. A gateway could send them the current leg as the state,
but then one sequence would have several contents, which the difference coding and the checker's `durable` rule exclude. `max_flight_plan_legs=0` serves a mixed fleet.

## The planner

The search for an entry advances by the longer of two safe steps: the gap over the highest possible relative speed, and the time in which the current relative
speed and the strongest gravity could close it. In Python, a lunar transfer takes 4.8 ms (mean of 462), and a low orbit, which the ranges of distance rule out, 20 µs.

## Checks

The checker treats a plan update as an update, with its own code for legs. It does not judge a vessel between landings while a leg has started within the lag.
The simulator's legs jump between sites within seconds, in up to 90% of a seed's states.

## Results

On a saturated 32-core machine, so no latency here means anything.

| run | result |
|---|---|
| Simulator, seeds 1,001 to 1,300 | all pass; 25,860 plan updates checked, in 225 seeds |
| Simulator, seed 16 | fails liveness: a node that had announced itself slow is missing from the advertised addresses 15 s after healing. The new workload only shifted the seed. |
| Planted bug `index_without_legs` | `complete-view` in 9 of 30 seeds |
| `game_rules --scale 0.01`, ten faults | no violation; 3,876 plan updates |
| `moon_flight.py` on three nodes | Bob finds the probe in lunar orbit, 5.6 s after the start |
| The Python SDK of 3f07c25, on that probe | complete view, and `VesselRecord.motion` at the Moon; its own `locate_vessel()` is still at the Earth |

The CPU time of an update without a plan was not measured against the previous commit. Nor was a crowd in which every pilot sends plans.
