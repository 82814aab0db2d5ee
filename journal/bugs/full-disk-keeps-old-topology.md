# A gateway with a full disk served by old settings

**Found by** an independent test of operations.

**Symptom.** After `view_radius_m` was raised, a gateway-only node with a full disk stayed ready, and gave complete views of the old radius.

**Cause.** A topology takes effect once it is stored, and a failed write was retried for ever. Such a node has no log whose failure would end it.

**Fix.** A failed write of the topology ends the node with status 1, like any other.

**Cost.** One failed sync of that file now needs a restart.

**Test.** `FailingDisk.GatewayExitsIfItCannotStoreTheTopology`.
