# Outages and ordinary set-ups

Each test below failed on 3f07c25, or with the fix taken out.

| symptom | cause | fix | not chosen | test |
|---|---|---|---|---|
| A proxy's 502 after an applied grant was a plain failure. | Only 503 and 504 counted as unknown. | A failure is the node's only if it has one of the node's statuses and names an `ErrorCode`. Anything else, also a 200 that does not parse, is retried under the same key. | A response header, which proxies may drop. | `test_response_of_a_proxy_is_retried_under_the_same_key` |
| Chat from before the first retention stayed on disk. | It had no record in the expiry index. Expiry also caused no compaction. | Each checkpoint indexes 1 MiB of older messages, and the purge includes chat once any expires. | Indexing all messages, which costs every universe a third record for each. | `FirstRetentionDeletesOlderMessages`, `ExpiredChatLeavesTheDiskWithoutARedaction` |
| With a silent name server, no link came up. | One lookup thread, and a result after the dial's timeout was discarded. | A thread for each name, and a cache for the process. A dial waits 100 ms for a current result if it has an older one. The Python SDK does the same. | A time to live, which `getaddrinfo` does not report. | `test_host_names.py` |
| A stalled log reader stopped play. | The loop wrote the log. | spdlog's queue, which drops the oldest of 8,192 lines and says how many. | | `test_node_serves_and_stops_while_its_log_blocks` |
| An unreadable index page gave SIGBUS at every start. | The files are mapped and verified lazily. | A handler maps zeros over the page and marks the file, which is then rebuilt. | Reading all files at the start, which is slow and misses a page that fails later. | `UnreadableSegmentTest` |
| A total outage raised no critical alert. | The rules' series vanish with their nodes. | `absent(subspace_ready == 1)`. | | `test_alerts.py` |
| Nodes listened only on 127.0.1.1. | Debian maps a machine's name there. | Such a name stands for 0.0.0.0. Any other name on loopback is logged. | Changing only what `configure` writes, which leaves existing files broken. | `test_node_whose_name_is_loopback_on_its_own_host_is_reachable` |
| The containers of one machine bound their loops to one CPU. | `loop_cpu_index` counted the nodes of a host. The first fix omitted the key for a host with one node, had no test, and left containers with two nodes each on CPUs 0 and 1. | A host's indexes start after those of the earlier hosts with its machine label. | Counting all nodes of the label, which in a rack could repeat a host's own indexes modulo its CPUs. | `ConfigureBindsNoTwoContainersOfAMachineToOneCpu` |
| `drain` left WebSocket players. | They follow no redirect. | They are disconnected 2 s after it, and the command waits for them. | | `test_drain_returns_once_websocket_players_have_left` |
| `update_delivery` raised a standing alarm. | It ran from the stamp, and so included the lead of a viewer up to 2 s ahead. | It and the chat waits run from the log entry, so they omit up to one round. `chat` alone has no limit. | Sending each version's subspace to gateways for a metric. | `LeadOfAViewerIsNoWait`, `test_dashboard_has_the_limits_of_the_benchmark` |

**What failed first.** The log's writer used stdio. While it blocked it held the lock of `stderr`, so `exit()` hung until the exit timer. It now calls `write`.
The first rule for telling element lines from prose took "1 January 2027" for one.

**Changed test.** A node whose log blocks was expected to exit with status 1 after SIGTERM. It must now serve meanwhile, and exit with 0.

**Not done.** No test runs the benchmark beside the dashboard. Tests compare their limits, and the chat metric with what a simulated reader measures.
The TypeScript and C# SDKs use their platform's resolver as before. A real unreadable sector was not tried; a truncated file raises the same signal.
