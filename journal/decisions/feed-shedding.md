# Feeds follow measured load

## Problem

A landing waits for one replica of every cell, so the slowest scene loop among dozens sets its tail. Feeds left a replica only after a slow-node verdict, and then all at once. Two
[runs on real machines](../measurements/real-machines.md) collapsed that way: the partners got half as much load again, and saturated. A saturated scene loop without a verdict kept its feeds.

## Options

| option | why not |
|---|---|
| Repeat a late scene on a second replica | A scene is a standing query on an ordered feed, with members, credit and a resume timestamp. A second one needs a second feed, and doubles the load exactly when loops are late. |
| Each gateway moves by the latency that it sees | It knows only the replica that it reads, and 150 loops would move together. |
| Weights, with rendezvous hashing | A random split of 12 gateways is far less even than today's round-robin. |
| **The node sheds eighths, by its partners' utilization** | Chosen. One decider per cell, one byte to two peers four times a second, and the round-robin stays. |

Each gateway loop has a fixed rank from 0 to 7, and avoids a node whose level is above it. Shed feeds return as promptly as they leave; with the usual 15 to 30 s, the level would have
unwound completely before the first feed was back. The planner also had to change: with one replica avoided, it dealt all gateways anew to the other two, including those that already read them.

The utilization is wall time, so it includes what a host withholds. A step's cost to a partner is taken as proportional to its whole load, which errs on the safe side. In a model of 5,000 random cells, every one settles within 12 steps,
and no receiver passes 70% (`FeedSheddingTest`).

In [run 16](../measurements/real-machines.md#the-second-series), 10 of 36 data nodes shed feeds at some time, and no cell collapsed. We have no run with the same build and without shedding, so **its own gain on real machines is not isolated**. It cannot help
a cell that lacks a replica, as in run 17. It also leaves feeds on a slow disk, whose reads then delay landings (run 12). The levels of run 16 changed 108 times in 140 s, so on such hosts they do not settle.

## Several barriers in flight

A gateway sent a barrier only after the previous one had passed on every feed. So a landing waited for the slowest feed three times: for its scene, for the previous barrier and for its own. Up to eight
are now in flight. In virtual time, with a round trip of 200 ms, a landing that starts 30 ms after another ends within 100 ms of it, instead of a round trip later. The first of the three waits remains, since
a scene omits a visitor that has just docked, and only a later barrier shows that dock.
