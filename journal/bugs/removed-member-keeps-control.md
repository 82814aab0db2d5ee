# A pilot who was removed from a group kept flying

**Found by** an independent test of the game rules.

**How it showed.** A player took control through a group's piloting grant, and the operator removed them from the group.
Their updates were accepted for the rest of the login, and they could separate the vessel's cargo.

**Cause.** An update needs only the control, and the right is checked when that is granted. `SetAccess` and a transfer end the
control on the vessel's shard. Membership changes on the player's shard, which told no other.

**Fix.** From rules version 3 on, a removal sends the remaining groups to each shard on which the login pilots a vessel or has
asked to. That shard releases the controls that have lost their right, separated parts included. The message precedes every later
request of the player. It also replaces the groups of their requests that an intent holds, or a held `TakeControl` would be granted
afterwards.

Checking the right with each update was rejected: an idle former member would still exclude everybody in another subspace.

**The other ways in which a grant ends.**

| way | with requests in flight |
|---|---|
| `SetAccess`, transfer | Ordered with all requests on the vessel's shard. A two-vessel write holds them back on the visitor, and reads the host when it decides. |
| Logout, kick, ban, erasure | They end the login, and with it the controls. |
| A removal from a group, for docks and trades | A request has the groups of the moment at which it starts, so none that is sent after the removal has the old ones. |
| The end of a docking grant | A docked visitor stays. The host's owner can undock it. |

A member who was removed before the upgrade keeps a control until their login ends.

**Cost.** One message per such shard and removal. Updates are unchanged.

**Tests.** `ControlTest`: `RemovalFromAGroupEndsOnlyTheControlsThatDependOnIt`, two with a `TakeControl` in flight, and one for version 2.
