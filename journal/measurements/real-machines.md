# `steady` on real machines

## Questions

1. What do a node of several loops and its links cost per player at 60,000 and at 240,000 players, and which costs grow faster than the players? One 32-core machine
   cannot hold 240,000 bots and their servers. Smallest clusters: 3 data machines and 4 gateway machines of 8 cores; 12 and 16.
2. Does load leave a data machine whose link is 100 ms slower, and how long do writes and views wait after its power loss? Asked of the smaller cluster.
3. 240,000 players ran. Do 600,000, with a storm of 12,000 and the power loss of a data machine, and what fails first? The same load per machine needs 30 data machines and 40
   gateway machines. Every second gateway has `peer.relay_interval_ms = 0`, which gives that option's gain within one run.
4. That run never had complete views. Does the same cluster hold once feeds stay spread, the workers search the index, and the login ramp is slower?
5. The scene loops of two cells saturated again. Do 16 cells, and the sorted table of scenes, hold 600,000? That is 48 data machines and 40 gateway machines. The same build then runs
   at 60,000 for the CPU ratio, with 24 and with 96 shards, which is the cost of a large default shard count.
6. What does that build take at 240,000 players, on the cluster of the first question?
