# Bugs found by simulation

A rate is the share of seeds that failed in the campaign that found the bug. "Campaign" as the test
means that only the simulator's checks cover it, at about that rate.

| symptom | cause | fix | test |
|---|---|---|---|
| A shard had no leader for ever after one machine was lost, even after `cluster recover` (2 in 400). | During a move, the leader demotes a departing voter that is silent, which leaves two voters. The survivor had every entry but no quorum. | `cluster recover` makes the survivor the only voter, once no member has a better log. | `RaftTest.OperatorReplacesOneOfTwoVoters` |
| A landing at a surface point lacked a dock that was acknowledged before the login (1 in 150). | With no scene or watch yet, the barrier counted as passed, so the landing compared pair times with a log time from before it. | That log time is taken once the scene has loaded. | campaign |
| A `Relaunch` was refused and took effect. | The gateway reads the version first. It reported a failed read as a refusal, although another attempt could succeed. | A failed read is `OUTCOME_UNKNOWN`, and only the shard refuses. | campaign |
| A player's time went back by a year across a reconnection, and the SDK then held a write for ever (1 in 100). | The account had been erased, and the reconnection created a new one. | Such a reconnection gets `LOGIN_REPLACED`. | `ChatTest.ErasureRedactsSentAndReceivedMessagesOnly` |
| A landing took up to 2.5 s in a healthy cluster (3 in 250). | A fetch whose interval held the vessel's launch did not record that it was absent before, so the gateway fetched it in a loop until the player's time reached the launch. | Record the absence. | `ViewerTest.LandsPromptlyJustBeforeTheFocusIsLaunched` |
| A docked focus left its own complete view for 46 ms (1 in 1,100). | Its host showed an undock while the visitor's version was still being fetched, so it had no position. | A docked vessel leaves only when all versions are known. | campaign |
| A landing never arrived (1 in 1,100). | The focus had escaped a million years before, and was too far away for a scene's centre. | A focus beyond 10^15 m gives no view. | campaign |
| A landing had its focus from before a dock, and lacked the visitor (1 in 500). | The gateway took an old version for the head, probably from a run that was sent for a closed subscription. A later fetch corrected the cache, but woke only cursors that had a gap. | A fetch that changes the head wakes every cursor. | campaign |
| A complete view showed a docked visitor beyond its cut distance, or had no cut distance and lacked a vessel, for up to 50 ms (2 seeds). | While a version was being fetched, an arrival or departure that could reveal a two-vessel write was withheld, but the new cut distance was sent. | All arrivals and departures, and the cut distance, are withheld together. | `ViewerTest.CutDistanceChangesTogetherWithAWithheldDeparture` |
| A vessel left a complete view for 58 ms when it docked (1 seed). | The view changed scenes before the horizon had passed the dock. The new scene omitted the visitor, and the host's selected version did not list it yet. | A shown vessel with a pending event is watched when a new scene omits it. | `ViewerTest.NewSceneKeepsAVisitorWhoseDockIsAboveTheHorizon` |
| A complete view lacked a visitor that it had not shown before (by review; both tests failed first). | A new scene omitted the docked visitor, while the host's dock was above the horizon, or had not been reported by its feed although the landing's barrier had passed. | Visitors in a host's withheld versions are watched, and a landing's barrier is sent only after its scene has loaded. | `ViewerTest.NewSceneShowsAnUnseenVisitorWhoseDockIsAboveTheHorizon`, `ConcurrentDockTest` |
| A follower never caught up, and its link was reset again and again (7 in 380, with a small link queue). | The inflight windows of all groups together exceeded the link's queue. With the defaults, that takes 128 groups led by one node. | The window is limited to a share of the queue. | campaign |
| A new replica installed one snapshot after another (1 in 5,700). | The leader kept extra log only during a transfer, and compacted it before the recipient had caught up. | It is kept until then. | campaign |
| A replica was still damaged after installing a snapshot (1 in 380). | Loading failed on corruption that the snapshot had not replaced. | The node stops with the error, so that its disk gets replaced. | campaign |
| A request was never answered (2 in about 3,000, once seeds drew a small proposal queue). | A leader with a full queue detached the gateway at once. The gateway missed the replies to its queued commands, attached again, resent them all, and filled the queue again. | The leader drops that attachment's later commands, and detaches it once the queue has drained. | `LoadedCluster.BurstBeyondTheProposalQueueIsAnswered` |
| A damaged replica was never repaired and a move never ended, at term 321 after a minute (1 in about 3,000). | The damaged leader resigned to the departing voter, which always handed over to the first target voter: the damaged one. It never followed for long enough to request a snapshot. | A departing leader chooses its successor at random. | `RaftTest.DepartingLeaderFindsASuccessorThatKeepsTheLeadership` |
| A page of versions could never be read, and each attempt reset a link (1 in 4,000, with a small link queue). | The page alone exceeded the queue's bound. The default bound is four times the largest message. | A link's largest message does not count toward the bound. | `PeerMeshTest.OneMessageMayExceedTheQueueBound` |
| A landing lacked one of its nearest vessels, which had been removed in the viewer's future (1 in several thousand). | The removal made the data node match the vessel's deferred update. It recorded the vessel as a member of the scene, but sent a contact only together with a head, and a removed vessel has none. The scene's query then skipped it as a known member. | A contact is always sent, and the gateway fetches what it lacks. | `ViewerTest.ShowsAVesselWhoseDeferredUpdateIsMatchedAtItsRemoval` |
| A read timed out although two intact replicas were up (1 in 10,000). | It met a corrupt record, and all ten attempts went to the same replica, which serves its feeds until its snapshot arrives. | A read that fails with `DATA_LOSS` removes its shards from that gateway's feeds, so the retry goes to another replica. | `VesselReadsTest.ReadOfACorruptRecordMovesToAnotherReplica` |
| An operator's client never reconnected (1 in 10,000). | It had logged in to a fenced node, whose old address list replaced the current one. Every node of that list was later stopped. | A node advertises addresses only while it knows a shard leader. Keeping old addresses in the SDK was rejected: each dead one would add a timeout to later failovers. | `RecoveredCluster.LostNodeDoesNotAdvertiseItsOldTopology` |
| After its node crashed, a player needed 5 s to find another (1 in 10,000). | It timed out on two configured nodes that were no longer advertised, and on a fenced node that still was. | The SDKs prefer advertised addresses, and fenced nodes are not advertised. | `ClientConnectionTest.PrefersAdvertisedNodesToRemovedOnes`, `RecoveredCluster.DoesNotAdvertiseLostNode` |
| After a reset, players waited 0.9 s before they reconnected to a healthy cluster (1 in 10,000). | Their connections were younger than 5 s, so the backoff of the previous outage still applied. | A connection's age counts toward the backoff. | `ClientConnectionTest.ConnectionAgeCountsTowardTheBackoff` |
| Views returned more than 2 s after a link was cut (3 in 10,000). | A follower missed more entries than its leader retained, and went on announcing that it served while it awaited a snapshot. Gateways failed over to it, and even consolidated healthy feeds onto it. Each new feed was then allowed 1 s, and only then 0.5 s of lag. Shortening that alone fixed three of four known seeds. | A replica announces a lag of 500 ms, and new feeds avoid it. The two allowances run concurrently, and consolidation does not renew the first. | `ViewerTest.NoFeedOpensOnALaggingReplica`, `ViewerTest.FeedLeavesAStalledNodeOneSecondAfterAFailoverToIt` |
| A landing lacked an update that was acknowledged before a warp (1 in over 10,000). | A sync had assembled its landing before that update, and was granted after the warp. One landing then answered both, with the sync's barrier. A focus change to the same focus had the same flaw. | Such a landing passes a second barrier. | `ViewerTest.PreparedLandingReflectsWritesBeforeALaterWarpOrFocusChange` |

