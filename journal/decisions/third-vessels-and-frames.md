# Rules that need a third vessel or a second frame

## Problem

Three rules fell short of the requirements. A docked visitor could not trade with a neighbour of its host. A listing
had it under the body at which it docked. Vessels on two sides of a sphere of influence's boundary did not see
each other, so a formation vanished one vessel at a time as it escaped. The options below were compared on
paper; only the chosen ones were built.

## Trading from a port

| option | verdict |
|---|---|
| The host's shard copies each state to its visitors. | Up to 256 mailbox messages for each update of a station. |
| The gateway reads both positions first. | It can read history, but every trade pays for up to two rounds of read barriers, and the shard must trust a position that may be out of date. |
| The deciding shard asks the carrier's shard for its head (chosen). | Two more mailbox hops for each docked party, and nothing for other writes. The carrier is not locked. |

A state machine has only heads. If the carrier's is in the actor's future, using it would leak that write, so
the trade gets `PARADOX` with the carrier's id. That is still narrower than a read of history would be.

## Listings

| option | verdict |
|---|---|
| A host that changes body writes a version to each visitor. | An escape is derived and never written, and the new version would lock the visitor against the past. |
| List the hosts, and add their visitors. | Pages are in id order, so each page would need every host. |
| Index all docked visitors under one key, and let the gateway drop those whose host is elsewhere (chosen). | One more batched read for a page that has a visitor. A listing of an empty moon pages through all docked visitors of the universe. |

## Views across a boundary

Capture is the pilot's write, so a vessel in the Sun's frame may be anywhere, even in low Earth orbit. An exact
rule would query every ancestor's index for every scene, and at least double the scenes in the write matcher.

| option | verdict |
|---|---|
| Index a vessel in both frames near a boundary. | A coasting vessel's encounters would have to be predicted for all time. |
| The viewer leases a second scene. | Touches leases, crowds, barriers and landings. |
| The data node adds a tube in the other frame to the same subscription (chosen). | The gateway sees only more members. Any other scene pays two propagations for each child of its body, once. |

The band is a tenth of the sphere's radius on each side. Docking and trading convert frames at any depth.

## What the simulator found

The new site is a circular orbit 30 m inside the Moon's sphere. In one of the first 200 seeds, a listing was
2.7e11 m off. Our first guess was that the checker's tolerance ignored how a second escape amplifies the error
of the first, because the server and the Python SDK agreed to the millimetre. Arithmetic with 50 digits showed that both
were wrong and the checker right. They shared a formula for the radial speed at the boundary that cancels at an
eccentricity of 6e-7, and escaped 213 s late. Near the written radius they now compute its change instead.

## Other findings of the same review

| finding | fix |
|---|---|
| An export held a whole account in memory, several times over. | Pages of about 128 KiB with a token. The special JSON encoder for large replies went away. |
| In both SDKs, if the old connection of a move failed and then the new one, the view stayed marked complete and the application was not told. | The loss is reported once no connection is left. |
| In both SDKs, a retried restoration of the focus or tracking could follow a newer request of the application, and undo it. | The retry waits for that request's outcome. |
| Client datagrams had never run under the simulator. | Three clients in four use them, with loss, duplication and reordering. |

## Crowds in every seed

Only 22 of 301 ordinary seeds had a crowd. A temporary build made every scene one: 60 vessels at one site,
`max_view_size` 4, `near_set_size` 1, and both crowd factors 1.

| failure | cause | fix |
|---|---|---|
| In 9 of 181 seeds a landing was late or never completed. | A survey reached 5% beyond the cut distance, which is only halfway to the first cut vessel. With a gap there, each survey narrowed, found no cut and widened, which reopened the watches of docked visitors before their barrier had passed. | The survey reaches the first cut vessel. None of the 181 stalls. |
| A landing at a boundary lacked a vessel. | The crowd bounded an escaped member by the orbit that it had left. | Such a member has no bound. |

Of 352 seeds after both fixes, one failed, for a reason that has nothing to do with crowds. For
10 s a node received no frame from a client, while its own keepalives kept arriving. That fits a half-open stream
beside a working datagram path. The client never saw silence, and stayed until its login timed out. A connection now
refuses datagrams while its stream is stalled. `DatagramsDoNotHideADeadStream` covers it; the seed itself
could not be repeated, because other changes had altered what it does.

One case remained, which [../bugs/bugs-found-by-simulation.md](../bugs/bugs-found-by-simulation.md#a-stream-that-died-while-idle) resolves. A connection whose frames all fit in datagrams does not use its stream for up to 30 s, so a stream that
a fault left half-open can outlive the healing. In 1 of 400 seeds the next landing then met it, and the client
reconnected after 800 ms of silence. The answer took 905 ms, and the simulator allows 900.
