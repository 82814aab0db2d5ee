# Review of changed tests and checks

**Problem.** Several tests and checks were changed after they failed. Such a change can hide a bug, so a
reviewer who wrote none of them compared each with its predecessor. The review read code and history and
ran nothing.

| change | commit | verdict |
|---|---|---|
| A `STALE` update counts as answered | 670ff3a | Weaker, justified |
| A later `StopWarp` does not date a landing | 02596db | Equally strict |
| Look-ups beyond 4.6e15 m are skipped | ac81843 | Weaker: the guarantee was narrowed |
| Client-stamped writes skip the lead limit | d3a20aa | Weaker, reverted in 28daea2 |
| The lead limit is compared with the stamp | 17a959a | Correct rule, new tolerance of over 2 s |
| Cut views between landings have no required members | 2d76955 | Weaker than the guarantee; replaced, see the second review |
| Log fuzzer | da2a70a | Records: sound replacement. Header: weaker |
| Token fuzzer | da2a70a | Stricter |
| Slow-disk threshold | fcc5fe5 | Sound; no predecessor to compare |
| Clients know spare nodes' addresses | fcc5fe5 | Weaker; since restored |
| The simulator never loses or removes node 1 | a38b08c | Weaker; since restored |

## Benchmark

`STALE` is a refusal by a rule, like `PARADOX`, so an infinite wait was the wrong measure. It still
appears in `refusals`, does not count as throughput, and needs a witness in the checker.

**No longer caught:** a high share of `STALE` replies. They have a finite `update_ack` and end a write
gap, and no verdict bounds their share, so read `refusals` beside both figures. With `--no-check`, a false
`STALE` passes too. Write gaps from before and after this commit are not comparable: any improvement
across it may come from the metric alone.

## Checker

**Landing barrier.** A clock request is now ignored if it was decided at a universe time after the
landing's. It cannot have caused that landing. The request that started the warp always meets the new
condition, so no true violation is lost. The change has no unit test. An older gap remains: the barrier is
the warp's request, whereas the guarantee names the warp's end.

**Distance limit.** `to_fixed_point` clamps each component at 2^62 mm, or 4.61e15 m. The check and the
guarantee were lowered from 9e15 m to match, and the server was not changed. The checker's comment blames
64 bits, which would reach 9.2e15 m. **No longer caught:** a wrong position, body or status between those
distances. Accepted, because writes and views are limited to 1e15 m.

**Lead limit.** The exemption of client-stamped writes was unnecessary and is gone. Comparing the stamp
matches the server's rule. **No longer caught:** an excess below 2 s plus the request's latency, the
allowed drift and all injected clock steps. The simulator's short limits are 0 to 5 s, so it detects only
large errors. `tests/cluster/vessel_test.cc` tests a limit of 0, with a server-stamped write.

**Cut views.** The false alarm was real: a vessel may enter up to 1 s after the cut distance grows past
it. But the exemption has no time bound. **No longer caught:** any vessel but the focus and its target
missing from a cut view between landings, however near and for however long. The size check counts
eligible vessels, not shown ones, so it does not help. Landings, uncut views, extra members and outdated
versions are checked as before. `tests/unit/view/full_scan_test.cc` enforces the 1 s bound on cut views,
but not on a whole cluster. An equally strict check would require every vessel within the smallest cut
distance of the lag interval. The second review replaced it.

## Fuzzers

**Log.** The old assertion was false, because libFuzzer can construct a valid checksum. The new one
encodes each decoded record again, so it still catches a skipped checksum, and it adds `end_offset`.
**No longer caught:** a damaged header that is accepted with another salt, and a checksum that omits the
same bytes in the encoder and the decoder. `LogFormatTest.EveryBitFlipBeforeTheLastRecordIsDetected`
covers both for single bits.

**Token.** The old assertion used a key that had signed nothing, so it could not detect a truncated
signature or altered claims being accepted under the real key. The new one does. **No longer caught:**
acceptance under another key, which `Token.OldAndNewKeysOverlap` covers.

## Cluster operations

Both tests were corrected before their first commit, so only their present form could be reviewed.

**`LeadershipDoesNotReturnToSlowDisk`** sets `slow_disk_timeout` to 100 ms. The simulated slow disk takes
10 to 250 ms, which is below the default of 1 s, so the setting is what makes it a fault. The assertion is
strict: no leadership in 30 samples, 1 s apart. **Not caught:** a wrong default.

**`GrowsFromOneNode`** gave clients the addresses of two spare nodes in advance, and the simulator kept
node 1, because clients learned addresses only at login. Connected clients are now told of changes, and
both workarounds are gone.

## Second review

Another reviewer, who had written neither the server nor any of these changes, read the rest, and replaced
those that were weaker than the guarantees need.

| change | commit | verdict |
|---|---|---|
| A ceiling may shorten a follower's warp | 414a125 | Correct rule, too broad; **replaced** |
| Cleanup may delete a vessel between two pages | 1393678 | Sound |
| A consecutive chat message consumes no join | 6b8af86 | Weaker; **replaced** |
| A retry takes the earliest time of its attempts; a warp starts where it was decided | 6b8af86 | Sound |
| A retry after `request_retention_ms` is a second request | f3c0631 | Sound |
| The scan budget was halved, which the commit message omits | f3c0631 | Weaker; **replaced** |
| A thrusting vessel has no known position between landings | d31da5c | Weaker; **replaced** |
| Unknown relaunches, an escaped focus, the frame with `disconnect` | d31da5c | Sound |
| Detail may expire between two pages, in the checker and the restore check | 2961c4a | Sound |
| The descriptor exhaustion test is skipped under UBSan | 2086cff | Accepted |
| The SDK test waits for the stamp before `GetVessel` | 28daea2 | Allowed by the guarantees |
| A `STALE` update counts as answered | 670ff3a | Accepted |

**Ceilings.** Any ceiling that had ever been requested excused a follower: a deleted one, one beyond the
end of the target's warp, and, for a request of unknown outcome, one in any subspace. Now it must be the
follower's subspace, not certainly replaced, and not beyond the target. Only an unknown request that names
a time still matches any subspace.

**Deletion between pages.** The exemption needs a removal that was not refused and is at or before the
floor, and a listing that never reached its last page. A truncated listing of any other vessel still fails,
on its last acknowledged write and on the vessel count.

**Rejoins.** A join at the reader's current position left an unused start sequence for ever, which excused
one later replay of the channel: duplicates. Starts now expire with the first message after the frame that
answers the last join.