## False alarms from pagination

The pages of `ListVersions` are separate reads, and two checks treated them as one snapshot.

- **A dropped update was 27.92 m from its keyframe.** One page ended with detail version 31, and the
  next was read without that detail and began at 35. The checker took 31 for the keyframe of 34, which
  was 29. At a page boundary only, it now accepts an earlier retained version that bounds
  every version up to the dropped one (`CheckerTest.*PageBoundary*`).
- **A restored vessel lacked its removal.** Cleanup had deleted the removed vessel in the restored
  cluster, and deleted it in the original between two pages, so the original seemed to end with an
  update. After an empty continuation page, the check now reads the first page again, and treats the
  vessel as deleted only if that is empty too.

## Three campaigns of 10,000 seeds after the work on speed

They had 7, 2 and 3 failures, and no wrong answer. Each fix changes every schedule, so each campaign is
a new sample. From the second:

- **A chat reader stayed 1.6 s behind.** The gateway caught it up in pages of `max_page_size`, a limit
  meant for clients, which was 7. It now reads 100 at a time. Only the checker's lag check covers this.
- **A client needed 17 s to reconnect.** The live nodes had refused it during a fault, so it tried all the
  removed nodes of its configuration first, at 3 s each. It now returns to the advertised nodes after each
  (`FailoverPolicy.RetriesAnAdvertisedAddressAfterEachConfiguredAddress`).

