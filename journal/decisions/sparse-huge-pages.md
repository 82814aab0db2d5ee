# The gaps of sparse huge pages

**Problem.** In 30 minutes of `steady` with more logins, launches and syncs, the `unused` heap of three nodes grew from 270 to 795 MiB and was still
rising, while allocations stayed at about 1,000 MiB. The region returned only whole 2 MiB pages, so one live object kept a page resident.

| option | verdict |
|---|---|
| Release every gap | Splits nearly all pages. A loop without huge pages [was 7 to 10 points busier](../measurements/memory.md). Not run. |
| One arena for all threads | Rejected earlier, because loops would share locks with compaction. |
| Split the emptiest pages, only above a budget | Chosen. They hold the fewest live bytes, so they cost the fewest TLB entries for each byte returned. |

The region keeps two bits for each 4 KiB: committed now, and used since the last scan. Every 30 s it releases gaps that were idle for that
whole time, until the rest is at most a quarter of the used memory. A split page is marked `MADV_NOHUGEPAGE`, or `khugepaged` would fill it again, and becomes
huge again once it is 7/8 used.

One run of the same scenario at scale 0.04, on three CPUs of a saturated 32-core machine, with one loop per node. MiB, summed over the nodes:

| minute | 1 | 5 | 10 | 13 | 16 | 19 | 22 | 25 | 28 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|
| allocated | 556 | 694 | 917 | 1,013 | 997 | 1,021 | 1,027 | 1,039 | 1,037 | 1,035 |
| unused | 251 | 291 | 350 | 392 | 525 | 476 | 492 | 480 | 517 | 446 |
| in huge pages | 848 | 1,046 | 1,340 | 1,488 | 1,610 | 1,546 | 1,486 | 1,460 | 1,438 | 1,368 |

From minute 16 on, `unused` stayed between 431 and 525. That is more than a quarter, because it includes what jemalloc has yet to decommit, and
what was used in the last 30 s. The share in huge pages fell from 98 to 84% and was still falling.

The release was not run beside it; its figures are from the report of the bug. The bots shared their CPU, lagged by 39 s at p99, and so failed the run's load
check. The effect on CPU was not measured.
