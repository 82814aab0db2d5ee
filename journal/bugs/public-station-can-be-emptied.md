# Any player could empty a station that trades with the public

**Found by** an independent test of the game rules.

**How it showed.** A station granted `trading` to everyone, as the tutorial's does. A stranger put the offer "gives nothing,
takes 100" on their own tug, and accepted it with the station as the visitor. The cargo moved to the tug.

**Cause.** One right covered both accepting a vessel's offers and paying with its cargo. The first is on the owner's terms.
The second is on the terms of the other vessel's owner, who may be the actor.

**Fix.** From rules version 3 on, paying needs ownership, or both the piloting right and an entry in the `player_ids` or
`group_ids` of the trading grant. The rule reads the policy as it is stored, so it needs no migration, and nobody gains a right.

| option | verdict |
|---|---|
| A fourth grant | Stored vessels would be safe, but crews would lose their right until each owner's program knew the new field. |
| The piloting right alone | A pilot without a trading grant can destroy cargo, but could not keep it before. |
| The piloting and trading rights | Built first. The original case still failed, because its station grants all three to everyone. A crew could also empty every station that sells to the public. |
| Both, and `everyone` does not count for trading (chosen) | A ship that a guild shares still trades. |

**The other grants.** `docking` allows only a dock to the vessel. `piloting` also allows `DiscardCargo`, because fuel burns, and
`Separate`, whose part keeps the owner and the policy and has no offers. Neither moves goods to another owner. An offer to one
player opens that offer alone.

**Cost.** A ship that is open to everyone can no longer pay, except for its owner and the players whom it lists.

**Tests.** `GrantTest` in `tests/unit/shard`, also for a station that version 2 stored and for the replay of such a trade;
`CheckerTest.PayingWithAnotherPlayersCargoNeedsMoreThanAPublicGrant`; the planted bug `pay_with_public_cargo`.
