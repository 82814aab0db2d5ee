# `host remove` accepted running members

**Found by** an independent test of the operator's tools.

**Symptom.** It removed the only host of a running cluster from `cluster.json`, and said that its directories could be deleted.

**Cause.** It asked only the remaining nodes, and passed if none answered.

**Fix.** Unless a remaining member reaches all shards, it asks the named nodes too. It calls the directories deletable only on the word of such a member.

**Cost.** Before `cluster init`, it contacts a mistyped host, as `init` does.

**Tests.** `test_only_host_of_a_running_cluster_is_not_removed`, `test_host_of_a_stopped_cluster_is_not_called_deletable`.