## Backpressure on peer links

In seed 1687 of the third, each time that a link to one gateway came up, over 50 KB was queued, the 48 KiB
bound reset the link, and it started again. The request that failed was one of many parallel reads of
version pages, whose answers had no pacing at all. Feeds and mailboxes paused at fixed 2 and 4 MiB. The
default bound was exposed too: 96 shards with a 2 MiB window of commands each exceed 64 MiB.

| option | verdict |
|---|---|
| Scale the two constants with the bound | Leaves reads, commands and tunnels unpaced. |
| Reset only a queue that stays above the bound | No burst resets a link, but the queue has no hard bound. |
| **One test, `is_congested()`, before every bulk message** | Chosen. Results from disk wait in a `PacedSendQueue`. |

Commands keep a small window on a congested link, so that a catch-up cannot starve them. A tunnel's sender
saw only its first hop, so tunnels now have an acknowledged window. After this, no queue overflowed in 21,000
seeds, and a new fault, `flood_links`, keeps both overflow paths tested.
Test: `PeerMeshTest.PacedBurstResetsNeitherADirectLinkNorATunnelWithASlowSecondHop`.

## The DNS name

In seeds 6919 and 8049, a client was paused while every node that it knew was removed. The manual's answer
is a DNS name. Following that advice through the code found three defects:

- The generated certificates named only each node's host, so TLS refused the name. `cluster configure` now
  has `--dns-name`.
- The SDKs tried all 16 advertised nodes first, about a minute of timeouts. They now try three.
- They tried a name's records in the resolver's order, so one silent host failed every attempt. C++ now
  shuffles them, and Python staggers parallel attempts. No test covers this, for lack of a DNS server.

## Seeds 10,001 to 41,000

Of 29,000 seeds, 6 failed in the first 8,000, and after those fixes 2 in 21,000. Two were false alarms, which
`test-changes.md` describes.

