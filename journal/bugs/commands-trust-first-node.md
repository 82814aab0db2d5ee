# Commands trusted a fenced node

**Found by** an independent test of the operator's tools.

**Symptom.** A fenced node booted again. Every command then failed, and `status` called the healthy nodes unreachable and advised emptying their data directories.

**Cause.** Commands took the first node that regarded itself as a member. So does one that is fenced, removed or cut off.

**Fix.** `/v1/node` states what a node reaches, and whom it knows to be fenced or removed. If the first member lacks a shard, the command asks the
others and takes the one that reaches the most. `status` never advises a step that drops data, and warns if the node that answered reaches no majority.

A monitor's token may not read `/v1/node`, so `cluster status` refused it. The choice now falls back on each node's status.

**Cost.** While the first member lacks a shard, a node that hangs delays each command by 3 s.

**Tests.** `test_fenced_node_that_boots_again_captures_no_command`, `test_status_accepts_a_monitor_token`.