**Retries.** The earliest time differs from the first only if a player's time decreased, which is checked
by itself. The `once` guarantee ends with the retention, and a unit test holds both sides of that boundary.

**Thrust.** The exemption skipped the whole view of every thrusting focus. The position now has an error
bound instead: the most that 5 s of that thrust can move the vessel.

**Expiry between pages.** The substitute must be a returned version that bounds everything up to the
dropped one, and is tried only at a page boundary. Three unit tests cover both sides.

**UBSan.** Its vptr check opens a pipe, so it cannot run without descriptors. The release build runs the
unchanged assertions. **Not caught:** a memory error on that one path.

**`GetVessel`.** A look-up is answered at the reader's time, and no-future forbids showing a later stamp.
Equal clocks do not mean that two players are told equal times at one instant, and no guarantee orders a
look-up after another player's acknowledgement. So the old test asserted more than is promised. What is
promised stays checked: the reply states its time, that time is not before any that the reader had been
told, and the reply reflects every acknowledged write up to it. The test waits for the stamp, not for the
result, so it asserts exactly that. A landing has the same property.

**`STALE`.** It is a refusal by a rule, its wait is still measured, and the checker requires a witness. A
`steady` run at scale 0.02 had 2 among 86,580 updates, too few to move a p99.9.

**Cut views.** The first review proposed the smallest stated cut distance of the lag interval. That trusts
the server's figure, and cannot tell growth by a removal from growth by motion. The checker now computes a
lower bound on the true cut distance over the last second from its own positions, and requires every
vessel that stayed within 99% of it. The allowed lag had also been 6 s of universe time, not 1 s: 1.5 s
times `max_view_warp_rate`, at any rate.

### Changes made during the work on speed

| change | commit | verdict |
|---|---|---|
| The meter spaces coalesced updates within the two stamps around them | 4aaae71 | Sound: none can be older than the previous version |
| The meter does not time skipped updates past `exact_retention_ms` | e27f58c | Sound; a retained keyframe that replay skips there is no longer timed |
| A replication round may send four batches, not two | c796d68 | A looser cost bound that follows a new design; the bound on syncs is tighter |
| A feed cover may have one more node on four machines | 5c09f16 | A looser cost bound that follows a new placement; no guarantee depends on it |
| `force_reconnection()` waits for `idle_reconnection_delay` | | Sound: the delay is a new option, and a new test bounds a client with a request to 5 ms |
| `cut_link_permanently` polls for readiness from 1 s to 2 s | | Weaker: it no longer showed that readiness lasts until 2 s. Since restored |
| Simulated payloads mostly have 100 bytes, of which one differs | see [../measurements/write-path.md](../measurements/write-path.md) | Requested in the review of payload patches, so that faults meet them. No check changed. |
| The test of definition entropy is deleted | 4d13b37 | It went with the optimization that it tested |

## A landing just before a launch

`test_view_tracking_and_definitions` failed under load: a player focused on a ship whose launch had been
acknowledged to another, and the landing lacked it. In all 5 failures of 63 attempts, the landing's time
was 1 to 7 ms before the launch's stamp, because a player's time is the log time of their own shard.
We first made the test wait for the viewer's time and narrowed the guarantee. The review refused that: a
landing now waits until the viewer's shard has reached the time of its barrier. The test has no wait, and
asserts that the landing itself holds the ship.

Also reviewed: the meter times a replay during a warp by the viewer's stated time (109513a). That is sound,
because the subspace that it used before is the one after the warp.

## A DNS name for simulated clients

Two seeds paused a client while every node that it knew was removed. No protocol can help such a client,
and the manual tells deployments to use a DNS name, so the test asked for the impossible. In seeds with
membership changes, each client now has that name: half of them beside the nodes' addresses as before, and
half alone. It resolves to a random node that has not been shut down for good, healthy or not. The
timeouts are unchanged.

The name could hide a cluster that does not tell its clients of new nodes. So every client must now also
hold exactly the current list of nodes after healing. Before, a wrong list failed only if it stranded a client.

`cut_link_permanently` requires readiness at 2 s again.

## Third review

Each verdict is by someone who did not write the change.

| change | commit | verdict |
|---|---|---|
| Simulated clients have a DNS name | 14d64d7 | Accepted. The check of address lists is stricter. The simulator no longer catches a client that stores advertised addresses but never dials them; `GrowsFromOneNode` and `OperatorLeavesAnIsolatedNode` do. |
| `cut_link_permanently` checks readiness at 2 s | 14d64d7 | The original check is restored. |
| A faulty client accepts `UNAVAILABLE` before its `Welcome` | 495ed2c | Accepted. It applies only to the two kinds with a valid login. A healthy node that refused operators would fail the operator's liveness check. |
| The meter does not time skipped updates past `exact_retention_ms` | e27f58c | Sound. It tests the age of the delivered version, and every skipped one is older, so cleanup was allowed to drop it. Delivered versions are still timed. |
| The test of definition entropy is deleted | 4d13b37 | Sound. The deleted test covered the server's compressor, not the bots' workload. |
| The request timeout is tested on a node that keeps some shards | d15f8ab | Equally strict: the same bounds on an unanswered write. |
| `skip_paradox_check` quotes a line that has moved | 0146c33 | The same planted bug. |
| Simulated payloads keep their size and change in a few bytes | 43709f9 | Stricter. The review found that the old ones hardly reached payload patches. |
| A steady burn may take 18 bytes per version, not 17; two history tests follow the new segments | | A looser cost bound and changed set-up. No guarantee depends on them. |
| The history model and the shard's tests read a removal from the store | 6278ef8 | Stricter: the whole version is compared, and a real node must answer `PARADOX`. |
| The wall clock test runs nodes with the system allocator | 6278ef8 | Accepted. It no longer covers jemalloc's own use of the clock. |
| The tube test uses the filters' new interface | 4007f62 | Equally strict. |
| A bot logs out only after its login has landed | 82fa4ed | Sound. That login's wait is now measured, instead of counted as unanswered. |

## Two false alarms, and two new checks

- **Restore.** A removal was waiting in its shard when the backup was taken. The original cluster refused it
  after a timeout; the restored one applied it, and cleanup deleted the vessel. The check now accepts a vessel
  without versions if a `Remove` of it was undecided during the backup. **No longer caught:** the loss of
  exactly such a vessel.
