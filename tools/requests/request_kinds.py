"""Sequences that send every kind of request once, and that can be repeated on one universe."""

import itertools
import math
import random
from typing import Awaitable, Callable

from google.protobuf.message import Message

from subspace import Location, messages as v1

EARTH_ID = 4
EARTH_MU = 3.986004418e14
PAGE_SIZE = 100
HOUR_MS = 3_600_000
# subspace-requests creates these.
IMPORTED_ACCOUNT_COUNT = 1000
TRAFFIC_CHANNEL = v1.Channel(name="traffic")

SendRequest = Callable[[Message], Awaitable[v1.Reply]]

_new_player_ids = itertools.count(1 << 40)


def make_goods(good_id: int, quantity: int = 1) -> list[v1.Goods]:
    return [v1.Goods(good_id=good_id, quantity=quantity)]


def make_state(radius_m: float) -> v1.VesselState:
    return Location(EARTH_ID, (radius_m, 0, 0), (0, math.sqrt(EARTH_MU / radius_m), 0)).to_state()


def make_listing() -> v1.ListVessels:
    return v1.ListVessels(body_id=EARTH_ID, after_vessel_id=random.getrandbits(63), limit=PAGE_SIZE)


def make_station(state: v1.VesselState) -> v1.NewVessel:
    everyone = v1.Grant(everyone=True)
    return v1.NewVessel(kind=v1.VESSEL_KIND_STATION, state=state, port_count=2,
                        access=v1.AccessPolicy(docking=everyone, trading=everyone,
                                               lead_limit_ms=-1))


