# Real power loss

## Question

Does an acknowledged write survive when a whole machine loses its page cache without closing its
connections, and when all machines do so at once? A killed process keeps the page cache, so the fault
scenarios never test `fdatasync`, and the simulator tests only its own model of a disk, not RocksDB on
ext4.

One machine cannot answer it: cutting its power also ends the bots, and with them the record of what
was acknowledged. The smallest cluster that can is three server machines and one for the bots.