- **Clocks.** A paused client had not yet read the reply to its warp when its login ended, its clock stopped,
  and a second client was told the resulting, slightly earlier subspace. A subspace below a grant that is
  still unread is now accepted, as it always was once the grant had been read.
  `CheckerTest.LoginStatesNoSubspaceBeyondAnUnreadGrant` holds both sides.

A reviewer who wrote neither change accepted both. The same review accepted the 250 ms for which readiness
outlasts a leadership transfer: it extends the 2 s after a cut link only if a leader changes at that moment.

The checker now also reports an update that is accepted on a replaced connection, and a direct or group
message that reaches a player who never was a member.

## A crash that outlived the healing

A crash is set to occur after some number of disk operations. A gateway-only node writes only when the
topology changes, so one crashed long after all faults had ended, 200 ms before a readiness check. Pending
crashes are now cancelled 2 s after the healing, when the workload stops. No check or limit has changed.
The review accepted it: liveness is required only once all faults have ended, and a pending crash is one.

## Flooded links, and an optional metric

`flood_links` floods from every node instead of one, with the same sizes and checks, so that a relay's queue
overflows too. A second reading found it only harsher. `subspace_heap_owner_bytes` now needs `MALLOC_CONF=prof:true`, and the test of documented
metrics requires it there.

## Carriers, frames and datagrams

The checker follows the wider rules of [../decisions/third-vessels-and-frames.md](../decisions/third-vessels-and-frames.md).

- **Stricter.** It checks the range of a trade from a port, which it skipped. It reports a vessel that is listed under
  a wrong body, and requires escaped and docked ones under the right one. At a boundary it requires the other body's vessels.
- **Newly accepted.** A trade's `PARADOX` may name a host to which one of its vessels may have been docked; the witness
  is checked as before. A view may show a vessel of another body if the converted distance, less an error
  of at most the view's radius, is in range.
- The simulator has one more fault, for datagrams, and one more site. The test of the 15 MiB limit on an operator's reply
  reached it through an export, which is now paged; the test that replaces it exports more than that. No other reply
  comes near the frame limit, so that check is gone.

Three planted bugs, one for each rule, fail 2, 29 and 8 of 80 seeds: no range check from a port, a visitor under
every body, and no boundary tube for a child body. A second reading accepted these changes.

After that reading, one seed raised a false alarm: cleanup had dropped the dock, so the checker did not know the host that a
true `PARADOX` named. Such a version now counts as unknown, as it does in the view checks.
A second reading accepted that too. A version lacks its attributes only after cleanup, and the named vessel must still have a
write with the stated stamp. The rule is slightly wider than necessary: it also covers a dropped dock whose request names the host.

## Replays of updates that share a stamp

`replay` missed its limit after healed partitions and after a restart of all nodes. Its maximum was 278 ms after
most returns, which is one update interval plus the usual wait. We first took that for a 250 ms timer. A trace showed
viewers passing 20 to 170 updates with one stamp: a disconnected client's stamps stand still, and its pilot keeps
writing. The server sends the last of them, on time. The benchmark assumed that skipped updates were evenly spaced
since the previous version, and so recorded waits that began before their stamp.

An update now carries its writer's count of repeated stamps, and `replay` leaves out a version whose successor has
the same stamp, since no time selects it. Those versions are not counted as prompt either. All other skipped
updates, live deliveries and corrections count as before. The send time lost 6 bits, which adds up to 64 µs to a wait.

A review by someone who did not write it accepted the change. If the first skipped update repeats the stamp of the
previously delivered one, one more version is left out than should be. A further reading agreed. It noted that the
count includes refused updates, which can hide as many skipped versions between the same two deliveries, and that a count which
wraps errs toward longer waits. The delivered version is always timed.

## A host that escapes after one millisecond

In seed 85434 the checker missed a docked visitor in a listing of the Earth. The listing was right. Its time was exactly the
stamp of a version that put the host around the Moon, but beyond the sphere of influence, and an escape takes effect 1 ms after the stamp.
The checker had located the host only at the two ends of the request, where it was at the Earth. It now also locates it at each stamp between
them, and as before requires a visitor whose body is the same at all of these times.

A second reading accepted it: a visitor whose body differs within the request was already exempt.

## Resets in the datagram fuzzer

The fuzzer predates the reset packet, and expected frames to be delivered after one. It now ends a script when the connection
closes, and checks that no other packet closes it. It also predates the refusal of datagrams while the stream is stalled, and
now requires exactly that refusal. These changes have had no second reading.

## Log records of 4 KiB

Records grew from 512 bytes to 4 KiB, so `WriteAheadLogTest` and `GroupWithoutAQuorumRetainsNoLogSegments` multiply their segment sizes
by eight, which keeps the records per segment. Their limits are unchanged. Two tests of the simulated disk expect the new outcome, a scrambled block.
The topology's power loss test covers 13 disk operations instead of 8, because two files are written. These changes have had no second reading.

## Fourth review

It covers the changes since a7f2478 to the checker, the simulator, the models, the fuzzers and the fault tests, and is by someone who wrote none of those in the table.

