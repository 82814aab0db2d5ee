# What the code assumes about its libraries

## Problem

The simulator replaces RocksDB, TLS and the file system with models that keep our interface
contracts. It cannot show that the real ones do. So `src/storage`, `src/auth`, the TLS and socket code
of `src/net` and the checkpoint path of `src/replication` were reviewed against them. RocksDB was
checked in the 7.8.3 source and in the release notes of all later versions, which list the bugs that
7.8.3 still has; cpp-jwt 1.4 in its headers. A second pass added `src/http`, the WebSocket transport and the
backup files. It used the source of OpenSSL 3.0.18, the headers of Boost 1.81 and `open(2)`. Protobuf 3.21 was
checked by experiment on a running node; its source was not read.

## Mismatches

| assumption | fact | fix |
|---|---|---|
| `atomic_flush` keeps a batch atomic across tables without RocksDB's log. | `CompactRange()` selects the tables to flush before it stops writers (fixed in 8.1). A checkpoint written in that window could become durable in some tables only, and a crash before the next flush would leave an applied position that disagrees with the records. The purge of redacted text makes this call on another thread than checkpoints. | Writes wait from the start of the call until its first compaction begins. |
| cpp-jwt verifies an HMAC in constant time. | It compares with `string_view`'s `==`. | The HMAC is verified first, with `CRYPTO_memcmp()`. |
| A 256-bit EC key is a P-256 key. | secp256k1 has 256 bits too, and was accepted for ES256. | The group name is checked. |
| A failed key decode leaves nothing behind. | It leaves entries in the thread's error queue, and the next failure would report their reason. | The queue is cleared. |
| Any Linux has `epoll_pwait2()`. | It needs 5.11. | Stated in `docs/packages.md`. |
| Beast accepts any ordinary WebSocket upgrade. | It reads the request through a 1,536-byte buffer. A 1,000-byte cookie connected, and a 2,000-byte one did not. | The request is collected first, up to 16 KiB. |
| Beast limits an HTTP header to 8 KiB. | The limit applies to each call of `put()`, so a header in suitably cut packets had none, even without a token. Chunk headers have none either. | `read_part()` counts the bytes itself. |
| Beast omits the body of a response to `HEAD`. | The caller must. A `HEAD` probe got status 405 and a body. | `HEAD` is `GET` without the body. |
| Protobuf's JSON parser rejects what it cannot represent. | `"player_id": 9007199254740993.0` created an account with another id. Of two equal keys it keeps the last. It rejects a byte order mark. | Request bodies pass the check that import files already had. The mark is skipped. |
| `DeleteRange()` removes a replica's data. | It writes a tombstone. A shard that had moved away left its chat in files that nothing had to rewrite, out of reach of later redactions. | Each node also purges the shards that it does not hold. |
| RocksDB reports a damaged block as corruption. | An unreadable sector is an I/O error, which no replica was rebuilt for. Its reads would have failed for ever. | A failed `pread()` counts as data loss. |
| A backup with a synced manifest is durable. | Its directory's own name was not synced. | It is created like a data directory. |

For the first, one mutex around all of `CompactRange()` was simpler, but compactions run at the lowest
CPU priority and would hold back checkpoints on a busy node. `CompactFiles()` never flushes, but
fails whenever an automatic compaction has one of its files. The race was found by reading and never
reproduced: its window is microseconds. The new test only shows that writes during a compaction
finish and stay atomic.

## Assumptions that hold

