# A shard without a quorum

Not built. This is a design, by reading.

Other shards keep committing, but views depend on the stopped shard in four ways:

| dependency | change |
|---|---|
| Its feed passes no barrier, and a scene loads only once all shards have a feed. | `FeedSet` excludes a shard that has had no leader for 2 s. Views stay incomplete. A scene that loaded meanwhile must not be resumable. |
| Its resolved time pins the low watermark, which hides every later dock. | Leave it out of the minimum, and hide its vessels until its resolved time has passed the watermark again. |
| An intent that awaits it pins another shard's resolved time. | That feed names such vessels instead, and the gateway hides them too. |
| A landing needs complete feeds. | Land without them, marked incomplete. The checker must then test such a landing against the reachable shards. |

Keeping those vessels frozen in the view would show half of a write. Blocking only the versions whose partner is unreachable fails too:
the blocked vessel's next trade would be half shown.