| symptom | cause | fix | test |
|---|---|---|---|
| **A gateway looped for ever.** Any pilot could cause it. | A focus jumped from a crowd to so great a distance that rounding the selection's centre to a float moved it by more than the radius. Every pass replaced the selection. | The radius includes the rounding error. | `ViewerTest.FocusLeavesACrowdForADistanceBeyondFloatPrecision` |
| A node was not ready 2 s after a link was cut (2 seeds, once that check was restored). | A leadership was being transferred at that instant. Every transfer failed `/readyz` on all nodes for some tens of ms, which the loosened check had hidden. | After an orderly detachment, a shard counts as reachable for 250 ms. | `LoadedCluster.NodesStayReadyWhileLeadershipsReturn` |
| A new client needed over 15 s to connect. | Timeouts widen in case of overload, so each removed node cost it up to 6 s. | The C++ SDK abandons an unanswered TCP connect after 1.5 s. | `ClientConnectionTest.UnreachableHostsDoNotWidenTheTimeout` |
| For 38 ms, a complete view lacked a vessel and stated no cut. | The one vessel beyond the cut was undocking, and had no position while a version was being fetched. | An inexact view keeps its cut. | campaign; with the fix, the seed lacks just that frame |
| The nearest vessel was 420 ms behind. | The near set ended at the cut distance of the last survey, and the cut had grown since. | A cut that grows past the near set selects it again. | `CutViewTest.VesselIsNearAsSoonAsTheCutMovesPastIt` |

A later 1,000 seeds found a regression: a node was not ready 2 s after a link was cut. Feeds that lag but advance
were no longer moved, and a replica that awaited a snapshot advanced by one entry when its link returned. The
timeout for a stalled feed is now halved if its replica has announced the lag. Only the campaign covers this.

## Seeds 50,001 to 60,000

One of 10,000 failed, seed 57176. After the fix, all passed.

- **Symptom:** a client received a vessel that it did not have, without attributes.
- **Cause:** the focus of a cut view crashed just as the player began to track two vessels. One of those showed a
  two-vessel write and the other was still being fetched, so the view withheld its departures. The status
  considered only the view's own fetches, and became `NO_FOCUS`, at which a client discards its view. When an
  update overrode the crash, the gateway still counted the focus as sent.
- **Fix:** one condition now decides both whether changes are withheld and whether a view may gain the status
  `NO_FOCUS` or `COMPLETE`.
- **Test:** `CutViewTest.NoFocusWaitsForWithheldDepartures`. Its first version also passed without the fix, because
  no frame was sent between the crash and the fetch deadline.

`flood_links` had not reached `relay_queue_overflowed` in 400 seeds: a tunnel's window keeps one sender from
filling a relay's queue. Now every node floods its links, and 12 of the 10,000 seeds reach it.

## A stream that died while idle

In 1 of 400 seeds, a stream that a fault had left half-open outlived the healing, because every frame fitted in a
datagram. The next landing met it, and took 905 ms of the 900 allowed: 800 of silence, and a reconnection.

| option, compared on paper | why not |
|---|---|
| Send on the stream every second. | 60,000 more TCP segments a second, and detection would still take over 3 s. |
| Shorten the client's timeout. | It cannot tell a dead stream from a slow node, so overload would cause reconnections. |
| Close when a gap in the datagrams is not repaired soon. | The repair waits for the peer's loop, so a slow peer looks the same. |
| **Announce in a datagram the first frame on a stream that was idle for 2 s.** | Chosen. The frame has been sent already, so only the network can delay it. |

Both ends now close about 420 ms after that frame. It costs a datagram per 2 s and side at most, which we have not measured
at scale, and a reconnection if that one segment is lost twice. 368 of 10,000 seeds reach the reset.
Test: `TheFirstFrameOnAStreamThatDiedWhileIdleClosesBothEnds`.

## Crowds

`--crowd` replaces the temporary build of [../decisions/third-vessels-and-frames.md](../decisions/third-vessels-and-frames.md). With it, 1,994 of
2,000 seeds have a crowd and 1,650 sample its members. Of 10,000 ordinary seeds, 1,608 and 587 do.

Sampling had deferred a far member's launch or removal to the next survey, although the checker requires a live event at
once. We kept the checker's rule. An event now wakes the crowd's viewers, and only jumps wait. A viewer is woken at most
once per refresh; the cost in a storm was not measured by itself.
Tests: `LiveEventOfAFarMemberDoesNotWaitForASurvey`, and `CrowdHoldsAMemberThatHasEscaped` for an earlier fix. Two versions
of the latter passed without that fix, because their focus had escaped too.

