# One client core, and how it codes messages

**Problem.** A correct client is 2,400 to 3,500 lines. The C++ and Python SDKs duplicated them, which gave 17 bugs, and neither runs on Windows or in a browser.
A core for those targets must cross-compile from Debian, conda-forge or npm packages, with no download at build time and no outside code in the repository.
The C++ SDK's released API hands out libprotobuf messages, and 65,000 bots use it on 11 CPUs.

The obstacle was not I/O: `Client` already ran on an abstract `EventLoop` and `Network`, for the simulator. It was libprotobuf, of which Debian has neither a mingw nor a wasm build, nor a source in a binary package.

## Options

Only the last was built. The others were judged from their packages and interfaces.

| option | why not |
|---|---|
| Cross-compile libprotobuf-lite | Needs its source: a download, or outside code in the repository. |
| nanopb or protobuf-c | Another accessor API, so all logic is rewritten, and the C++ SDK converts or parses every frame a second time. |
| A core on bytes, with protozero (header-only, in Debian) | The same rewrite and second parse. Its reader reports bad input by exceptions, which Debian's wasm libc++abi cannot unwind. |
| A port for each language | A third and a fourth copy of the logic. |
| **The same sources, compiled against generated messages with libprotobuf's accessors** | Chosen. It costs a generator of 150 lines and a runtime of 270. |

With the last, the simulator, the unit tests and the bots exercise the very lines that a browser runs, and an edit to the client reaches every SDK but Python. `GetViewDefinitions`, which
was added on the same day, needed no binding code. The price is a second, small protobuf implementation. It is compared with libprotobuf on 3,000 random requests and replies, and fuzzed.

`absl::Status` needs compiled libraries and threads, and appears in `Network` and in the orbit headers. Taking it out of those would have put an adapter between the bots and their sockets,
so the portable build has a substitute of 65 lines. Boost, fmt and `absl::AnyInvocable` are header-only, and compiled for both targets unchanged. Emscripten was not needed: clang with
Debian's `wasi-libc` gives a module that imports three functions, all for the message of a failed check.

The C++ SDK uses the core as C++, not through the C ABI, for the same reason: the ABI would encode every event again.

## The ABI

Requests, replies, events, options and state cross it as encoded protobuf, so a new request adds nothing to its 16 functions. (The flight planner, which is local, became the 17th.) Only the view is different. Passing 256 decoded versions to JavaScript
would mean about 3,000 `BigInt`s a frame, of which a renderer needs almost none. So the view event omits plain updates, and one call writes all positions into an array of fixed records.

TypeScript uses Protobuf-ES. C# has a generator of its own: NuGet is no source for the build, and a package without `Google.Protobuf.dll` cannot conflict with another copy in a Unity project.

The bodies come in the `Welcome` as messages. With `bodies_toml` the core would have needed toml++, its streams and its exceptions.

**Python stayed a port at first,** because `pip install ./clients/python` would have needed a C++20 compiler. It [moved later](python-on-the-core.md), with wheels, and the core then got zstd.

**The definition cache** is the C++ SDK's, compiled into the core behind two more functions. Debian has no libzstd for mingw or wasm, so the core asks for uncompressed contents, which costs
the gateway a decompression and the link more bytes; neither was measured. A cache in each binding would have been a third and a fourth copy.

**DNS lookups** cannot move into the core, because the host owns the sockets. The C# and Node hosts each share one lookup per name and keep its last result. Before, neither .NET nor Node logged in within 40 s
if each lookup took 8 s, or if lookups failed after an earlier success.

## Measurements

Instructions by callgrind, for a frame with 256 differences, and for one update with its reply.

| build | frame | update |
|---|---|---|
| C++ SDK before | 361,574 | 5,751 |
| C++ SDK, with the libprotobuf calls behind `message_support.h` | 364,020 | 5,761 |
| the same, with the call for each version inline | 358,639 | 5,761 |
| C ABI, which also mirrors the view | 941,587 | |
| the same, with nested messages assigned in place | 845,466 | |

The bots did not get faster. Their profile in `combined` at 6% is flat: 42% is the kernel, and the SDK's largest function has 3.1%. The one visible waste is 2.4% in `get_received_bytes()`, two cache misses for each frame. Without that reading a client
could not tell a partial frame from silence until one more timeout had passed, so it stays.

In wasm on Node 22, with warm caches, the best frame takes 0.103 ms before that last change and 0.084 ms after. Locating all 256 takes 0.052 ms, and making their objects 0.035 ms. So there is no reason for a port
to TypeScript. About a third of the portable decoding is still `malloc`. Recycling its messages needs a `thread_local` with a destructor, which I did not want in a mingw DLL.

The module has 539 KB, and 160 KB with gzip. `--export-dynamic` had kept much of libc++ in it: 598 KB and 177 KB.

500 random motions give the server's positions bit for bit on Linux, under Wine, and in wasm. I had expected mingw's `fma` to differ.

## What the hosts cannot do

- **Report progress.** A browser hides its handshakes and its partial messages, so the silence timeout would end every slow login and every long download. The core adds 1.5 times the last
  handshake to the first, and a square of the attempt count to the second. A fixed 30 s would have delayed each failover during a download. Both are options that the C++ SDK leaves off, since
  handshakes that queue in a login rush would slow the bots' later failovers.
- **Run timers in a hidden tab.** See [the bug](../bugs/hidden-tab-stops-reconnecting.md).
- **Verify a private authority on Mono.** The first C# SDK had a `CertificateAuthority` option, which built an `X509Chain` in the validation callback. Mono's managed chain throws on ECDSA keys. Worse, Mono reports a wrong host name as a chain error, so
  with RSA keys the option would have accepted any host. The SDK now leaves verification to the platform, or to the application's own callback.
- Debian's Mono 6.8 lacks the indexer of `ReadOnlySpan`, so the SDK neither uses nor returns one.

## TLS 1.2

The nodes protect TLS 1.3 records with their own record layer, to save memory. A TLS 1.2 session keeps OpenSSL's connection object instead, and is fed one record at a time, so that the limit on empty records still
applies. A second record layer of our own was not worth it for Mono and old proxies. The memory of such a connection was not measured. Peers still need TLS 1.3.

## The suite

All ten drivers take each step of a case together, on one cluster, because the cases mostly wait. `pytest tests/conformance` took 158 s and 165 s on the loaded 32-core machine; it was not timed on two cores.
It found one server bug: a login that moved to another gateway loop got no bodies, because the request was kept in the connection that the move replaces.