| assumption | why |
|---|---|
| `Flush()` and flushes for memory pressure are atomic. | We pass every table, and `AtomicFlushMemTables()` filters them after it has stopped writers. The other selections run in the writer itself. |
| A flush is durable when it returns. | It syncs the files' directory before it writes the manifest. |
| A background error is not silent. | A waiting flush returns it. The node then stops, and releases no log segment. |
| `DeleteFile()` can expire detail. | It accepts only the oldest file of level 0 while no deeper level has files. Detail is never compacted, and is deleted oldest first. |
| `DeleteRange()` excludes its end key. | `db.h` says so. Its one caller erases one shard's prefix. |
| A manual compaction rewrites overwritten values. | With `kForceOptimized`, 7.8.3 forbids a trivial move from level 0 and rewrites the last level. |
| Short and interrupted reads and writes are handled. | `pread()` and `pwrite()` loop. Sockets are non-blocking, so they see no `EINTR`, and an unsent remainder is queued. |
| A failed `fdatasync()` is final. | The writer keeps its first error, and recovery writes the last record again before it syncs. |
| New names are durable. | Segments and the topology file are synced, renamed, and followed by a directory sync. A new directory's parent is synced. |
| `SSL_get_error()` describes the last call. | The queue is cleared before reading. The output BIO takes every byte, so a write is never partial. |
| The key log callback yields both traffic secrets. | `tls13_change_cipher_state()` logs each as it installs it. |
| OpenSSL sends no record under a traffic key. | With `num_tickets` 0, the server goes from the client's `Finished` straight to `TLS_ST_OK`. |
| `SSL_set1_host()` verifies IP addresses too. | Since 3.0 it tries `X509_VERIFY_PARAM_set1_ip_asc()` first. Asio's `host_name_verification` has both cases, and requires a verified chain. |
| A reload may free an `SSL_CTX` during a handshake. | `SSL_new()` takes a reference. |
| Asio's `ssl::stream` owns the `SSL` that it is given. | Its engine frees it. |
| Text from clients is valid UTF-8 when we send it on. | Both protobuf parsers reject anything else, and the JSON parser rejects lone surrogates too. |
| `O_DIRECT` is only an optimization. | Each write is still followed by `fdatasync()`. The flag is set only for a write whose address, offset and size are multiples of 4 KiB, so the rest of a short write is buffered. A node never forks. |
| Two processes cannot share a data directory. | RocksDB's lock is taken before the log is opened. A second node exits with that error. |
| No message nears protobuf's 2 GiB limit. | Client frames are limited to 8 MiB, commands to 12 MiB and server frames to 16 MiB. |

## Remaining risks

- A file system that accepts `O_DIRECT` but needs more than 4 KiB of alignment may fail the first log write
  with `EINVAL`. The node then stops before it has acknowledged anything.
- A log write repeats the earlier sectors of its first block. A device that destroys a sector when it loses
  power in mid-write can thus damage synced records, as with buffered writes. Peers supply them again.
- Before 8.11, a failed atomic flush can hang or crash the process. The node was stopping anyway.

## Other faults fixed in this review

| symptom | cause | fix | test |
|---|---|---|---|
| An older program skipped a command of a newer format, and would have diverged. | Applying an entry could not fail. | It can, and stops the node without a checkpoint. A leader refuses such a command from a gateway, so one node cannot stop a whole group. | `CommandOfAnUnknownVersion*`, `EntryThatFails*` |
| Reads of a malformed chat record were retried for ever. | Only a checksum failure in the store led to a rebuild. | The chat reader requests one for any data loss. | `ChatRepairTest` |
| A subspace left within 250 ms was never a sync target. | Reports sampled populations. | The leader also reports each subspace that was left. [A later fix](../bugs/sync-target-lost-at-attachment.md) covers a leader change within those 250 ms. | `SubspacesLeftBeforeTheNextReport*` |
| Redacted text stayed in the log files of an idle node. | Segments were reused without being erased, and closed only when full. | All files are replaced every 6 hours and at each start. Zeroing each released segment would have doubled the log's writes. | `ReleasedTextLeavesAnIdleLog*` |
| Redacted text stayed in the store if a backup or a replica transfer was reading it during the purge. | A compaction keeps what a snapshot can read, and the purge counted as done. | The purge is retried each minute until the snapshots from before its first attempt are closed. | `PurgeWaitsForAnOlderSnapshot*` |
| Redacted text stayed in `damaged-*` files. | Only the operator removed them. | The node removes them after 12 hours by the files' own times. A timer alone would start again with each restart, and removal at start would leave nothing to salvage after a crash loop. | `DamagedFilesExpire*` |