| change | verdict |
|---|---|
| Ceilings apply to syncs; ownerless lead limits, detaches and operators' stamps are checked | Stricter. |
| The lead limit is skipped if the owner had not logged in, or an operator may have advanced them | Weaker, and justified: the rule now reads the owner's clock, which the record then does not bound. One `AdvanceIdleAccounts` exempts every owner for the rest of a run. |
| A host's event may free the port of a detached visitor | Sound. It needs a `Detach` that was not refused, and becomes mandatory once that is acknowledged. |
| An operator's removal explains a vessel that does not read back | **Weaker; replaced.** With an unknown outcome its stamp counted as 0, which excused the loss of the whole vessel. Every known version must now precede the cleanup floor. |
| Power loss scrambles written blocks; faults for CPU and for power during writes; more request kinds; an event consumer | Stricter. More kinds make each older one rarer per seed. |
| Log tests use 4 KiB blocks, and segments eight times as large | Equally strict: a segment holds as many records. Bit flips skip the header's padding, which holds nothing. |
| The topology test cuts power after up to 12 operations, not 7 | Stricter. |
| A retry past the retention expects `OUTCOME_UNKNOWN`, not `INVALID_STAMP` | Stricter: the old answer broke `once`. |
| `NO_FOCUS` no longer waits for a withheld trade | Equally strict. The old test fixed a mechanism; the new one requires an empty view within 850 ms, and no half of the trade. |
| The test of `ProximityTable` is deleted | It went with its class. `relevancy_test.cc` tests the successor. |
| The TLS fuzzer accepts a failure after 200 records | Weaker than necessary: it counts all records, and the new limit only empty ones. **Not caught:** a wrong failure that late in a script. Delivered data is still compared. |
| The two-vessel model has a query step; a model of `Detach` | Stricter. Each has variants that must fail. |
| Seeds have an object store and its faults, changing peer addresses, and smaller log, cache and feed budgets | Stricter. No earlier check or timeout changed. |
| The simulator and the backup test share one backup driver | Equally strict: it has the simulator's timeouts. The unit test now retries an unavailable block. |
| The simulator's operator changes settings | **Weaker workload; replaced.** A payload limit of 4 bytes lasted until the next change, and in one seed refused every update. It now lasts a second. |
| A dead idle stream closes within 700 ms, not 450 | A looser bound that follows a new requirement: the stream must survive two retransmissions, which another test asserts. |
| The datagram fuzzer lets one packet deliver several frames | Sound: each must have been offered under its number. One assertion still took the last of them for the packet's own; it now takes the first. |
| The history tests write one more checkpoint before they require empty tables, and `PastIndex` tests call `save()` | Sound. The same tables must be empty, and corrupt index files are a new fault. |
| `writes` sets `buffer_memory_mib` to 2,560 | No check changes, but its CPU figure is not that of the default configuration. |
| Planted bugs quote the new view code | `freeze_cut_view`, `delay_near_updates`, `release_version_early` and `skip_landing_barrier` were applied, and each was caught within 10 seeds. The first two have been requoted since. |

The reviewer made these changes. A second reading of the faulty client, the fuzzer and the size limits found that a failed
reset of the limits was not retried; it now is. The others have had none.

