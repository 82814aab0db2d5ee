# Propagation that replicas can agree on

## Problem

Replicas propagate inside their state machines, so one differing bit can fork a shard. libm's `sin` and `atan2` are not correctly rounded, and glibc selects a variant by CPU (`perf` shows `__ieee754_atan2_fma` here). Results must also be as good at year 1,000,000 as at year 1, and the call is on the path of every update.

## Decisions

| question | choice | rejected, by reasoning and not by measurement |
|---|---|---|
| formulation | Universal variables. The only transcendental functions are Stumpff's, which are a short polynomial and a doubling formula; sine and cosine come from them too. | Classical anomalies: three code paths, singular at e = 1 and on radial orbits, which every launch is close to. |
| solver | Laguerre's method inside a bracket, with at most 128 iterations. The first estimate inverts the Taylor series, so a short step needs one evaluation. | Plain Newton, which has no bound near radial orbits. |
| long times | The frequency in double-double from the integer state, stored as a 128-bit fraction of a turn per millisecond. Overflow discards whole turns. | `fmod` by a double period: 6e9 turns times 1e-15 is hundreds of metres. |
| impact under thrust | No fate until the thrust ends. | The plain Kepler rule, which crashes a rocket 1 ms after lift-off. |

## Accuracy

- All 153 reference vectors (50 ms to 1,000 years) are within 0.1 mm, with epochs at year 0 and year 1,000,000.
- A low orbit after 1,000,000 years is within 1 mm of a 60-digit solution.
- 200,000 valid states spread over every binary magnitude give finite results, equal between the one-shot and the prepared form.
- A test pins a digest of 20,000 results. It has run on x86-64 only.

## Speed

`orbit_benchmark`, nanoseconds, range of three runs on a busy 8-core machine.

| elapsed time, eccentricity | `propagate` | `Propagator` | `locate` |
|---|---|---|---|
| 0.2 s, 0.001 | 56-59 | 45-46 | 105 |
| 30 s, 0.001 | 71-76 | 63-194 | 125-133 |
| 1 year, 0.001 | 310-324 | 109-114 | 375-381 |
| 1 year, 0.73 | 391-403 | 156-185 | 446-447 |

The frequency costs about 200 ns, against a guess of 80, so the one-shot form computes it only beyond half a period. Summing the squares in 128-bit integers instead of double-double took the one-year case from 420 ns (one run) to 320 ns, but the unchanged cases were also 20% faster in the later run, so most of that may be noise. It stayed because it is exact.

At 330,000 applied updates a second, short propagations cost 0.02 cores, so the work stopped here.
