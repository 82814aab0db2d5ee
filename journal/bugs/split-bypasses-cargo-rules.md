# Splitting a module off gave cargo away, and revealed it

**Found by** an independent test of stations with authority and privacy, by reading and then on three real nodes.

## A pilot could empty a station

**How it showed.** A station with 100 units granted `docking`, `merging`, `piloting` and `trading` to everyone. A stranger's `Trade` with the station as the payer got
`PERMISSION_DENIED`. The stranger then merged an empty vessel, and sent `Split` for that module with 60 units. The new vessel was theirs, with the goods.

**Cause.** `Split` took its rule from `Separate`, where the piloting right suffices because the part keeps the parent's owner. A module has an owner of its own, so this
reopened [the earlier defect](public-station-can-be-emptied.md). The checker had the same rule, and so accepted it.

**Fix.** Cargo that leaves with another owner's module needs the right to pay. That also covers a pilot who fills an accomplice's module.

**Tests.** `StationTest.SplitOfCargoToAnotherOwnerNeedsThePayingRight`, which fails without the fix. The checker has the new rule, but no test or planted bug exercises its refusal.

## The new vessel was public

**How it showed.** A station and its module both had `hides_cargo` and `is_unlisted`, and one owner. The owner split the module off with 30 units. A stranger found it
in the owner's listing, and read its cargo.

**Cause.** A merge ends the module's policy, and `Split` has no field for a new one. A later `SetAccess` leaves the first version public, for every player at that time.

**Fix.** The new vessel inherits both fields from its parent. It still inherits no grant, since those were the choice of the parent's owner.

**Tests.** `StationTest.SplitModuleInheritsPrivacyButNoGrant`, which fails without the fix, and `MergeTest.PartHasThePrivacyOfItsParent` for the checker.