## Seeds 60,001 to 72,000

The last 2,000 ran with `--crowd`, and passed. Seeds 61034 and 68698 failed, and pass with one fix.

- **Symptom:** a replica never caught up, although an intact one could send it a snapshot. In 68698 the shard changed
  leaders about four times a second for a minute.
- **Cause:** a receiver keeps to one sender, so that two cannot displace each other. A sender with a corrupt record
  sent the first chunks, failed, and started again each time it regained the leadership, before the receiver's timeout.
- **Fix:** a sender that cannot read its snapshot tells the receiver, which ends the transfer.
- **Test:** `SenderThatCannotReadItsSnapshotDoesNotBlockAnother`.
- **Not explained:** in 61034 the sender still could not read a snapshot after it had installed one. A cursor stops at the
  first record of the next shard, so that record was probably the corrupt one. Such a replica serves, but cannot be copied.

## Seeds 80,001 to 112,000

Seeds 80,001 to 90,000 had four failures before a time limit ended their run early. 90,001 to 93,000 passed with `--crowd`.
Seed 85434 was a false alarm, which `test-changes.md` describes.

| symptom | cause | fix | test |
|---|---|---|---|
| A player stayed online after `Logout` (82881). | The command rate refused it. | `Logout` is exempt. | `RateLimitSparesALogout` |
| A landing took 2 s in a healthy cluster (81190). | Its gateway had just moved its feed to a replica that had installed a snapshot. The query waited in the index, evidently for its pages to load. | Such a replica announces a lag until it has loaded. A gateway plans again while any replica lags. | campaign |
| A node was not ready 2 s after a link was cut (81956). | Its replica awaited a snapshot. The link took 0.6 s to fail, and the feed 1.5 s more to move. | A feed moves after 1.2 s if its replica has announced the lag, and has stalled for 1 s. | `FeedsLeaveAStalledReplicaSoonerIfItAnnouncesTheLag` |

A restarted replica loads its index too, but announces nothing: after a restart of all nodes, the first to finish would get every feed.

Of seeds 100,001 to 110,000, three then failed:

| seed | failure |
|---|---|
| 101690 | A near update from the viewer's subspace took 620 ms, where the checker allows 400. After a warp, its pilot had stamped it 20 s in the past, so it was sent as a correction. |
| 103476 | A node was not ready 2 s after a link was cut. It had moved one shard off a stalled replica, which postponed moving two more by 3 s. |
| 104800 | The same check, missed by about 0.1 s. A replica that awaited a snapshot advanced once, which restarted the gateway's wait. |

**The last fix above caused 103476.** Lag moves were 3 s apart, and the longer wait had let all shards of a stalled node
qualify for the same move. A stall that the replica confirms is now exempt from that interval; only that seed covers this.

The other two, and the one failure among seeds 120,001 to 130,000, were taken up later. The code had changed by then, so their seeds
prove nothing, and each has a unit test instead.

| seed | cause | fix | test |
|---|---|---|---|
| 101690 | Every correction waited 250 to 500 ms, although only a series gains from that. | A vessel's first correction in 500 ms is sent at once. A second stale update within that time still waits. | `FeedCreditTest.OnlyRepeatedCorrectionsAreDelayed` |
| 104800 | One advance of the log time counted as health for a second. | A replica is stalled unless it has advanced twice. This also replaces two special cases. | `FeedMoveTest.OneAdvanceOfAStalledReplicaDoesNotPostponeTheMove` |
| 122743 | A focus change took 1,104 ms. The trace shows its scene query waiting for a replica that loaded its orbit index, one tube per page. The replica's log time was current, so its feed never moved. | A feed reports stalled queries, and moves if its replica announces a lag and another does not. A restarted replica announces that only after 10 s, so this seed's wait would remain. | `FeedMoveTest.FeedLeavesAReplicaThatCannotAnswerQueries` |

