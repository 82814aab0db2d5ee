# Suspended offers and module renames (open)

**Found by** a tester who wrote neither, on three real nodes at 7fbf0656. None has a test yet.

| defect | steps |
|---|---|
| A relaunch reopens a suspended offer. | `vendor suspend 1 --station S`, then `vessel relaunch S SEQUENCE`. A purchase at the new id succeeds. |
| Writing back settings that were read earlier ends suspensions. | Read the settings over HTTP, suspend an offer, and post them with another change. Their `"suspended_offers": []` clears the list. |
| An empty TOML table is ignored. | `settings set --file` with an empty `[good_allowances]` and another key prints `done`, and keeps the allowances. |
| A suspension of an offer that does not exist succeeds. | `vendor suspend 11 --station S` prints `done`. |
| An empty entry ends the suspension of offer 0 at all stations. | Post `"remove_suspended_offers": [{}]`. |

**The checker became looser for renames in da773e5e,** by reading. It does not know the request of an operator's event, so `apply_module_rename` never compares `module_id`. A rename to the current name may then change the name of
another module, or of the vessel. It refused both before. The fix is to pass it the requested target. The commit's other changes to the checker are as strict as before, or stricter.
