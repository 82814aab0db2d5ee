# The last check of 0.4.0

A reader who wrote none of the server listed its promises, read the changes of `src/` since 2cb4574b, except moves of code, some reverted experiments and parts of the command line, and recorded clients under faults.

## Promises, and what checks each

`docs/guarantees.md` lost no promise since 303b1f4. The other promises of that release were compared only with the manual's changes since 2cb4574b.
Those changed one bound: small views degrade after 5 s of overload instead of 3 s, and stay subject to the same lag bounds.

| promise | check |
|---|---|
| An acknowledged write survives the loss of a node; none is half-applied, or applied twice | `durable` and `once`, in all runs below |
| Time never decreases, and nothing comes from the future | `monotonic`, `no-future`, `clock-rules` |
| History is not rewritten, and refusals are true | `no-rewrite`, `true-refusal`, `write-rules` |
| A landing is complete and consistent, and a complete view lags by at most 3 s | `complete-view`; the exact lags with `--no-faults` |
| Goods, ports and pilots are conserved, with modules, vendors and flight plans too | `conservation`, in `game_rules` and the simulator |
| Searches are true and complete, and hidden vessels stay hidden | `authority` |
| Chat has one order and loses nothing | `chat-order` |
| All of it holds in partitions, on slow machines and through changes of membership | `faults`, `slow_machine`, `operations` |
| Thinned history keeps its bound; the object store, backups and the event stream are complete | the simulator |
| Tokens, quotas, bans, erasure, the HTTP API, the SDKs' APIs, released data | only their own tests and drills; not repeated here |
| Capacity, waits and recovery times | not checked here; see `docs/performance.md` |

## Real processes

Each ran at `--scale 0.02` (1,200 players) with two scene loops and two gateway loops per node, up to seven side by side on a 32-core machine that was building and testing too.
**None of the 22 runs had a violation.** The benchmark rejected 11 of them, marked below, because the starved bots lagged by over 100 ms at p99, and by up to 5.8 s. Their records are whole,
but their load was uneven and their waits mean nothing: write gaps reached 19 s there, and 5.8 s in the others (`authority` aside, whose refused updates count as gaps).

| scenario: seed, and thousands of writes | 158e6283 | b3eeb1b3 | 01656a6e | dbb42ad9 |
|---|---|---|---|---|
| `faults` | 3700101: 496, lagged | | 3700133: 497, lagged | 3700143: 464, lagged |
| `operations` | 3700102: 673 | | 3700134: 656 | 3700144: 638, lagged |
| `game_rules`, with two gateway-only nodes | 3700103: 540 | | 3700135: 519, lagged | 3700145: 542, lagged |
| `slow_machine` | 3700104: 758 | | 3700136: 752, lagged | 3700146: 717 |
| `authority` | 3700105: 518 | | 3700137: 484, lagged | 3700147: 509, lagged |
| `faults`, with 500 players of which 200 take short warps at a crowded launch site | 3700111: 236 | | 3700132: 242 | 3700142: 239 |
| `faults`, with 2 shards on 6 data nodes and 6 gateways | | 3700121: 498 | 3700131: 471, lagged | 3700141: 480, lagged |

The last code, 56e2b094, adds the fix below and a revert to dbb42ad9. There was time for one run of 45 s on it (seed 3700151, 146,000 writes), with a kill, a pause and a partition. The [checked runs at full size](../measurements/machine-loss.md#three-alternating-runs-against-the-release) are of that commit too.
So is a last run of the compatibility drill, which passed for all three releases.

## Simulator

| commit | seeds | result |
|---|---|---|
| 158e6283 | 150 | passed |
| b3eeb1b3 | 300; 200 with `--no-faults`; 200 with `--crowd`; 150 with `--starve` | passed |
| 01656a6e | 3710001 to 3711000; 150 with each of those options; one with `--nodes 100` | two failed, see below |
| 56e2b094 | 3730001 to 3730680; 3720001 to 3720500, 3714001 to 3714100 and 3750001 to 3750600 with `--starve`; 3740001 to 3740200 with `--crowd` | passed |

At 2b6209b0, before the last changes to gateways and slow nodes, all 43 planted bugs were caught, the slowest five after 91, 111, 139, 221 and 318 seeds.

## Findings

| finding | outcome |
|---|---|
| [A complete view showed half of an undock](outdated-head-in-a-complete-view.md). | Fixed. One in 300 starved seeds showed it, so that mode deserves longer campaigns. |
| Every `--nodes N` above 16 failed. Its liveness check required all members in a client's address list, which the protocol limits to 16. | The check is corrected, and `ctest` runs 20 nodes. One seed each passed with 20, 48, 100, 300 and 1,000. |
| Seed 3710869 reported that none of 38 updates was acknowledged. | A false alarm, and the check is unchanged. 25 were one burst of jumps into the Moon, 11 others were refused by a rule, and the trace has no reply to two during faults. |
| With 100 fresh seeds, 4 of 700 comparisons of the orbit index and the scene index with a full scan failed. | The index was right in the three that were examined; the fourth has the seed of two of them. The generator drew an orbit through the Earth's centre, on which the reference's contact test reaches its step limit and reports a contact at 5,900 km or more. The server ends tubes at the impact. |
| The list of a table's active rows could leave a rebound entry unmarked for 8 s. | Found by reading. That change was reverted for lack of gain. |

Reading found nothing in racing logins, feed shedding, kept scenes, confirmations without credit, padded bands, overwritten updates, unread records, paced loops, or `settings_version`.
Ids and times that are out of range or floats did not disable the portable Python wheel.
