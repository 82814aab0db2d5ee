# Event loop and transport

Sends to clients are the largest cost: about 400,000 a second on 60,000 connections. The target is
one system call per frame sent, one per receive, and no buffer on an idle connection.

## Asio or plain epoll

`net_benchmark` and `net_asio_benchmark` send 40,000 frames of 200 bytes over 400 loopback
connections, with both ends on one thread. Times are send plus receive, in three alternating runs on
an 8-core machine that was also compiling (load about 5). Counts are from `strace -c` and include
connection setup.

| design | µs per frame | send | recv | epoll_ctl |
|---|---|---|---|---|
| Asio `async_read_some` | 18.0, 12.9, 10.3 | 40,000 | 80,400 | 1,203 |
| Asio `async_wait`, then a read | 19.5, 17.9, 10.8 | 40,000 | 40,000 | 41,603 |
| level-triggered epoll | 17.1, 11.4, 12.4 | 40,000 | 40,800 | 2,429 |
| the same with TLS | 22.3, 17.6, 22.7 | 42,000 | 41,600 | 4,029 |

Asio needs a third call per frame either way: a speculative read that fails, or an `epoll_ctl` for
each wait. Plain epoll was chosen on these counts. The times vary too much to show a gain, and the
third run favors Asio; they need repeating on an idle machine.

## TLS

OpenSSL is a filter on a custom BIO. The loop calls `recv` once into a shared buffer and OpenSSL
consumes all of it, so there is no separate read for the record header and `SSL_write` never blocks.

| | plain | TLS |
|---|---|---|
| heap per idle connection end | 0.7 KB | 17.3 KB |
| connection setup, both ends | 43 to 46 µs | 0.84 to 1.11 ms |

TLS adds 5 to 10 µs per frame for both ends. With `SSL_MODE_RELEASE_BUFFERS`, OpenSSL allocates a
buffer for each record; its share of that cost has not been measured. Kernel TLS was not tried.
[tls-records.md](tls-records.md) continues from here.

Wrong guess: that `SSL_want_read` could replace `ERR_clear_error` and `SSL_get_error`. It was still
true after a fatal handshake error, so a plaintext client stayed connected until the timeout.

Accepts and handshake steps share one queue that gets 1 ms per iteration, or a fifth of a longer
iteration. Their sockets leave the epoll set while they wait, so they displace no other events.

## Timers

A binary heap with lazy cancellation, and `epoll_pwait2` (Linux 5.11) for timeouts below a
millisecond. Cancelling and restarting one of 60,000 timers takes 0.36 to 0.43 µs, a few percent of
a send, so no timing wheel was built.

## WebSocket

Beast runs on an in-memory stream with an executor that is a plain queue. It therefore shares the
socket, TLS, backpressure and linger code with TCP, and Asio's reactor is never polled.
