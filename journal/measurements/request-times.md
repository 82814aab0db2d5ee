# The time of every kind of request

`tools/requests/time_requests.py` on three nodes of a 32-core machine with a load of about 45, without profile guidance, one run for each universe. Each kind was sent 15 times (`Dock` 45, `Logout` once), 5 to 20 ms after the previous reply.
Cells are the medians in ms with 20,000 and with 1,000,000 vessels. The SDKs run in their [conformance drivers](../../docs/conformance.md), whose round trip is included. The C++ and C# drivers poll every 10 ms, so their columns
show mostly that; `ListSubspaces`, which the gateway answers alone, is each column's floor.

## Gaps

**A lone read no longer waits for a round.** Directly through the C++ SDK, a look-up took 0.1 and 0.2 ms, where the release took 8. On a busy node it [still does](../decisions/slow-listings.md#a-lone-read).

**The worst gap of a player was a landing**, which took 33 ms for `SetFocus` and 45 for `Sync` in a first run, beside 3 for a write. A gateway counted as busy after one request to its feeds, so each later step waited for the next
16 ms slot, and a second barrier for 48 ms. It is now busy only after six requests within 192 ms, which is the same rate. A `SetFocus` on a new vessel, 50 or 500 ms after its launch, went from a median of 24 ms (19 to 46) to 3 (2 to 19),
in 24 samples each. The price is that a gateway with under 31 batches of requests a second now aligns fewer of them with the other gateways'.

**In this tool's sequence, landings are still slow.** The table has the first half of that change, without the barriers. With both, `SetFocus` took 14 to 71 ms and `Sync` 10 to 36, by column. In a script of single steps, `SetFocus` took 16 to 21 ms
when it came 12 ms after the launch, 37 to 58 after a `Separate`, and about 100 just after a login. The `Sync` names an event that was set just before, which a gateway looks up every 20 ms. None of these was traced.

Not changed: `ChangeSettings` polls for its topology after 50 ms. `SetEvent` is the only kind that clearly grows with the universe, which has 500 events instead of 10.

## Players

| request | Python | C++ | TypeScript on Node | C# on .NET | longest of all |
|---|---|---|---|---|---|
| `Launch` | 3.0, 2.4 | 7.9, 7.9 | 3.6, 2.9 | 16.0, 17.8 | 79 |
| `Update` | 3.1, 3.0 | 6.8, 7.2 | 3.5, 3.9 | 13.9, 15.1 | 165 |
| `Separate` | 3.9, 3.7 | 7.1, 7.1 | 4.0, 4.8 | 16.5, 14.7 | 62 |
| `ChangeDefinition` | 3.0, 2.2 | 7.0, 9.4 | 3.6, 3.8 | 16.3, 17.0 | 23 |
| `SetFocus` | 15.8, 58.2 | 44.1, 42.9 | 45.2, 73.3 | 51.1, 47.5 | 175 |
| `Track` | 1.4, 1.5 | 3.4, 8.3 | 3.3, 2.8 | 14.6, 17.1 | 26 |
| `GetDefinition` | 2.6, 2.0 | 8.5, 5.0 | 3.0, 3.3 | 16.3, 15.2 | 22 |
| `GetViewDefinitions` | 1.0, 1.3 | 4.7, 6.3 | 2.6, 2.0 | 14.5, 14.2 | 24 |
| `FindApproaches` | 3.7, 2.9 | 6.8, 6.2 | 4.6, 4.6 | 17.0, 14.9 | 25 |
| `Rename` | 3.0, 2.1 | 6.3, 7.3 | 3.9, 3.1 | 15.4, 15.0 | 33 |
| `SetAccess` | 2.8, 2.1 | 7.0, 5.4 | 3.7, 3.1 | 14.2, 16.2 | 22 |
| `DiscardCargo` | 2.8, 2.0 | 6.8, 7.0 | 3.5, 3.2 | 16.5, 14.5 | 24 |
| `ReleaseControl` | 3.0, 2.0 | 5.7, 10.3 | 3.5, 3.0 | 16.1, 15.4 | 22 |
| `TakeControl` | 3.1, 2.1 | 7.0, 6.1 | 3.0, 2.6 | 16.2, 17.5 | 36 |
| `SetOffers` | 2.5, 2.0 | 8.8, 4.3 | 3.1, 3.1 | 14.4, 15.9 | 22 |
| `Purchase` | 4.1, 3.2 | 9.6, 7.7 | 5.4, 4.8 | 15.8, 16.6 | 25 |
| `Dock` | 3.3, 2.1 | 6.6, 6.7 | 3.6, 2.9 | 15.4, 15.7 | 24 |
| `Trade` | 2.7, 2.1 | 3.9, 6.2 | 3.1, 3.0 | 20.2, 14.6 | 21 |
| `SetDockedState` | 3.7, 2.0 | 6.5, 5.3 | 2.6, 3.0 | 16.6, 14.9 | 24 |
| `Undock` | 3.2, 2.5 | 5.7, 5.0 | 2.9, 3.1 | 19.9, 16.6 | 54 |
| `Detach` | 5.2, 3.0 | 7.3, 8.0 | 3.9, 4.0 | 16.4, 18.0 | 23 |
| `Merge` | 3.2, 2.5 | 7.0, 7.1 | 4.3, 3.0 | 15.8, 18.0 | 24 |
| `Split` | 4.9, 3.8 | 7.3, 6.4 | 4.7, 3.7 | 17.4, 15.7 | 23 |
| `TransferOwnership` | 3.9, 1.8 | 9.5, 7.0 | 2.8, 2.9 | 14.0, 16.4 | 20 |
| `Remove` | 3.0, 2.1 | 6.5, 7.1 | 2.9, 3.3 | 16.7, 16.0 | 23 |
| `ListVessels` | 5.4, 4.6 | 7.3, 8.1 | 8.4, 7.8 | 17.7, 18.0 | 26 |
| `GetVessel` | 1.6, 2.0 | 8.5, 6.5 | 3.1, 3.3 | 17.0, 19.2 | 23 |
| `ListSubspaces` | 1.5, 1.6 | 4.5, 6.4 | 2.5, 3.0 | 19.4, 17.3 | 25 |
| `GetPlayerClock` | 1.3, 1.6 | 6.1, 6.9 | 2.4, 2.8 | 15.5, 14.2 | 22 |
| `SetOfflineClock` | 2.8, 1.8 | 4.7, 7.1 | 2.9, 2.7 | 14.8, 16.6 | 21 |
| `Warp` | 3.2, 2.2 | 2.9, 7.6 | 2.6, 3.1 | 14.0, 15.8 | 46 |
| `StopWarp` | 3.3, 2.3 | 7.3, 6.9 | 2.9, 3.9 | 17.4, 16.0 | 22 |
| `Sync` | 36.1, 28.5 | 31.1, 28.0 | 36.2, 25.7 | 26.7, 19.3 | 56 |
| `JoinChannel` | 2.0, 1.5 | 4.0, 5.8 | 2.8, 2.8 | 15.6, 16.1 | 22 |
| `SendChat` | 6.3, 4.2 | 11.0, 12.3 | 3.6, 3.4 | 18.4, 14.3 | 128 |
| `LeaveChannel` | 1.2, 1.0 | 9.1, 4.1 | 2.0, 1.7 | 14.5, 15.3 | 22 |
| `ReadChat` | 4.8, 2.9 | 9.3, 6.7 | 6.3, 5.4 | 20.2, 18.6 | 25 |
| `BlockPlayer` | 3.5, 2.0 | 9.0, 6.9 | 3.1, 3.1 | 15.2, 17.4 | 22 |
| `Logout` | 2.6, 2.4 | 7.6, 5.9 | 6.6, 7.1 | 23.3, 22.5 | 23 |

## Operators

Over HTTP, with a new connection for each request.

| request | medians | longest |
|---|---|---|
| `CreateAccounts` | 4.0, 3.7 | 7 |
| `CreateVessels` | 3.6, 3.5 | 7 |
| `UndockVessel` | 6.2, 5.6 | 12 |
| `GrantGoods` | 3.0, 3.2 | 6 |
| `TakeGoods` | 3.7, 3.3 | 9 |
| `RenameVessel` | 3.2, 2.8 | 7 |
| `SetLeadLimit` | 3.4, 2.9 | 6 |
| `SetVendorOffers` | 3.4, 3.3 | 7 |
| `ListVersions` | 3.1, 2.6 | 7 |
| `GetVesselAtTime` | 2.5, 2.7 | 12 |
| `FindApproachesAtTime` | 3.8, 3.8 | 8 |
| `RemoveVessel` | 3.5, 3.0 | 6 |
| `Relaunch` | 3.6, 3.2 | 6 |
| `ListVesselsAtTime` | 9.2, 9.4 | 13 |
| `ReadEvents` | 8.9, 9.2 | 13 |
| `SetEvent` | 7.2, 16.1 | 28 |
| `ListSubspaces` | 2.4, 2.3 | 7 |
| `GetUniverseStatus` | 3.6, 5.3 | 10 |
| `GetAccount` | 1.9, 2.0 | 11 |
| `ExportAccount` | 8.7, 8.1 | 15 |
| `ChangeAccount` | 4.7, 3.2 | 24 |
| `EraseAccount` | 6.8, 5.2 | 10 |
| `AdvanceIdleAccounts` | 6.2, 8.4 | 10 |
| `ConfigureChannel` | 3.0, 2.5 | 5 |
| `Announce` | 3.6, 2.8 | 46 |
| `RedactChat` | 3.0, 2.5 | 8 |
| `ReadChat` | 4.3, 3.4 | 9 |
| `ChangeSettings` | 57.3, 56.6 | 64 |
