# Bugs found by the cluster tests and fuzzers

`tests/cluster` drives whole clusters through the SDK: real processes for sockets, disks, TLS and
wall clocks, and simulated nodes for everything else, because virtual time lets a test assert that a
vessel appears within 250 ms on any machine.

The guess was that the gateway and the view code, which had hardly run end to end, would fail on
ordinary features. That was wrong: all 37 clock, vessel, view and chat tests passed on their first
run. All three bugs were at limits, and were suspected while listing the limits for docs/limits.md.

## Large vessels locked players out

- **Symptom.** Beside 256 vessels with the largest allowed offers, no view completed, and each
  reconnection ended with `frame of 17904663 bytes exceeds max_frame_bytes 16777216`. One player
  could have made a station unusable for everybody.
- **Cause.** Each limit was checked alone. Their product, 32 offers x 2 sides x 64 goods, is 70 KB
  per vessel, and a landing is one frame.
- **Options.** Splitting a landing over frames would have to keep both halves of each dock together,
  and would still send 18 MB to each arriving player. Raising the frame limit has the same cost.
- **Fix.** All offers of a vessel together list at most 256 goods, which bounds a version at 14.6 KB.
  Settings whose largest view or page would exceed 15 MiB are refused when the cluster is created.
- **Tests.** `LimitsTest.CrowdOfTheLargestVesselsFitsInServerFrames`,
  `LimitsTest.SettingsThatCouldOverflowAServerFrameAreRefused`.

## Any client could skip the overload check

- **Symptom.** An overloaded node admitted a player who had never logged in.
- **Cause.** The gateway took a nonzero `previous_login_id`, which the client chooses, as proof of a
  reconnection.
- **Fix.** An overloaded gateway marks the login command, and the shard refuses it unless it has a
  session with that `client_id`. Honest new logins are still refused without a log entry.
- **Test.** `LimitsTest.OverloadRefusesNewLoginsButNotReconnections`.

## A large craft file could not be uploaded over a home connection

Found by reading; loopback and the simulated network deliver a frame at once.

- **Cause.** Two timeouts counted only whole frames. The SDKs abandoned a node that had not answered
  750 ms after a request was queued, although the node had not received it yet. And the gateway ended
  a login after `login_timeout_ms` without a frame, while 4 MiB take 17 s at 2 Mbit/s.
- **Fix.** The gateway counts received bytes as activity. The SDKs expect no answer while a frame over
  32 KiB may still be uploading at 64 KiB/s. The price: a node that dies silently during such an upload
  is noticed by its missing idle frames, after up to 2.75 s.
- **Test.** `SlowLinkTest.UploadMayTakeLongerThanTheLoginTimeout`, for the C++ SDK.

## Two local clusters could choose the same ports

`RegressionTest.DockFromThePastKeepsALaterModule` failed once in CI, and its output was not kept. It then
passed 1,344 times, partly beside heavy disk writes. A benchmark's cluster had also once failed to start with
"address already in use".

- **Likely cause.** A local cluster tested its random ports by listening on them, and closed them again. Until
  its nodes listened, and while one was stopped, another cluster could choose them too.
- **Fix.** It keeps a bound socket on each port, which admits a listener but no second reservation. The
  benchmark's machine had ephemeral ports from 16,384, so the random ports now end at 16,000.
- **Test.** `Socket.ReservedPortAcceptsAListenerButNoSecondReservation`.

## Fuzzing

One minute each on a busy 8-core machine found no bug in the decoders. That is a short run: 26,000
inputs for tokens, 162,000 for chunks, 336,000 for peer frames and 454,000 for client frames.

The one failure was a wrong oracle. The log fuzzer asserted that any mutated segment reads as a prefix
of what was written, on the guess that a mutation never matches a 64-bit checksum. libFuzzer traces
comparisons, and within a minute it produced a changed payload with a valid checksum. The fuzzer now
asserts that each record read is byte for byte what the writer would store at that offset.

Much later, a 10,000-input run found undefined behavior: cpp-jwt casts a token's `exp` of 4e80 to an unsigned
integer. By the same cast, a signed token with a negative `exp` would never have expired. Both time claims are now
checked for range first, and the token fuzzer starts by testing that.

## libfaketime under AddressSanitizer

A sanitized program aborted at start-up with libfaketime preloaded. The likely cause is that the
allocator reads the clock while libfaketime is initializing: `allocator_release_to_os_interval_ms=-1`
removes that read, and the abort with it.

## Complete views lacked a vessel on a saturated cluster

**Symptom.** One checked run of `combined` at full size (seed 1, 4 data and 12 gateway-only nodes, a slow 32-core machine) had 7
violations of `complete-view`. Each view was uncut, held 11 to 223 vessels, and lacked one vessel 0.8 to 17 km away. All were received
within 16 s of each other, 5.3 to 8.4 s after the time that they should have reflected. The servers were saturated for the second half of the run.

It has since been [traced and fixed](complete-view-lacks-late-writes.md).
