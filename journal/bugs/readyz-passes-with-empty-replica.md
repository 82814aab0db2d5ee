# `/readyz` passed with an empty replica

**Found by** an independent test of the core.

**Symptom.** An operator who waited for `/readyz` between the replacements of two disks lost acknowledged writes.

**Cause.** From 3 s after a start, `/readyz` excused every replica whose group had no announced leader. That holds exactly while a partner is down, or the only current replica still sends snapshots.
Also, a follower that had once caught up passed however far it fell behind.

**Fix.** The excuse is gone. Replicas that have caught up never needed it, because they keep serving without a leader. A replica that has applied 10 s less than its
leader makes its node unready, in `status` too.

**Cost.** A node that restarts while a partner is down gets no players from a load balancer, although other cells work. Neither does a saturated data node while it lags by 10 s.
Such a replica still does not count as under-replicated.

**Tests.** `FailingDisk.EmptiedNodeIsUnreadyWhileItsGroupsHaveNoLeader` and `ResumedNodeIsUnreadyWhileItAwaitsASnapshot`.
