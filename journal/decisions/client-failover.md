# Client failover

## Problem

Writes must resume within 2 s of a node's failure. A killed process resets its connections, but a paused
or isolated one says nothing, and TCP takes minutes to notice. So the client has to judge silence. If it
judges too readily, 60,000 clients answer a short overload with 60,000 TLS handshakes and landings.

## Detecting silence

Options, compared on paper:

| option | why not |
|---|---|
| A timeout per request | A sync may rightly take 10 s, and an election delays replies on healthy nodes too. |
| Client pings every 250 ms | 240,000 more frames a second each way, above the whole update load. |
| **Server frames every 250 ms, only while it owes an answer** | Chosen. It costs nothing when replies are prompt. |

The timeout is three missed frames, 750 ms, plus 50 ms in which the client's loop polls once more. If that
timer fires late, the client itself was stalled and the node's frames may be in the socket, so the period
repeats, up to four times. The Python SDK gets the same effect by counting 50 ms ticks, each as at most 100 ms.

The timeout widens after the second consecutive timeout, not the first. A machine holds several nodes, so
the next node may be silent too, and 0.8 s + 1.6 s would miss the target.

Scripted nodes in the simulator (`client_test`, one seed, no election):

| fault | update sent to acknowledged |
|---|---|
| node killed | under 1 ms |
| node paused | 800 ms |
| node isolated, and the next one silent too | 1,632 ms |
| every node silent for 2 s before each Welcome | 5,376 ms and 4 attempts; a fixed timeout would never connect |

An idle client is owed no answer, and hears only keepalives. At one every 2 s it left a paused node after
2.8 s, which was nearly all of a 3.2 to 3.5 s view gap. At one a second the gap was 2.6 and 2.7 s on two
seeds. At full size the global channel alone sends each client two frames a second, so we expect few more
frames; that was not measured by itself.

## Addresses

Addresses came only with the Welcome, so a client was stranded once every node that it knew had been
replaced. They now come again after each change, in the next frame that is due anyway, so a topology
change causes no burst of sends. A client that is disconnected throughout still needs a configured address.

## Backoff

It is linear, 50 ms a failure up to 1 s. Doubling from 25 ms would be asleep for up to 800 ms just when a
one-second election ends.

A wrong guess: the first version lowered the failure count at each Welcome, so that a second fault soon
after a long outage would be handled quickly. Against nodes that welcome and then disconnect, one client made
134 connections in 10 s. Now only a connection that lasts 5 s clears the count, and the same test sees
fewer than 30. The price is up to 1 s of backoff for a fault within those 5 s.

## Moving to another node

Closing first would stall requests for a handshake and a login, or for 0.8 s if the hint names a dead node.
Waiting for an idle moment may never end for a pilot. So the client logs in at the new node while it uses the
old one, and resends what is unanswered at the new Welcome. The focus may change between that Login and its
Welcome, so it is compared and set again.

## Stamps

| option | result |
|---|---|
| The last stated time | Always safe, but up to 2 s old, and successive updates share one stamp. |
| Extrapolate at the clock's rate | At 100,000x, 1 ms of error is 100 s in the future, and a monotonic stamp stays invalid for that long. |
| **Extrapolate at 0.98x, whatever the rate** | Chosen. No online clock is slower than 1x, so pending warps and stops need no handling. |

One case remains. Time stands still while the whole cluster is down, and a client extrapolates for up to
2.8 s before it notices. Those writes cannot be stamped again, because their states belong to their stamps.
After reconnecting, the queue waits until each stamp has been reached again.

## Cost

`client_benchmark`, on a busy 8-core machine, three runs, without sockets: 3.0 KB per connected client. An
update and its acknowledgement take 0.57, 0.77 and 0.79 µs with 1,000 clients, and 2.27, 1.21 and 1.31 µs with
15,000. Each client has two timers, which a frame restarts only if it brings their deadline forward.

## Python propagation

Comparing 5,000 random states with the server's code found one bug, in Python: for a vessel released at rest
with all coordinates negative, position times velocity is negative zero, `atan2` gave -π for π, and the
impact came a whole period late.

## A silent zone

Writes waited 4.8 s and views 7.4 s at full size, and new logins took over 2 s.

| option | outcome |
|---|---|
| A shorter silence timeout | Not built. Pilots leave after 0.8 s, before the elections end, and the survivors are then saturated until 4.5 s. Earlier detection would add no capacity, and risks false alarms on lossy links. |
| **Spread the idle clients' logins after a timeout too** | Chosen: over 2.2 s instead of 0.6 s. |
| Remember failed addresses | A new process has nothing to remember. |
| Give up a first login sooner | A client with a round trip of 200 ms would never connect. |
| Race whole logins | Two would replace each other. |
| **Race the handshakes, and send the `Login` on the first** | Chosen. A reconnection also keeps its position in a queue. Moves and redirects do not race, because their address matters. |
| TLS resumption | Not built. It needs ticket keys that all nodes share. |

Together, [two runs](../measurements/faults-at-full-size.md#checked-runs) had write gaps of 1.98 and 2.09 s and view gaps of 4.8 and 4.1 s. The `login` p99 during the silence was 1.0 and 1.4 s, which only racing affects.

## Can a move strand a client?

Players who returned to a formerly slow link had gaps of 9 s on real machines. By reading, every state of a move has a deadline: a silent target is left, and one that only sends keepalives ends the login at its own timeout.
A late frame makes the timeout 3 s, and a client that lags by 1.2 s, as those bots did, adds up to four such periods. That comes to 7.8 s, which fits but is not proven.

The reading found another defect. When the old connection failed, the shorter timeout applied at once, and the move gave up its position in the target's queue. It now keeps that handshake and races another node.
