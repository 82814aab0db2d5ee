# A running node without access to the store delays purges (open)

**Found by** a review of the code, and reproduced with three nodes and MinIO.

**Symptom.** One node reloaded a wrong key, and all chat was redacted. With both intervals at 1 s, objects were still in the bucket after 60 s. With the right key, all left.

**Cause.** Only a shard's leader rewrites and sweeps its objects, and leadership ignores access to the store. By the code, if that node or an uploading one restarts
meanwhile, other shards' rewrites wait too, because [an unconfirmed node may have another bucket](bug-live-bucket-copy-loses-data.md).

**Not fixed.** Three changes were considered, and none was implemented:

- Counting a node whose store fails like [one that is down](bug-stopped-node-blocks-purges.md) helps only the shards that it does not lead.
- Giving up its leaderships needs every node's balancer to know of the failure, or they return.
- Uploading and deleting through a peer defeats the check that all nodes share one bucket, whose gaps have lost data before.

Purge requests are durable, so the text leaves once the access is repaired. The node logs the failure, and reports `subspace_object_store_can_upload 0`.

**Test.** `test_redacted_chat_leaves_the_store[1]` is expected to fail.
