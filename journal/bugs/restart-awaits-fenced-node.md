# After `recover`, each restart waited for the fenced node

**Found by** an independent test of operations.

**Symptom.** A survivor's restart stopped every group until the operator repeated `cluster recover`.

**Cause.** The command overrode the restart rule once, for the replicas that were waiting. A later restart, a new replica, or a node that had missed the command
waited for a node whose links it refuses.

**Fix.** The reconciler applies the override for every fence on its disk, every 100 ms. A replica still waits for all other members. A new fence counts
after 3 s, in which the command stores it on the other nodes.

**Cost.** None beyond what `--accept-data-loss` accepted.

**Tests.** `RecoveredCluster.SurvivorsRestartWithoutAwaitingLostNode`, `Fencing.LastOfTwoNodes*`.
