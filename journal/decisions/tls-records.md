# TLS records

## Problem

With 18,000 players, OpenSSL took 1.07 of the servers' 13.2 cores, and a fifth of the bots' time. That
is over 3 µs per record, for a few hundred bytes. Most of it was not cryptography: a record passes
through the `SSL` object, its record layer, a BIO, two cipher contexts and a fresh buffer, 17 KB per
connection, and all of them are cold by the next frame.

## Options

- **Kernel TLS** takes the keys after the handshake. The kernels that we measured on do not have it, so
  the product would need a second path anyway.
- **Keeping the record buffers** saves one allocation per record, and costs 33 KB per connection, all of
  it cold. Not tried.
- **Doing what kernel TLS does, in the process.** OpenSSL runs the handshake and reveals the two traffic
  secrets through its key log callback. The `SSL` object is then freed. A connection keeps a key, a nonce
  and a counter per direction, and each record rekeys one cipher context that all connections share.

We chose the last. Certificates, key exchange and ciphers are still OpenSSL's. Ours are the record
header, the nonce, key updates and alerts, about 250 lines. That is security-critical code that a library
used to own, so `tls_session_test` runs all of it against OpenSSL's record layer, in both roles and with
all three cipher suites.

## Result

TLS symbols fell from 1.07 to 0.44 cores at 18,000 players, and from 8.1% to about 3% of the profile.
These are single profiles from two different machines. Our attempt at a run of both builds on one
machine failed on a configuration key that the older one lacked, and was not repeated.

## Review against RFC 8446

A second reading found no flaw in nonces, key derivation or authentication. It found leniency toward
records that are authentic but malformed, which tests against OpenSSL cannot produce: a server buffered
up to 132 KB of a client's session ticket, padding could exceed the content limit, and the negotiated
fragment length bound only the sender. Also, `user_canceled` counted as an error, and several refusals
sent the wrong alert. The tests now seal such records with the peer's key.

## Fuzzing

Random bytes never pass authentication, so `tls_record_fuzzer` scripts a peer that has the keys: data, split
key updates, any authentic content, flipped bits, replays and raw bytes, in any fragments. The session must
return exactly the data before the first corrupt byte, fail only with cause, and emit only authentic records.
A run of two minutes under AddressSanitizer and UndefinedBehaviorSanitizer, 17,471 inputs, found nothing.

## The cipher's library

With 60,000 players, libcrypto still took 0.6 cores. A fifth of that was `strcmp`: OpenSSL 3 looks up a
cipher's parameters by name in every call. A microbenchmark (committed and reverted as "Compare four AES-GCM
libraries on cold keys") seals records under keys spread over 128 MiB, in prefetched batches of 16. CPU time
in ns, from one run on a shared 8-core machine:

| | state per key | 100 bytes | 400 | 8,000 |
|---|---|---|---|---|
| OpenSSL 3.0, rekeyed for each record | 32 bytes | 826 | 1,023 | 2,507 |
| Nettle 3.8 | 4 KiB | 544 | 918 | 6,709 |
| Nettle, rekeyed | 32 bytes | 332 | 573 | 6,257 |
| libsodium 1.0.18, which has only AES-256 | 512 bytes | 384 | 537 | 6,279 |
| intel-ipsec-mb 1.3 | 1 KiB | 132 | 143 | 694 |
| intel-ipsec-mb, rekeyed | 32 bytes | 271 | 303 | 1,170 |

We had expected to store expanded keys. They would save another 0.1 cores at most, for up to 240 MB, so we
chose the last row. Its AVX2 code precomputes fewer hash keys, and was no faster at 400 bytes (391 against
339). The library exists only for x86-64, so OpenSSL still serves other processors and the other two suites.

Datagram keys were [later stored after all](frame-transport.md).

Two clusters of 30,000 players ran side by side: the cipher took 0.345 cores before, and 0.143 after.

## Measured alone

We later asked again whether this code earns its risk. `net_tls_benchmark` seals 100 bytes for a random one of 3,750
connections. CPU time in three runs on a busy 8-core machine:

| | ns per record | state per connection, bytes |
|---|---|---|
| OpenSSL's record layer | 2,456, 3,181, 2,702 | 14,000 |
| ours | 188, 430, 185 | 352 |

At the 400,000 frames a second of 60,000 players, the difference is a core and 800 MB. Datagrams need the cipher too. It stays.
