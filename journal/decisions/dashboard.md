# A dashboard that stays fast with 2,000,000 vessels

All figures are from single runs on an 8-core machine with a load average of 15 to 20, in Chromium
without a GPU. They show orders of magnitude only.

## What the map loads

Earth has about a million vessels in the reference workload, and the node that answers also serves
players.

| option | outcome |
|---|---|
| Page through `list_vessels` in the browser | Not built: each record carries its payload and attributes, all converted to JSON. |
| A density grid computed by each shard | Not built: it propagates every vessel for every time that is asked for, and no vessel can be clicked. |
| The same listing reduced to ids and positions, cut at 50,000 | Chosen. First vessels within 0.5 s, all after 2.5 to 5.9 s. |

No sampling code was needed. Ids start with a hash of the launcher, so a prefix of the listing is a
sample, and the cursor divided by 2^64 is its fraction: 4.7% here. Its weakness is that one launcher's
debris cloud is wholly in or out.

A page still costs about 14 ms of event loop time on a single node, although JSON conversion runs on a
background thread. Reducing records to positions at the replica is the next thing to try.

## How it draws

One `fillRect` per vessel took 90 ms per frame for 50,000 vessels. Writing into an `ImageData` took
58 ms. A first measurement of 33 ms was wrong: that version never put the image on the canvas, and no
test would have noticed, since they only read captions. One now looks for a station's pixels.

The first time axis drew only the largest subspace of each pixel column, and held 60 frames per second
with 19,989 subspaces. But two subspaces a second apart looked like one, and the smaller could not be
clicked. Markers that would overlap are now one group, and a click zooms into it. The width still bounds
the drawing.

## A page that outlives its node

| option | outcome |
|---|---|
| Poll the other nodes from the same page | Not built: every node would need CORS, the Content-Security-Policy would have to list them, and a browser cannot ask about an unknown certificate during a `fetch`. |
| Keep the view in the URL's fragment, and link to it on the other nodes | Chosen. Reload, Back and shared links come with it. The token is added on the click only. |

## Imports

Equal times share a subspace only within one request, because a subspace is universe time minus the
cluster time of arrival. A large file would have split one cohort into a subspace per batch, so the
importer converts times to subspace ids against one reading of cluster time.
