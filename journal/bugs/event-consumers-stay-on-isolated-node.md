# Consumers of the event stream stayed on a node that was cut off

**Found by** two independent tests, of the clients and of the operator's tools.

**Symptom.** `events --follow` and the example ledger got nothing for as long as their node had no peers, while the others acknowledged launches.

**Cause.** A page skips the shards that its node does not reach, and succeeded even if that was all of them. The command-line tool changes nodes after an error,
and a gateway disconnects an operator who awaits an answer; neither happened.

**Fix.** A node that reaches no shard asks all of them, and fails with `UNAVAILABLE` if none answers.

**Test.** `OperatorTest.IsolatedNodeReturnsNoEmptyPageOfEvents`.