AddressSanitizer's build found one more bug in CI's seeds. A viewer that changed crowds kept its index into the old
crowd's events, and formed an out-of-range span, which it never read.

## A contact overtook a delayed correction

**Symptom.** In seed 227, a sync landed with sequence 89 of a vessel, although 91 had been acknowledged 48 ms before the request.
A node's restart and another landing just before it were suspected, but neither was the cause.

**Cause.** The gateway held 89 for another player's scene. The pilot was a minute in the past, so 90 to 95 waited on the data node
as corrections. The vessel was no member of the landing's scene, whose confirmation therefore did not send them. While the sync
awaited its grant, a later update made the vessel a member. That contact went out at once and without versions, because an unsent
head counted as sent. The confirmed scene thus gained a head older than its barrier. Loads and watches already sent a vessel's unsent
writes; contacts from the matcher did not.

**Fix.** Every contact follows the unsent writes of its vessel. The other order would not do, because a gateway applies runs in
slices and may land between two. Such a contact also carries the head, since a gateway ignores a write to a vessel that it
does not hold yet. **Test.** `SharingTest.ContactAfterAConfirmationFollowsTheDelayedCorrections`.

Reading the shared scene tables afterwards found four more bugs, which no seed had reported.

| symptom | cause | fix | test in `SharingTest` |
|---|---|---|---|
| A complete view showed half of a trade until the next tick. | A tick lists the coming events of each row, but of a dormant row only the first version. A landing between two ticks activated such a row. | A row lists its events when it stops being dormant. | `VesselThatALandingFindsBetweenTicksShowsItsHalfOfATrade` |
| Vessels that had left a view returned until the next tick. | The viewer moved to a shared table whose last tick was older than that of its own. The move applied only events. | The move updates all rows, as a landing does. | `DepartedVesselsDoNotReturnWithAnotherTable` |
| A landing missed its wake-up. | It awaited the confirmation of a watch. The vessel became a member of the scene, so another viewer's refresh closed that watch. | A landing keeps open the subscription that it awaits. | `LandingFinishesAfterAnotherViewerClosesTheWatchThatItAwaits` |
| A current update of a near vessel waited as long as a correction. | Two corrections before it had muted the row. | Corrections do not mute a row that has near readers. | `NearUpdateDoesNotWaitForTheCorrectionsBeforeIt` |

## Unexplained

These appeared in 5,700 seeds of an older view implementation. The first two fit the stale head above,
which is not proven. A landing could still pass its barrier before the fetch that corrects that head.

- 3 landings lacked a vessel, at least two of them within 100 ms of its dock.
- 1 landing had its focus one update behind, just after a paused node had resumed.
- In 2 read-backs, a dropped update was outside the error bound of the version before it. Detail may
  have expired between two pages, so that a detail version was taken for a keyframe.

## An event with two real times

**Symptom.** In one of about 500 seeds, the event stream and `ListVersions` disagreed about an event.
**Cause.** A leader logged a new offset to real time in the same millisecond of log time as that event, but after it. The
stream had the old offset, and the listing computed the new one. **Fix.** An offset starts after the newest published event.
Starting every offset a millisecond later was tried first; it gave the events of a new leader's first entry the offset from before
the downtime. **Test.** `RepairTest.OffsetAtTheLogTimeOfAnEventLeavesItsRealTimeUnchanged`.

## Six failures among 2,000 seeds

Each test below fails without its fix. The code had changed by then, so the seeds were not run again.

