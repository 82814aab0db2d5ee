# What an update waits for on three large nodes

## Trace

A temporary build timed each step. `steady` with 60,000 players and 500,000 vessels, three machines of 7 CPUs on a 32-core machine, no profile
guidance, unchecked. One run of 25 s for each column; the first had the most stolen CPU. Cells are p50 and p99 in ms, of one loop over 10 s.

| | rounds of 8 ms | rounds of 4 ms (chosen) | rounds of 4 ms, gateway batches every 8 |
|---|---|---|---|
| lateness of a gateway's batch | 0.2, 1.3 | 0.3, 1.0 | 0.2, 0.8 |
| from the leader's receipt to its round | 1.0, **7.4** | 0.9, 3.6 | 1.1, 3.6 |
| log sync | 1.1, 4.1 | 0.7, 3.1 | 0.9, 3.8 |
| from the proposal to its application | 2.6, 6.2 | 1.5, 4.3 | 1.8, 4.4 |
| all of it, at the gateway | 9.0, 17.4 | 5.2, 10.6 | 8.2, 13.6 |
| `update_ack` at the bots | 12.0, 23.6 | 7.8, **15.1** | 10.8, 18.4 |
| `update_delivery`, `command`, `landing` p99 | 94, 36, 104 | 88, 26, 92 | 90, 27, 96 |
| cores: all; main loops; log threads | 10.35; 1.35; 0.10 | 10.32; 1.55; 0.16 | 10.08; 1.43; 0.16 |
| main loop busy | 50% | 56% | 52% |

An update waits for its gateway's batch, and between 1 and 10% of the batches then just miss their round. So the tail is two rounds, however
idle the loops are. Rounds of 8 ms were chosen for 16 small nodes, which each pay for every round. On three, halving them adds 0.3 cores
to the main loops and logs, which is within the difference between runs. The cost on many small nodes was not measured again.

## Smaller changes

- The reconciler proposed each leader's pending commands ten times a second, outside the rounds. With a test that reconciles every 10 ms,
  a node synced 280 times a second; it now stays within the 128 that the test allows.
- A gateway with players of a shard got a frame for each entry. A frame with only the log time now goes out at most every 14 ms:
  at most 72 a second in the test, instead of one for each of up to 250 entries. They still follow attachments, at that rate.

## Not done

Applying took 1.8 µs per update in `bench_node_benchmark`, with the scene server's part, and its profile was flat. Neither it nor the
background threads (0.85 cores) became cheaper. The cost of a quiet shard was not measured.
