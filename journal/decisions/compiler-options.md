# Compiler options

## Problem

The server had to get 30% cheaper, and its profile is flat: about 8 of 14 cores are in user space, and
no function stands out. The compiler is the one change that reaches all of them. Link-time optimization
(LTO) alone had given about 3% ([../measurements/players-per-core.md](../measurements/players-per-core.md)).

## Twelve builds

The scripts are in the commit "Compare compiler and linker options for the server". Four clusters ran
at a time on a 32-core machine, and each build moved to other CPUs in every round. `steady` had four
nodes at scale 0.15 for 14 s; `writes` ran for 13 s, which understates checkpoints. Profile-guided
optimization (PGO) was trained on 2,050 players with another seed, and never on `writes`. All use `-O2`.

| build | `steady`, cores | mean | `update_ack` p99, ms | `writes`, µs per update | mean |
|---|---|---|---|---|---|
| GCC 12 | 2.65, 3.22, 3.16, 2.64 | | 17, 45, 37, 28 | 13.2, 13.4, 12.5 | |
| GCC, static¹ | 2.67, 3.26, 2.88, 2.65 | -2% | 18, 70, 40, 28 | 11.9, 12.7, 13.0 | -4% |
| GCC, no PLT, PIE or frame pointers | 2.62, 3.25, 3.13, 2.63 | 0% | 18, 41, 24, 22 | 12.4, 12.0, 11.8 | -8% |
| GCC, huge pages² | 2.66, 3.17, 3.07, 2.83 | +1% | 18, 41, 27, 29 | 11.8, 12.6, 13.0 | -4% |
| GCC, PGO with partial training | 2.79, 3.16, 2.85, 2.61 | -2% | 21, 74, 22, 28 | 12.1, 12.1, 13.4 | -4% |
| GCC, PGO, LTO | 2.72, 3.19, 2.84, 2.68 | -2% | 23, 49, 23, 22 | 11.2, 10.8, 12.0 | -13% |
| GCC, PGO, LTO, static | 2.70, 3.08, 2.71, 2.78 | -3% | 17, 36, 27, 34 | 11.5, 11.4, 11.4 | -12% |
| Clang 19 | 2.54, 3.25, 3.15, 2.70 | 0% | 20, 51, 49, 30 | 14.5, 12.2, 13.1 | +2% |
| Clang, PGO | 2.46, 3.06, 3.02, 2.74 | -3% | 22, 39, 30, 28 | 12.6, 11.7, 12.7 | -5% |
| **Clang, PGO, ThinLTO** | 2.45, 3.10, 3.03, 2.48 | -5% | 24, 51, 31, 24 | 12.2, 10.3, 11.5 | -13% |
| the same, static | 2.40, 3.16, 2.99, 2.44 | -6% | 23, 47, 41, 25 | 12.3, 10.8, 10.9 | -13% |
| the same, static, huge pages | 2.63, 3.07, 2.96, 2.53 | -4% | 17, 49, 36, 26 | 10.6, 11.1, 10.7 | -17% |

¹ libstdc++, protobuf, Abseil and xxHash, linked without PIE. Debian has no static mimalloc.
² Segments aligned to 2 MiB, and `MADV_COLLAPSE` on the code. That works on our 8-core machine; we did
not check that the measuring machine's older kernel granted it.

The host was busy in the second and third `steady` rounds. Differences under about 3% in `steady` and
5% in `writes` are noise, and p99 ranks nothing. The three flags of the third row were not separated.

## The chosen build at scale

`make build` against `make build-quick`, alternately, with 36,000 players on 16 nodes for 20 s. By then
the training also had one pipelined writer, a node's restart and a short `exact_retention`, because
Clang optimizes code that the training never reaches for size.

| | cores | `update_ack` p99, ms | `update_delivery` p99, ms |
|---|---|---|---|
| GCC | 10.65, 11.23, 10.78 | 14.6, 15.1, 15.1 | 92, 92, 92 |
| Clang, PGO, ThinLTO | 10.30, 10.43, 9.45 | 14.1, 14.6, 13.6 | 92, 92, 90 |

That is 4.5% by the medians and 7.6% by the means. The bots, which were the same program, were also
about 8% cheaper in the best run, so the median is the better estimate. `writes`, four builds side by
side for 16 s:

| | µs per update | median |
|---|---|---|
| GCC | 13.3, 12.0, 11.3, 11.0, 10.3, 10.6 | 11.1 |
| Clang, PGO, ThinLTO | 11.3, 9.8, 10.5, 9.3, 8.5, 9.3 | 9.5 |
| the same, static | 11.9, 10.1, 10.2, 9.4, 8.7, 9.0 | 9.8 |
| the same, with hot functions together and segments aligned to 2 MiB | 11.0, 10.0, 10.3, 9.3, 8.8, 8.6 | 9.6 |

`steady` gains a third of what `writes` does. That agrees with its profile: it spends its time in the
kernel and in data cache misses, which no compiler removes.

## Choice

- **Clang, PGO and ThinLTO** is what `make build` and `make package` produce. The gain in `steady` is
  barely worth a second toolchain; the 14% in `writes` decided it.
- Static libraries and huge pages add nothing to it. Shared libraries get security updates.
- PIE stays, since the server parses untrusted input, and frame pointers stay for profiling. Their 8%
  in `writes` was not measured again on top of PGO.
- The server is compiled twice and trained for a minute, so `make demo` and `make test` do not build it.
  They use it if it is up to date.

Floating-point results are unchanged: built with the same options and profile, the orbit tests, which
compare a digest of propagated states bit for bit, pass, as do the history and index tests. The checked
demo passes on the optimized server.

## What failed

The load generator ends its nodes with SIGKILL, which loses their profiles. Clang's continuous mode maps
the counters to a file, and worked on a trivial program. With one indirect call the file cannot be merged
("truncated profile data"), because call targets are written only at exit. We kept those targets, and
start each node through a wrapper that takes the signal instead.

We suspected that the training, which has no crowd and no replay of one, left the hot code of `combined` optimized for size. Of the samples in our own functions during its last phase, 89% were in functions that the
training counts as hot, 2.5% in warm ones, 2% in cold ones, which look inlined, and the rest could not be matched. So the training stays as it is.
