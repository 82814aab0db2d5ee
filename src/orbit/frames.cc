#include "orbit/frames.h"

namespace subspace {

StateVector convert_to_frame(const SolarSystem& system, const Location& location, BodyId body,
                             UniverseTime time) {
  StateVector state = location.state;
  // A parent's id is below its children's, so the higher id is never the common ancestor.
  for (BodyId source = location.body; source != body;) {
    const double sign = source > body ? 1 : -1;
    BodyId& descendant = source > body ? source : body;
    const StateVector origin = propagate(system, system.get_body(descendant).orbit, time);
    state = {state.position + origin.position * sign, state.velocity + origin.velocity * sign};
    descendant = system.get_body(descendant).parent;
  }
  return state;
}

}  // namespace subspace