- A faulty client accepts the disconnect of a node that stops cleanly. Two seeds had failed on it. A closed socket, which a stop used to cause, was always accepted.
- The replacements and the correction that the table names.
- A scan measures one version per vessel first ([../decisions/checker.md](../decisions/checker.md#crowds)), and the benchmark counts more waits ([../measurements/hidden-waits.md](../measurements/hidden-waits.md)).

## The tube journal

`ModelTest` and `TieredHistoryTest` write one more checkpoint, after the orbit index has been saved, before they require empty tables; the journal is
trimmed only then. `ModelTest` also corrupts index files now. The tests of `PastIndex` call `save()`, since files are no longer written by size, and
expect the manifest. The fourth review accepted these changes.

## With shared tables

A second reading found the first and the third weaker, but justified.

- `TestPlayer` empties its view when it is suspended, as the protocol says. The server no longer lists the departures.
- `NoFocusWaitsForWithheldDepartures` required a view to keep its vessels while a tracked trade was withheld. Departures
  no longer wait for that. Its replacement requires `NO_FOCUS` to come with all of them, and the trade to stay withheld.
- The full scan timed a misplaced vessel from the first sample that found it wrong. A vessel at 2 km/s, which the cut distance
  follows, is right only at each tick's own time, which no sample saw; seed 3 failed on that. It is now timed from the last
  moment, within 100 ms, for which the view is right. The limit stays 1 s. **Not caught:** membership that is always at most 100 ms stale.
- `ProximityTableTest` went with its class. `RelevancyTest` makes the same comparison with a full sort, and covers the near set.

## Round rate in the simulator

With half rate off by default, 6,000 seeds never reached it. Since commit aeb2212, each seed draws `update_commit_target` from 0, 16
and 23 ms. The extra draw changes every seed's run, so earlier failures reproduce only at earlier commits; it fixes none of them.
No check or limit changed. This change has had no second reading.

## Fifth review

It covers the changes that earlier reviews found weaker, and is by someone who wrote none of them.

| change | verdict |
|---|---|
| A dead idle stream closes within 700 ms, not 450 | **Weaker; replaced.** It hid the cause of seven failed seeds. The client must now learn of the stall within 300 ms, and `StalledStreamTest` requires the *answer* within 450 ms, where the old test required only the close. The old stream may stay open beside its replacement for 700 ms. |
| The TLS fuzzer accepts a failure after 200 records | **Weaker; restored.** It accepts only `kResourceExhausted`, and only after 200 records without data, where 256 short records count as one. |
| An operator's advance exempts an owner from the lead limit | **Weaker than necessary; replaced.** The advance's target now bounds the owner's subspace, to within the run's cluster time. `WriterIsWithinLeadLimit` covers it. |
| So does an owner who had not logged in, or was erased | Necessary. Without an account the limit counts from the reference time, which no client observes. |
| `TestPlayer` empties a suspended view | Not looser than the protocol, which said so at a7f2478. Both released SDKs do the same. |
| The full scan times a misplaced vessel from the last moment at which it was right | Not looser than the guarantee, which lets membership lag by 1 s. For a vessel that stays misplaced it is stricter, by up to one 50 ms sample. |

## Slow client streams, and accounts near the floor

Once clients replaced stalled streams, seeds no longer reached the reset, and they did not reach `PARTLY_APPLIED`. A new fault delays
one client machine's streams by 0.2 to 1 s, and 15% of the seeds create accounts just above the cleanup floor. Of seeds 1 to 200, 7 now reach
the first and 9 the second. No check or limit changed; every seed's run did. The sixth review accepted these additions.

## With crowd isolation

No fault test's limit changed. The sixth review has the verdicts.

| test | change |
|---|---|
| `ExpensiveViewsDegradeInStepsAndSaySo` | A degraded view states a far lag of 4 s, not 3, and the checker's bound follows the stated lag. Its ticks are as frequent as before; the second is for the skew of log times. |
| `DegradedViewStillDeliversNearUpdatesAndEventsPromptly` | It waits until outputs are no longer spaced. The gateway delayed those frames before too, but the test's player ignored that delay. |
| `DividesTheLoopBySharesWhateverTheTaskDurations` | It expects the new shares. |
| `subspace-simulate --crowd` | It draws the size of a large scene and the cap on landings, which changes every such seed's run. |

## `restart_machine` stops a machine's nodes together

The benchmark stopped them one at a time, which took about 35 s per machine. The next restart then began before the previous machine was back,
and shards lost their quorum. A second reading found the test wrong, and the replacement as strict: the scenarios schedule one machine at a time, and a
real machine signals all its processes at once. The other machines now take all its leaderships and players together. No scenario, limit or seed changed.
`restart_all` still covers the loss of a quorum. The schedule does not wait for readiness, so a stop that outlasts the time to the next fault still overlaps it.

## Sixth review

It covers the tests, the checker and the scenarios from 9c73eb4 to d6bc531, and is independent of their authors. It read code and ran nothing.

| change | verdict |
|---|---|
| `DegradedViewStillDeliversNearUpdatesAndEventsPromptly` first waits 2.2 s without load | **Weaker.** Overload may shrink the near set, but should not delay it. Outputs are up to 800 ms apart at step 3, as `docs/views.md` says, and a new test requires only two in 2 s. **Not caught:** late near updates, events or tracked vessels while the overload lasts. |
| A degraded view states a far lag of 4 s | Looser, within the guarantee. The checker still reports a stated lag over 5 s, and allows tracked vessels 1 s. |
| The checker takes `PARTLY_APPLIED` as an unknown outcome | Sound: that reply was `OUTCOME_UNKNOWN` before, and for writes it counts as a refusal. **Not caught:** that code on a request, such as a read, that cannot have it. |
| The dead stream, the TLS fuzzer, the lead limit after an advance, the two-vessel model | Stricter. |
| The scheduler's shares; history tests count keys in `kQueues`; `accept_stamp_before_sync` | Equally strict: the same tolerance, totals and guarantee. |
| New draws: slow client streams, accounts near the floor, five gateways, large scenes, the cap on landings | Stricter, with no check or timeout changed. Small clusters without a gateway-only node fall from 50% to 40%. |
| `aged` sets `storage.memory_mib` to 16 | Accepted. Its memory ratio now omits the growth of the cache, and is not that of the default configuration. |
| `training` has eight nodes and two kills | Accepted. It only produces a compiler profile. |

## Paying with another player's cargo

See [the bug](public-station-can-be-emptied.md).

| change | why |
|---|---|
| The visitors of `PairWriteTest` and `LateRetryTest` list the actor in their trading grant. | They relied on the bug. No assertion changed. |
| The simulator chooses a trade's visitor first, and in 70% of the trades one of the player's own. | With any neighbour as the visitor, nearly all trades would now be refused. The other 30% test the refusal. |
| The checker requires the new right on a trade's visitor, and an offer to the actor no longer excuses that side. | Stricter. |

## The stamp of a detach

| change | why |
|---|---|
| The checker requires the host's version at the stamp of a detach, where it allowed any since the request was sent. | Stricter; see [the bug](detach-from-superseded-host-version.md). |
| The readings in `DetachWithoutAMatchingReadingHasNoEffect` carry their time. | A new field. No assertion changed. |

## Views under overload

| change | why |
|---|---|
| New: `NearUpdatesAndEventsLagAtMostASecondWhileTheOverloadLasts` | It covers the time that `DegradedViewStillDeliversNearUpdatesAndEventsPromptly` waits out. **Its bound is 1 s, not the original 200 ms,** which only a gateway that does not space outputs could meet. |
| The checker checks a stated motion at any distance. | Stricter. |
| New: `subspace-simulate --starve` | Without that option, no draw changes. |

We tried a gateway that does not space outputs, one run each, side by side on a busy 32-core machine. Near updates still missed the delivery
wait for lack of CPU, and bystanders paid for it, so the spacing stays.

| ms, with and without spacing | `update_delivery` p50 | bystanders' `update_ack` p99, overloaded | while the crowd calms |
|---|---|---|---|
| `crowd_overload` | 246, 279 | 160, 172 | 88, 125 |
| `crowd_one_subspace` | 213, 121 | 344, 336 | 52, 541 |

## Review of the changes since 303b1f4

A reader who wrote none of them compared the changes up to b094ef8 with their predecessors, and ran nothing. No assertion, bound or timeout was weakened, and the three
changes of the checker are stricter. It noted that the planted bug `ignore_lagging_feeds` removes three checks at once, that the expected failures are not strict, and that
`CorruptBlockOfSeveralShardsCostsAtMostOneExit` did not assert any damage, which it now does.

| change | why |
|---|---|
| `DataDirectoryTest` sets `sole_start_delay_s` to 0. | The option is new, and 0 is the former behavior. |
| `FormatTest` and `ShardLinkTest` use versions 3 and 4 for 2 and 3. | The current version rose. |
| `Cli.RecoverNeedsConfirmation` expects `status` to name the awaited node, and no longer to advise `recover`. | That advice was part of a bug. This change came after the review, and has had none. |

## Joining a cluster

| change | why |
|---|---|
| `NewNodeLearnsFromASeedAndJoinsOnceListed` expects exactly one link reset before the node is listed, and still none from the listing. | A first topology now ends the links whose hello had no cluster id. Real nodes already reset them when their services started. |
| `test_stale_cluster.py` no longer waits for the empty node to be in some cluster while only the leftover node runs. It starts the live nodes afterwards, and expects their cluster id. | The expected failure could never have passed: the right behavior is to join none until then. |

## Listings of the simulated object store

A listing omitted an object whose name equals the prefix, unlike S3. It now includes it, because nodes [look for an upload](live-bucket-copy-loses-data.md) that way. No fault changed.

## Checks that were made stricter again

| change | what it catches now | shown by |
|---|---|---|
| `STALE` opens or extends a write gap, and only an acknowledgement ends it. | Any run of refused updates. Unlike before 670ff3a, a bot's own pause of over 1 s after `STALE` does not count, and `update_ack` stays finite. | `WriteGapTrackerTest` |
| The end of a fast warp dates a landing also beside the reply to an earlier `SetFocus` or `Sync`, and after a further warp. | The plain case was already checked at the warp's end. Only a warp that a sync or an unseen clock replaced is still dated by requests. | `WarpEndDatesALandingDespiteAnEarlierFocusAndALaterWarp`, whose faulty record passed before |
| A vessel with an undecided `Remove` may be missing after a restore only if a second restore, without periodic checkpoints, lists its removal. | The loss of such a vessel. | A build that asked this for every such vessel: all 20 live ones were rejected. It has no permanent test. |
| The read-back downloads definitions. | A lost, corrupt or wrong definition, current or superseded. It misses one that lasted less than a login takes, and the loss of one that the gateway still caches. | `ReadBackTest`, `DefinitionResultTest` |
| New: `NearUpdatesAndEventsMissNoOutputWhileTheOverloadLasts` | The original 200 ms at steps 1 and 2 during the overload, and at step 3 any output that omits an older write. **Step 3 still has 1 s, not 200 ms,** for the reason under "Views under overload". | |

Two tests followed fixes: `ReleasedLoginEndsAfterTimeoutDespiteLeaderChange` now sends `previous_login_id`, with the same assertions, and nested JSON arrays expect status 400 instead of 413.

## Second readings

Each was read by somebody who did not write the change.

| change | verdict |
|---|---|
| `Cli.RecoverNeedsConfirmation` no longer expects the advice to recover. | As strict. It also forbids advice that loses data. |
| The dashboard's test expects a refusal before the cleanup floor. | As strict. |
| The two tests under "Joining a cluster" | As strict. |
| The write gap, the landing at a warp's end, and the restore check | Stricter. A write gap can now include up to 1 s of a bot's own pause after `STALE`. |

The planted bug `list_visitor_under_every_body` moved with the listing's filter, and has the same effect.

A reader who wrote none of the following compared them with their predecessors, up to 954e7fc, and ran nothing.

| change | verdict |
|---|---|
| `record_burn` computes each position for its stamp. Before, the focus could jump 6.4 km, which failed `ColdBurnReplaysWithoutAGap` for about one seed in 60. | As strict. |
| Three tests of logins send a `previous_login_id`, or expect a refusal without one. | As strict. The reversed expectation stays for rules version 2. |
| `listing_race_test`, `feed_cover_test`, `test_certificate_reload`; the simulated store's listing | As strict. |
| The checker's `stated_clock`, the read-back of definitions, and the restore test's mirror step | Stricter. |
| The moved planted bug | Equivalent. |

Another reader compared the changes from 954e7fc to d383b84.

| change | verdict |
|---|---|
| `LostQuorumTest` creates its accounts before the outage, because a first login now waits for all shards. | Weaker: it no longer shows a first login during the outage, which could start at a wrong time for good. |
| `TradesFromOneCarrierShareItsIntent` staggers its trades. | The same checks with harder timing; the case of two simultaneous trades is gone. |
| The test of a resumed node's metadata replica waits 1 s, instead of for an unready phase. | Slightly weaker than its first form. |
| `test_reconnection`, `bucket_test`, `stale_process_test` | As strict. |
| `outdated_settings_test`, `test_store_purges` | Stricter. |

Afterwards, `EachReplyStartsOneWaitingRead` got a large page for its reply, because a small one raises the limit. Nobody else has read that.

## From 3f07c25 to 2272e6f8

A reader who wrote none of it compared the checker, the simulator, the planted bugs, the models, the scenarios and the tests that lost lines with their
predecessors. Renamed identifiers, moved includes and calls that follow a changed interface make up most of those lines, and are not listed. The reader
did not run these tests or the planted bugs, and skimmed the test fixtures.

### Promises

| change | verdict |
|---|---|
| A position includes the flight plan. This is the only changed line of `docs/guarantees.md`. | Equal without legs. A client of an earlier release computes wrong positions for vessels with legs; the changelog says so. |
| A stamp may be older by the time that its upload waited for the node's memory. | **A wider limit:** up to `request_retention_ms` more. It is a pause that the gateway measured, so a stamp that was too old when sent is still refused, as is one in the future or before the last sync. The code extends it for an `Update` in the same frame too, while `docs/limits.md` names only launches and separations. The checker's limit counts from the send and is unchanged. |
| A cluster with one data node cannot grow. | A removed feature, with an upgrade step. In exchange, a disk from before a growth no longer serves alone. |
| The detection of forks is deleted. | **Weaker** for disks of 3f07c25; see below. |

### Checker

| change | verdict |
|---|---|
| Positions, ranges, detaches and the error bound follow legs. Plans must read back unaltered, and a plan update changes no other attribute. | Stricter. It uses its own propagator. |
| Between landings, a vessel's presence is unknown if one of its legs started within the lag. | New tolerance, for vessels with legs only. Landings have none. It excuses the vessel at any site, not only at those before and after the leg's start, so a late or wrong entry shows only once the lag has passed. |
| A plan update counts as an update. | Sound. Cleanup may drop it, so an old view can hold an earlier plan with the same positions. Nothing bounds how that plan differs. |
| A definition of a batch may belong to any version up to the player's time. | As strict about the future. **Weaker than the check of `GetDefinition`** about the past: a superseded definition passes, although the protocol promises that of the version in the view. The bots now use batches. `DefinitionTest` covers it. |
| A part of a partitioned run reads back only the vessels that it mentions. | A run in one part is unchanged. The joint check still compares the number of live vessels with the cluster's, so a vessel that no part knows fails it. |
| Sends are recorded early, and receipts late, by the clock's uncertainty. | Zero by default. In a partitioned run, orders within that margin are not checked. |
| The definitions are read back in parallel. | The same sample. |

### Simulator, planted bugs, models and scenarios

| change | verdict |
|---|---|
| `update_commit_target` is drawn from 0, 8, 8 and 15 ms instead of 0, 16, 16 and 23. | Equivalent. It follows the round from 8 to 4 ms; in rounds, the largest value rose from 2.9 to 3.75. No seed runs the former defaults, which the changelog offers. |
| Seeds vary the number of loops. A throttled CPU affects one loop in half of the cases. | Wider, but only 1 small cluster in 16 has the single loop that every configuration with `loop_cpu_index` keeps. |
| Slow machines, flight plans, batches of definitions and overflowing scene queues | Heavier. All seeds now mean other runs, so a seed that failed earlier and passes now shows nothing. Seed 52 failed at a2f6171, with a replica of group 0 that did not catch up behind one cut link. The journal has no diagnosis of it. |
| The planted bugs follow moved files. Three are new. | Equivalent; none is removed. |
| `two_vessel_write.pml` has lock modes, and a decision passes an ordering lock. | The same assertions and planted bugs, over more interleavings. |
| `combined` kills a machine instead of a node. | Heavier. Its figures are not comparable with earlier ones. |
| The wait for definitions has a limit of 2 s. | Stricter; it had none. No other limit changed. |

### Tests

| change | verdict |
|---|---|
| `byte_budget_test`, `read_reservation_test`, `background_thread_test`, `DefinitionCacheTest` | Each case has a successor in `buffer_admission_test`, `thread_pool_test` or `definition_test`. |
| `LeaderSendsBeforeItsOwnWriteButCommitsAfterIt` became three tests. | The expectation changed with the design: two followers of three commit. That is still a majority on disk, and the leader still counts itself only after its write. |
| An empty node joins the cluster of its name, instead of neither of two. | Stricter in its result. The sweep of 46 pauses and partitions went with the timer that it tested. |
| Expected failures in `test_slow_uploads`, `test_stale_cluster`, `bucket_test` and `stale_process_test` must now pass. | Stricter. |
| A node whose log blocks must serve, and exit with 0. | Stricter. |
| Two tests grow a cluster from two nodes instead of one. | Lighter, because growth from one is refused. |
| `wait_for_udp` makes 200 attempts instead of 1,000. | Not looser: its pauses add up to 100 s instead of 500. |
| `test_orbit` moved its cases to a module. | The same tolerances. |
| The tests of forks in `sole_data_node_test`, `stale_process_test` and `test_old_disk` are removed. | **Weaker.** The successors show that no new fork can begin. None covers one that has begun. |

**A fork that spans the upgrade merges silently.** On real processes, 3f07c25 grew a cluster from one node to three. Node 1 then served alone from its earlier disk, and
acknowledged three launches. All nodes were upgraded and started. In two runs of two, all three became ready at 2272e6f8. Node 1 listed the fork's vessels, and nodes 2 and 3
the true ones, in views marked complete. `OldDiskThatHasServedAloneStopsWhenItMeetsItsPeers` had covered the meeting. An unconfirmed node adopts the later topology and keeps its log, whose
terms match. It should instead write the file `forked` and exit, before it stores that topology. An old disk that has not served alone waited for its peers and
caught up. With a wrong `is_sole_data_node`, the node exited when it met them.

At 79de9828 the forked node exits at each start and rejoins empty, after which all nodes agree (one run, and one with a wrong `is_sole_data_node`). **The case of
`ForkWithAHigherTopologyVersionIsDetected` fails there.** After 12 changes of settings in the fork, the two peers adopted its topology, which does not list them, and no node
was ready 20 s later, in two runs of two. Whether the peers erase their replicas was not checked.

Since 939bbd0a the peers refuse that topology, and their logs name the remedy. In one run of the same case no node was ready after 20 s either; the peers presumably
await the forked node under the restart rule. Their recovery after its directory is moved aside was not run. `OldSoleDiskTest` covers both refusals, and has had no second reader.

## Orchestrators, shard outages and the log spill

A reader who wrote none of them compared the tests and the checker of these features at 774caee3 with 975f0534.

| change | verdict |
|---|---|
| A repeated `init` must succeed, in `cluster_commands_test` and `test_disk_faults`. | The behaviour changed, with an upgrade step. Both still require the refusal for another setting, and the second an unchanged cluster id. `test_init_does_not_hide_lost_disks` is unchanged. |
| The token fuzzer parses unsigned headers, and `provider_keys_test` follows a new type. | Stricter, and equal. |
| The checker tests the freshness of incomplete landings. | Stricter. It still cannot tell which vessels such a landing should have. |
| The simulator's fault `stop_shard`. | Heavier with more than three data nodes. With fewer, it does nothing, so 3 draws of 71 inject no fault. |
| `make_small_options` and two cases of `failing_disk_test` turn the spill off, as half of the simulator's seeds do by a zero age. | Equal: they still reach the snapshots that they test. `RandomFaultTest` keeps its 8 seeds, and has 8 more with the spill. No test failed a spill's write or read; `test_log_spill.py` now does the first. |
| `memory_budget_test` counts evictions instead of drops. | Equal: a renamed counter, under the same bound. |
| The new `UnreachableVesselIsNotReportedAsAbsent` accepted a tracked vessel that was absent during the outage. | **Too lax** for its name. It now waits for the version before the outage, and requires it to stay. Nobody else has read that. |

## Stations, authority and searches

A reviewer who wrote none of them read the changes that b3bc7d2d, 4a4e8600 and their follow-ups made to existing tests and checks. No test was removed, and no check accepts
a history of the earlier request kinds that it refused before, except where the rule itself changed. The planted bugs were read, and not run.

| change | verdict |
|---|---|
| The visitor of an operator's undock may have a flight plan. | A new rule. `check_inherited_legs` demands exactly the host's later legs. |
| The `merging` grant allows `ChangeDefinition`, and a stranger's version lacks a hidden cargo. | New rules, and as strict without the new fields. |
| A removal may follow a docked version, and `check_cargo` skips a merge. | Equally strict: the host must be the partner, and `check_partner` adds up both cargoes. |
| A view is judged while a leg starts. | Stricter. |
| `DOCKED` for a `Remove` is accepted if the vessel has any module. | Looser than the rule, which needs another player's module. Vessels without modules are judged as before. |
| A purchase's range has a tolerance for each host, and a listing with bounds skips thinned vessels. | New requests only. The second is documented. |
| A player who ever was a service is exempt from authority for the whole run. | A gap: an exemption that outlived the role would pass. Real nodes end it. |
| A split needed only the piloting right. | It repeated [the server's defect](split-bypasses-cargo-rules.md), and is now stricter. |
| `trade_without_payment` and `dock_at_occupied_port` have new replacements. | The same defects in the new code. |
| A quarter of the simulator's seeds turn authority on, and new requests join the mix. | Those seeds accept fewer updates, and the earlier requests get a smaller share. No limit changed. |
| `vessel_reads_test`, `held_version_test` and the checker's fixture | New parameters; the same assertions. |

The tightened `UnreachableVesselIsNotReportedAsAbsent` has had a second reader: it first waits for the vessel, and then requires what it had only allowed.

## Definition batches, the bots and the sampler

A reader who wrote none of them compared 724766dd with 975f0534. No check accepts a wrong answer that it refused before.

| change | verdict |
|---|---|
| `DefinitionBatchCheck` replaces `check_definition_batch`. | Stricter. It keeps the checks of the hash, the order and the future, and also requires that the view held the version. |
| Two tests of batches moved, and now begin with a landing. | Equal, with three new cases. The future definition is now a later change instead of a later launch. |
| A bot repeats a failed update after 250 ms. | More load during an outage. `write_gap_ms` no longer includes that bot's idle time, so it is **not comparable** with figures from earlier bots. |
| A bot flies on after an incomplete landing. | More load. The landing's meter is not involved. |
| The sampler reads the peer traffic every 10 s and at the bounds of segments. | Equal without faults. A link that closes loses up to 10 s of its traffic instead of 1 s, so runs with faults **understate** it more. |
| Bots share UDP sockets. | The same requests, but [cheaper for the gateways](../decisions/bot-sockets.md). Compare servers only at equal `--bots-per-udp-socket`. |
| `make_small_options` and two cases of `failing_disk_test` turn the spill off. | Equal, as the earlier reader found: no assertion changed, and the 8 earlier seeds remain. A node that resumes from a spill is not covered by those two cases of readiness. |

## Python on the core, shared decoding and samples

A reader who wrote none of them compared a9193786 with 3e65ad8c. For a whole run, no check accepts a wrong delivery that it refused before.

| change | verdict |
|---|---|
| `test_session.py`, `test_failover_policy.py` and `test_reconnection.py` are gone. | They drove a second implementation. By their names, each of the 31 cases has a counterpart in `tests/unit/client` or `test_binding.py`. Those missed [three regressions](python-on-the-core.md) of the public API. |
| `test_differences.py` lost two cases of the Python decoder. | `DifferenceTest` has the bases of a cut view and a malformed record. Only the bots' decoder is still tested with truncations. |
| An expected failure left `test_tracked_removal.py`. | It could not fail the suite. Nothing now shows that the released SDKs lack the look-up. |
| `test_recovery.py` expects `Track` before `JoinChannel`. | Equal. |
| The bots decode each version once per worker. | Equal but for collisions of 64-bit hashes; the record keeps 32 bits of a state anyway. The key covers the bytes, their kind, each field of the base and, where they are read, its attributes. Each bot keeps its own bases, so a difference without one is still an error. The benchmark **no longer runs the SDK's `DifferenceDecoder`**; the simulator, a unit test and a fuzzer do, and the last two compare both decoders. |
| Record format 4 refers to an earlier copy of a version. | Equal. Each delivery keeps its entry, a reused `DecodedVersion` gets a new digest without a copy number, and a reference beyond the window is malformed. |
| A part checks its own record, and `subspace-check --sample` does the same. | Stricter than no check, and **weaker than a check of all parts**: an event of an unrecorded player needs no request, and the universe may count more vessels than read back. `merge` takes this mode without an option if it gets fewer records than parts. |
| The meter skips a vessel whose stamp or sequence shows that no update is due. | Equal. |
| A bot also repeats an update after `INVALID_STAMP` and in a warp. | More load. Write gaps of long outages are **not comparable** with those of earlier bots. |
| `SlowReplicasNeverLeaveAllFeedsToOneNode` became a test of shed levels. | The rule is gone. Two slow replicas are now bounded by the third's load, which that test does not cover. |
| `load_planner_test` stays at 48 nodes, and `feed_cover_test` samples the counts above 48. | Equal up to the former limit. The planner is untested from 49 to 192 nodes. |
| The filters of the orbit index, the log's spare files, `stop_shard` and coasting updates | Stricter. |
| `WaitsAtAStartingNodeThatRefusesNewLogins` has peers that load, instead of peers that are down. | The same assertions and durations. The earlier setup required [a defect](partitioned-node-holds-reconnections.md). This change and the next are the reader's own. |
| The last step of `test_failed_download_of_definitions_raises` gets a definition. | Stricter. It had accepted a `fetch_missing()` that downloaded nothing. |

The simulator reached `chat_backlog_shared` in 1 of 300 seeds, because a shared load needs eight readers on one loop. That path rests on two cluster tests.

The same reader also read these later changes. The checker's new rules for suspensions and authority have had no second reading.

| change | verdict |
|---|---|
| The finder in `test_flight_plans.py` starts beside the probe's owner. | Equal. It fixes the finder's start, which the warps need, and no assertion changed. |
| `test_metrics_count_waits_and_refusals` waits for the refusal's counter. | Equal. The exact counts are still asserted, and a counter that never appears times out. |
| The read-back waits for an idle universe before its final status. | Looser only for a message that is delivered within 30 s. A stuck one is still reported. |

## Suspended offers and refusals of authority

Listed by their author; nobody else has read them yet.

| change | intent |
|---|---|
| The service exemption lasts only while the role may be held, and `DOCKED` for a `Remove` needs another player's module. | Stricter. They close the two gaps above. |
| `UNREACHABLE` and `CRASHED` are judged. The limits for accepted states moved into `measure_step`. | Stricter, and the same tolerances. |
| `PERMISSION_DENIED` is accepted for a purchase whose offer may be suspended, and an operator's rename may change the requested module's name. | New rules, and as strict without those requests. |
| The simulator's operator suspends offers and renames modules. | All seeds now mean other runs. |
| `AnswersEqualBruteForceBeforeAndAfterARestart` has four more searches, with a limit of 2. | Its bound on the count still covers the first six only. |

## Old disks and merged reports

Listed by their author.

| change | intent |
|---|---|
| `test_released_disk_serves_only_once_the_operator_has_confirmed_it` removes `cluster_name` from its configuration. | The same assertions. It had run a released disk under another cluster's name, which [is now refused](../decisions/cluster-name.md), and has a test of its own. |
| `merge --record` needs `--sample` for the weaker check. | Stricter. |

## The changes from 2cb4574b to 56e2b094

A reader who wrote none of them, but for the last row, read the changes to existing tests, the checker and the benchmark, but only some of the added tests. No scenario file changed.

| change | verdict |
|---|---|
| The two changes of the table above | The first is equal, and the second stricter. |
| `test_empty_list_of_sites_is_not_ignored` expects an empty list instead of an error. | Equal: the list is still not ignored. |
| The checker compares an operator's rename with its requested target, and matches an unknown rename by it. | Stricter. Only an event without a recorded request may still change any one name. |
| The compatibility drill finds updates by their payloads. | Equal. It still compares each sequence that a reply stated. |
| `NodesOfOneMachineShareItsGatewayLoops` expects loops for three nodes on five CPUs. | Equal; the former expectation moved to four CPUs. |
| `TableKeepsEachBandThroughMovesAndErasures` replaces bands instead of clearing them. | Equal. `clear_band` is gone. |
| `outlier_detector_test` has a fourth delay, `error_bound_test` names its fields, and `round_scheduler_test` wraps its loop. | Equal. |
| The fault `slow_disk` also delays a tenth of the reads. | Harder, so its waits are **not comparable** with earlier runs. |
| `--server-cpus` flushes dirty pages first. | It removes stalls that a recent build caused. Latencies may be lower than in earlier runs for that reason alone. |
| The tests of leader selection are gone. | They came and went with that feature. |
| The simulator requires all members in a client's address list, or 16 distinct ones. | Equal up to 16 nodes. Above that the former check could not pass, and the new one does not notice a list that lacks a new member. The reader's own change; nobody else has read it. |