class Session:
    """`send` is timed. `prepare` sends an operator's request that is not."""

    def __init__(self, send: SendRequest, prepare: SendRequest,
                 get_stamp: Callable[[], Awaitable[int]], player_id: int) -> None:
        self.send = send
        self.prepare = prepare
        self.get_stamp = get_stamp
        self.player_id = player_id

    async def send_player_requests(self) -> None:
        await self.send_vessel_requests()
        page = (await self.send(make_listing())).vessels
        await self.send(v1.GetVessel(vessel_id=random.choice(page.vessels).version.vessel_id))
        await self.send(v1.ListSubspaces(limit=PAGE_SIZE))
        await self.send(v1.GetPlayerClock(player_id=random.randint(1, IMPORTED_ACCOUNT_COUNT)))
        await self.send(v1.SetOfflineClock(stops_offline=True))
        await self.send(v1.Warp(rate=10))
        clock = (await self.send(v1.StopWarp())).clock
        await self.prepare(v1.SetEvent(name="next", time=clock.time + 60_000))
        await self.send(v1.Sync(subspace_name="next"))
        channel = v1.Channel(name=f"log-{self.player_id}")
        await self.send(v1.JoinChannel(channel=channel))
        await self.send(v1.SendChat(channel=channel, text="x" * 80))
        await self.send(v1.LeaveChannel(channel=channel))
        await self.send(v1.ReadChat(channel=TRAFFIC_CHANNEL, limit=PAGE_SIZE,
                                    after_sequence=random.randrange(IMPORTED_ACCOUNT_COUNT // 2)))
        await self.send(v1.BlockPlayer(player_id=1, is_blocked=True))

    async def send_vessel_requests(self) -> None:
        send = self.send
        state, stamp = make_state(random.uniform(7e6, 3.7e7)), await self.get_stamp()
        offer = v1.Offer(offer_id=1, gives=make_goods(2), takes=make_goods(1), is_standing=True)
        station = make_station(state)
        station.cargo.extend(make_goods(2))
        station_id = (await self.prepare(v1.CreateVessels(vessels=[v1.ImportedVessel(
            owner_id=self.player_id, stamp=stamp, vessel=station, vendor_offers=[offer]
        )]))).operator_result.vessel_ids[0]
        ship_id = (await send(v1.Launch(stamp=stamp, vessel=v1.NewVessel(
            state=state, cargo=make_goods(1, 3))))).write.vessel_id
        pair = {"visitor_id": ship_id, "host_id": station_id}

        await send(v1.Update(vessel_id=ship_id, stamp=stamp, state=state))
        part_id = (await send(v1.Separate(vessel_id=ship_id, stamp=stamp, state=state,
                                          part=v1.NewVessel(state=state)))).write.vessel_id
        await send(v1.ChangeDefinition(vessel_id=ship_id, definition=random.randbytes(1400)))
        await send(v1.SetFocus(focus=v1.Focus(vessel_id=ship_id)))
        await send(v1.Track(vessel_ids=[station_id]))
        await send(v1.GetDefinition(vessel_id=ship_id))
        await send(v1.GetViewDefinitions(vessel_ids=[ship_id]))
        await send(v1.FindApproaches(vessel_id=ship_id, duration_ms=HOUR_MS, max_distance_m=10_000))
        await send(v1.Rename(vessel_id=ship_id, name="Probe"))
        await send(v1.SetAccess(vessel_id=ship_id, access=v1.AccessPolicy(hides_cargo=True)))
        await send(v1.DiscardCargo(vessel_id=ship_id, goods=make_goods(1)))
        await send(v1.ReleaseControl(vessel_id=ship_id))
        await send(v1.TakeControl(vessel_id=ship_id))
        await send(v1.SetOffers(vessel_id=station_id, offers=[offer]))
        await send(v1.Purchase(vessel_id=ship_id, station_id=station_id, offer=offer, lot_count=1))
        await send(v1.Dock(**pair))
        await send(v1.Trade(**pair, offer=offer, lot_count=1))
        await send(v1.SetDockedState(vessel_id=ship_id, payload=b"docked"))
        await send(v1.Undock(**pair))
        await send(v1.Dock(**pair))
        await send(v1.Detach(visitor_id=ship_id))
        await send(v1.Dock(visitor_id=part_id, host_id=station_id))
        await send(v1.Merge(visitor_id=part_id, host_id=station_id))
        module_id = (await send(v1.Split(vessel_id=station_id, module_id=part_id))).write.vessel_id
        await send(v1.TransferOwnership(vessel_id=module_id, new_owner_id=1))
        await send(v1.Remove(vessel_id=ship_id))

    async def send_operator_requests(self, send_as_player: SendRequest) -> None:
        send = self.send
        player_id, stamp = next(_new_player_ids), await self.get_stamp()
        state = make_state(random.uniform(7e6, 3.7e7))
        await send(v1.CreateAccounts(accounts=[v1.NewAccount(player_id=player_id, time=stamp)]))
        station_id, ship_id = (await send(v1.CreateVessels(vessels=[
            v1.ImportedVessel(owner_id=self.player_id, stamp=stamp, vessel=vessel)
            for vessel in (make_station(state), v1.NewVessel(state=state))
        ]))).operator_result.vessel_ids
        await send_as_player(v1.Dock(visitor_id=ship_id, host_id=station_id))
        await send(v1.UndockVessel(visitor_id=ship_id, host_id=station_id))
        await send(v1.GrantGoods(vessel_id=ship_id, goods=make_goods(1)))
        await send(v1.TakeGoods(vessel_id=ship_id, goods=make_goods(1)))
        await send(v1.RenameVessel(vessel_id=ship_id, name="Probe"))
        await send(v1.SetLeadLimit(vessel_id=station_id, lead_limit_ms=HOUR_MS))
        await send(v1.SetVendorOffers(vessel_id=station_id))
        await send(v1.ListVersions(vessel_id=ship_id))
        await send(v1.GetVesselAtTime(vessel_id=ship_id, time=stamp))
        await send(v1.FindApproachesAtTime(time=await self.get_stamp(), search=v1.FindApproaches(
            vessel_id=station_id, duration_ms=HOUR_MS, max_distance_m=10_000)))
        await send(v1.RemoveVessel(vessel_id=ship_id))
        await send(v1.Relaunch(vessel_id=ship_id, sequence=1))
        await send(v1.ListVesselsAtTime(listing=make_listing(), time=stamp))
        await send(v1.ReadEvents(limit=PAGE_SIZE))
        await send(v1.SetEvent(name="moved", time=stamp))
        await send(v1.ListSubspaces(limit=PAGE_SIZE))
        await send(v1.GetUniverseStatus())
        await send(v1.GetAccount(player_id=random.randint(1, IMPORTED_ACCOUNT_COUNT)))
        await send(v1.ExportAccount(player_id=random.randint(1, IMPORTED_ACCOUNT_COUNT)))
        await send(v1.ChangeAccount(player_id=player_id, is_muted=True))
        await send(v1.EraseAccount(player_id=player_id))
        await send(v1.AdvanceIdleAccounts(time=1, min_idle_ms=HOUR_MS))
        channel = v1.Channel(name="notices")
        await send(v1.ConfigureChannel(channel=channel, slow_mode_ms=1000))
        chat = (await send(v1.Announce(channel=channel, text="x" * 80))).operator_result.chat
        await send(v1.RedactChat(channel=channel, sequence=chat.sequence))
        await send(v1.ReadChat(channel=TRAFFIC_CHANNEL, limit=PAGE_SIZE))
        await send(v1.ChangeSettings(settings=v1.Settings(max_page_size=random.randint(500, 999))))
