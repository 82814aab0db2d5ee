# The bots' TLS handshakes

**Problem.** When one machine of three fails in `combined`, about 22,000 bots reconnect at once. The bots already use over 8 of their 11 CPUs, so
the measured gaps were partly the bots' own: their p99 lag was 721 ms against the release, and they used 10.5 CPUs against the multi-loop server.

A call-graph profile of a worker during a login ramp had OpenSSL's handshake at 51%. Of the worker's time, generating the X25519 share took 14%,
decoding the certificate at least 10%, and verifying signatures at least 8%.

| option | verdict |
|---|---|
| Cache the verification of the chain | Saves one of two signatures, about a tenth of the handshake. Not built. |
| P-256 for the key exchange, or session resumption | Changes what the server does. |
| A client handshake of our own: one key share per process, no certificate decoded, `Finished` verified | Chosen. The server still generates a share, derives and signs. |

The record layer was already ours, so the handshake needed only the key schedule, and a factory in `TlsOptions`. It authenticates nobody, so
only bots use it, only on loopback addresses, and `--verify-tls` turns it off. Importers and the read-back still verify.

**Gain.** 900 idle bots that log out and in every few seconds, on one worker. Three pairs of simultaneous runs, on a 32-core machine with a load
average of about 65. Each figure is all CPU time divided by the logins, so it includes the token, the landing, four channels and idle polls.

| ms per login | OpenSSL | own handshake |
|---|---|---|
| bots | 1.37, 1.28, 1.48 | 0.89, 0.92, 0.67 |
| of which user time | 1.22, 1.12, 1.35 | 0.60, 0.60, 0.44 |
| servers | 3.19, 2.81, 2.74 | 3.05, 3.00, 2.33 |
| logins per second | 254, 266, 326 | 334, 331, 443 |

The servers' figure includes their idle cost, which more logins dilute. The effect at full size was not measured with this change alone.

## Not done: the cost per frame

Bots take about 19 µs per received frame in `steady`. [The profile](../measurements/time-accounting.md#the-bots) is flat, with 44% in the kernel.

- **One UDP socket per worker** would batch system calls, and save an estimated quarter. Rejected: on loopback the server's CPU delivers each datagram to
  its socket, so fewer sockets would also lower the figure that the benchmark exists to measure.
- **Dispatching the datagrams of several sockets as one batch**, with the prefetching that the server has, could save an estimated 6 to 8%. Not tried.