| seeds | symptom | cause | fix | test |
|---|---|---|---|---|
| 401204, 401527, 401786 | `durable`: a vessel matched no write that was not refused. | The reply to `create_vessels` was lost, `max_payload_bytes` was lowered, and the gateway refused the retry. Every operator write with a limit had this fault, and so had the floor check of `create_accounts`. | As for players, the refusal goes to the shards, which answer with an earlier outcome if they have one. A request that no settings would admit is still refused at once. | `SettingsTest.LoweredLimitDoesNotRefuseTheRetryOfAnAppliedOperatorRequest`, `OperatorTest.RaisedFloorDoesNotRefuseTheRetryOfAnAppliedAccountCreation` |
| 400159 | A view stayed complete without a landing. | A 50x warp ran for 8 ms, between two refreshes, and a delayed warp replaced it. The viewer saw neither a high rate nor the end of a warp. | Replacing a fast warp that has begun starts a landing. | `ViewerTest.FastWarpThatIsReplacedBeforeARefreshEndsWithALanding` |
| 400173 | A `take_control` waited 4.8 s after healing, and a `stop_warp` behind it. | A detach of the same vessel reached the log after its connection had closed. Its host reading never came, and the client had stopped retrying. The first guess, a stalled mailbox, was wrong. | The player's next connection ends that wait with `UNAVAILABLE`. | `TimeRulesTest.DetachOfAnEndedConnectionDelaysNoLaterRequest` |
| 400774 | Two replies took 936 and 963 ms. | The client's stream had been half-open for 7 s while datagrams flowed. Two datagrams swapped, the client discarded the early one, and its repair went to the dead stream. | Buffered frames outlast a gap report, so the late datagram releases them. | `DatagramConnectionTest.LateDatagramFillsAReportedGapWithoutTheStream` |

A stream that dies while idle is still noticed only when a frame needs it. That frame waits for the announcement timeout or the
client's silence timeout, and then for a login, which together can exceed 900 ms.

## `create_accounts` stayed unknown for ever

In 15 of 4,000 seeds, one shard refused its accounts as before the cleanup floor while another succeeded, so every retry
got `OUTCOME_UNKNOWN`. In the two that we traced, one of the parts named only an existing account. Such a part now counts neither
as an effect nor as a refusal (`RaisedFloorDoesNotRefuseTheRetryOfAnAppliedAccountCreation`). If the floor overtakes a *new* account
after another was created, the answer stayed `OUTCOME_UNKNOWN` until the fix below.

## Twelve liveness failures in 10,500 seeds

Seeds from 710001 reproduce at commit 58e99da, and those from 720001 at aeb2212. Those from 730001 need `--crowd`.
Node logs had wall-clock times in a trace, which had made such seeds hard to read; they now have virtual time.

### A dead idle stream was replaced too late

**Symptom.** `set_focus` took 922 to 1,170 ms after healing (710510, 710974, 715235, 722110, 722519, 722952, 730002).
**Cause.** The stream had been half-open for seconds while datagrams flowed, and the landing was its first frame. The reset
came 650 ms and four round trips later, and then a login and a second landing. One timeout had two jobs: it must be short for a
dead stream, and long for two lost segments.

| option | verdict |
|---|---|
| Return to 400 ms | 715235 would still have taken about 900 ms, and lossy paths would lose connections again. |
| Send a frame on every stream every 2 s | Finds the death before a request does. We estimated 0.2 to 0.45 cores at 60,000 players, and did not build it. |
| **Report a stall after the first missed retransmission, and dial while the old stream lives** | Chosen. A false alarm costs a handshake and a landing, and loses no connection. |

Repairs are announced too; they used to vanish into a dead stream and make it look recently used.
**Tests.** `StalledStreamTest`, `ARepairOnADeadStreamIsAStallAndOneRetransmissionIsNone`.

### One snapshot after another

**Symptom.** A replica was installing a snapshot 2 s after a link was cut (715713). It was its second, and a third followed.
**Cause.** A leader retained entries for a recipient only while it sent, or once the recipient's match index was inside its log.
That index rises with the first heartbeat after the transfer. A checkpoint between the two dropped the entries.
**Fix.** The leader remembers the snapshot's index. **Test.** `CheckpointRightAfterATransferCausesNoSecondSnapshot`.

