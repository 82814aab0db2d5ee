# Suspended offers, stale settings and module renames

**Found by** a tester who wrote none of them, on three real nodes at 7fbf0656. All are fixed. The tests are in `test_stations.py`, `test_settings.py` and `station_checks_test.cc`.

| defect | cause | fix |
|---|---|---|
| A relaunch reopened a suspended offer. | A suspension names a station's id, and the copy has a new one. | The shard omits the offers that are suspended at the original's id. |
| Writing back settings that were read earlier ended suspensions. | Each stated field replaces its setting, and a copy states all. | `Settings.settings_version`; see below. |
| `settings set --file` ignored an empty `[good_allowances]`. | A message cannot state an empty list. | Each list of `Settings` that a file states as empty goes into `reset_names`. |
| `vendor suspend` accepted an offer id that does not exist. | It checked only the vessel's kind. | It searches the retained versions, because players in the past can still buy a replaced offer. |
| `"remove_suspended_offers": [{}]` ended the suspension of offer 0. | Only the entries to add were validated. | Both lists are. |

## The same kinds elsewhere

**New ids.** Only a relaunch copies vendor offers. A merge drops the visitor's, the part of a split or separation has none, an import states its own, and a restore keeps the ids.
Adding suspensions for the new id would have left a window between the shard's entry and the metadata group's, in which the offer sells.

**Empty tables.** The table was also ignored in a restore and in the check of a restart, and together with `good_allowances.2=20` it kept the other goods. `launch_sites = []` was refused, and now empties the list too.

**Stale copies** affected `good_allowances`, `launch_sites` and every scalar as well.

| option | verdict |
|---|---|
| Ignore `[]` again, as the release did | A stale list with one entry still drops the second. Rejected. |
| Make `suspended_offers` read-only within `settings` | It leaves the other settings exposed. Rejected. |
| `ETag` and `If-Match` | A program must opt in, and the SDKs have no headers. Rejected. |
| A counter inside `Settings`, which a copy carries without its author's help (chosen) | A stale copy gets `STALE`. A program that saves the settings and later restores them must now drop that field. |

## The checker

It had become looser for renames in da773e5e: an operator's request never counts as acknowledged there, so `apply_module_rename` never compared `module_id`. A rename to the current name could then change another name.
It now takes the requested target. That alone would have given false reports, because such a rename also matches the event of a rename with another target. So the matching prefers the request whose target has changed.