Five seeds so far had failed because replacing a link, which takes 0.85 s, outlasted `retained_log_bytes`. A follower that lags by
under 1.5 s now gets the larger bound of a recipient (`LinkFailoverNeedsNoSnapshot`). The node's log budget still applies.
Seeds 1 to 200 install 2,562 snapshots in 171 seeds, against 3,190 in 173 before.

### A new feed waited for a shard that it no longer had

**Symptom.** A node had no current feed of two healthy shards (715131).
**Cause.** The feed had opened just after the cut, and its first read barrier waited for two stalled shards. The gateway moved
those, but the barrier kept waiting for them.
**Fix.** Closing a shard restarts the barrier. **Test.** `NewFeedServesOnceItsStalledShardHasMoved`.

### A landing took a round trip per window

**Symptom.** `set_focus` took 943 ms through a relay (713798).
**Cause.** The seed's feed window was 256 bytes, so each of 22 vessels took a round trip of about 36 ms. The smallest real
window is 16 KiB, so a real landing would need about 900 vessels for that many. The credit of the other two lanes lay unused.
**Fix.** Loads use it while the feed is otherwise idle. **Test.** `LoadOnAnIdleFeedTakesTheWindowsOfAllLanes`.

### `create_vessels` stayed unknown for ever

**Symptom.** It was still being retried 15 s after healing (713379, 730199).
**Cause.** One attempt reached some shards, `max_payload_bytes` was lowered, and the others refused the next attempt.
**Fix.** We had planned a final error code, but an operator would then have to find out which vessels exist. Instead the
first shard decides, and the others follow its recorded decision. That costs one more commit per request. Each shard must check
the floor of `create_accounts` itself, so a mixed result remains possible there, and is now `PARTLY_APPLIED`.
**Tests.** `ImportIsAppliedWhollyOrNotAtAllIfALimitChangesBetweenItsAttempts`, `AccountCreationThatTheFloorOvertakesHasAFinalOutcome`.

## Three liveness failures in 10,000 seeds

Seeds 760,001 to 770,000 ran at d8770d3, after the simulator had gained clusters with five gateway-only nodes.

### A gateway was never advertised again

**Symptom.** A client's address list lacked a running gateway-only node 15 s after healing (767855, 768650).
**Cause.** A stop ends with the next link to that node. Gateway-only nodes have no standing link to each other, so one that had
heard another's stop over a temporary link never learned of its return.
**Fix.** Between two such nodes, the stop ends with the link. Both seeds pass; there is no unit test.

### A landing behind a half-open connection

`set_focus` took 923 ms, against the limit of 900 (767802). The client's connection had been silent for 3.3 s when it sent the
request. It gave the connection up 789 ms later, after 4,050 ms of silence, and the new login and landing took 135 ms. That is exactly the keepalive interval, the
fourfold silence timeout that follows a late frame, and the grace period.

**Verdict: it breaks no promise.** docs/protocol.md states that timeout, and the request succeeded. A client cannot tell a half-open connection from a slow node, and
the shorter timeout caused [reconnection storms](../decisions/admission-control.md#amplifiers). If a connection dies within 5 s of a late frame, a write thus waits about 3.1 s, which misses the 2 s target
(`ClientConnectionTest.HalfOpenConnectionIsLeftAfterTheWidenedTimeout`). The simulator's limit is unchanged.

## A landing that chased a teleporting focus

Seed 335 at commit bd61659 failed its liveness check: after healing, a `SetFocus` took 1,036 ms, against 900 ms. The trace shows that the player was replaying
updates that moved the focus by 100 km or more about every 60 ms, for the whole wait. Other landings of that run took 55 to 110 ms, so each new scene was probably out of date
before it had loaded. The view was marked incomplete, and landed in the first longer pause between two jumps. Neither the system nor the check was changed.
