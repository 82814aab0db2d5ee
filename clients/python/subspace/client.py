"""The client's public interface. Universe times are milliseconds."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from google.protobuf.message import Message

from . import messages as v1
from .errors import RequestError
from .options import Options
from .session import Session
from .transport import normalize_address

_LOGOUT_TIMEOUT_S = 2.0
_NO_WELCOME_ERROR = v1.Error(code=v1.UNAVAILABLE, message="no node has sent a Welcome")


class Client:
    """One login of a player or an operator, which outlives the failure of any node.

        async with Client("127.0.0.1:7400", token) as player:
            await player.warp_to(player.time + 3_600_000)

    An address is "host:port" (TCP), "tls://host:port", or a ws:// or wss:// URL. A failed call
    raises RequestError. Cancelling a call does not withdraw its request.
    """

    def __init__(
        self, addresses: str | Iterable[str], token: str, options: Options = Options()
    ) -> None:
        default_scheme = "tcp" if options.ssl_context is None else "tls"
        urls = [normalize_address(address.strip(), default_scheme)
                for address in (addresses.split(",") if isinstance(addresses, str) else addresses)]
        if not urls:
            raise ValueError("addresses is empty")
        self._request_timeout_s = options.request_timeout_s
        self._session = Session(urls, token, options)
        self.clock = self._session.clock
        self.view = self._session.view

    async def __aenter__(self) -> "Client":
        try:
            await self.log_in()
        except BaseException:
            self.close()
            raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        with contextlib.closing(self), contextlib.suppress(RequestError, TimeoutError):
            if self.address and self.player_id:
                async with asyncio.timeout(_LOGOUT_TIMEOUT_S):
                    await self.log_out()

    @property
    def address(self) -> str | None:
        """The URL of the current node, or None while not connected."""
        return self._session.link.core.get_state().url or None

    @property
    def welcome(self) -> v1.Welcome:
        return self._session.welcome

    @property
    def player_id(self) -> int:
        return self.welcome.player_id

    @property
    def time(self) -> int:
        """The newest time that the server stated."""
        return self.clock.stated_time

    async def log_in(self) -> v1.Welcome:
        """Waits until the client is connected. After a timeout it keeps trying until close()."""
        try:
            await self.wait_until(lambda: self.address, self._request_timeout_s)
        except TimeoutError:
            error = self._session.link.core.get_state().last_error
            raise RequestError(error if error.code else _NO_WELCOME_ERROR) from None
        return self.welcome

    async def log_out(self) -> None:
        """Ends the login and closes the client."""
        await self.send(v1.Logout())

    def close(self) -> None:
        """Disconnects and fails the unanswered requests. The login lasts login_timeout_ms more."""
        self._session.close()

    def send(self, message: Message) -> asyncio.Future[v1.Reply]:
        """Queues a Request or any of its kinds, such as Dock or CreateAccounts.

        Requests are sent in the order of these calls, those of one loop iteration in one frame,
        and are retried until Options.request_timeout_s.
        """
        return self._session.send(message)

    async def call_operator(self, message: Message) -> v1.OperatorResult:
        """ReadChat and ListSubspaces must be passed inside an OperatorRequest."""
        return (await self.send(message)).operator_result

    async def wait_until(
        self, predicate: Callable[[], object], timeout_s: float | None = 30.0
    ) -> None:
        """Raises TimeoutError after `timeout_s`, and RequestError if the client closes."""
        async with asyncio.timeout(timeout_s):
            await self._session.wait_until(predicate)

    async def _choose_stamp(self, stamp: int | None) -> int:
        if not self.welcome.protocol_version:
            await self.log_in()
        return self.clock.get_stamp() if stamp is None else stamp

    # Vessels. Without `stamp`, a write uses clock.get_stamp().

    async def launch(self, vessel: v1.NewVessel, stamp: int | None = None) -> int:
        """Returns the new vessel's id."""
        request = v1.Launch(stamp=await self._choose_stamp(stamp), vessel=vessel)
        return (await self.send(request)).write.vessel_id

    async def update(
        self, vessel_id: int, state: v1.VesselState, stamp: int | None = None,
        flight_plan: v1.FlightPlan | None = None
    ) -> v1.WriteResult:
        request = v1.Update(vessel_id=vessel_id, stamp=await self._choose_stamp(stamp), state=state,
                            flight_plan=flight_plan)
        return (await self.send(request)).write

    async def separate(
        self, vessel_id: int, state: v1.VesselState, part: v1.NewVessel, stamp: int | None = None
    ) -> int:
        """Returns the part's id."""
        request = v1.Separate(
            vessel_id=vessel_id, stamp=await self._choose_stamp(stamp), state=state, part=part)
        return (await self.send(request)).write.vessel_id

    async def change_definition(self, vessel_id: int, definition: bytes) -> v1.WriteResult:
        request = v1.ChangeDefinition(vessel_id=vessel_id, definition=definition)
        return (await self.send(request)).write

    async def remove(self, vessel_id: int) -> v1.WriteResult:
        return (await self.send(v1.Remove(vessel_id=vessel_id))).write

    async def dock(
        self, visitor_id: int, host_id: int, port: int | None = None, pose: v1.Pose | None = None
    ) -> v1.WriteResult:
        request = v1.Dock(visitor_id=visitor_id, host_id=host_id, port=port, pose=pose)
        return (await self.send(request)).write

    async def undock(self, visitor_id: int, host_id: int) -> v1.WriteResult:
        return (await self.send(v1.Undock(visitor_id=visitor_id, host_id=host_id))).write

    async def detach(self, visitor_id: int) -> v1.WriteResult:
        """Leaves a host that refuses undock()."""
        return (await self.send(v1.Detach(visitor_id=visitor_id))).write

    async def set_docked_state(
        self, vessel_id: int, pose: v1.Pose | None, payload: bytes
    ) -> v1.WriteResult:
        request = v1.SetDockedState(vessel_id=vessel_id, pose=pose, payload=payload)
        return (await self.send(request)).write

    async def merge(
        self, visitor_id: int, host_id: int, definition: bytes | None = None
    ) -> v1.WriteResult:
        """Makes a docked visitor a module of its host. `definition` replaces the host's."""
        request = v1.Merge(visitor_id=visitor_id, host_id=host_id, definition=definition)
        return (await self.send(request)).write

    async def split(
        self, vessel_id: int, module_id: int = 0, *, name: str = "", definition: bytes = b"",
        payload: bytes = b"", cargo: Iterable[v1.Goods] = ()
    ) -> int:
        """Returns the new vessel's id. Without `module_id`, it is a part that is no module."""
        request = v1.Split(vessel_id=vessel_id, module_id=module_id, name=name,
                           definition=definition, payload=payload, cargo=cargo)
        return (await self.send(request)).write.vessel_id

    async def set_offers(self, vessel_id: int, offers: Iterable[v1.Offer]) -> v1.WriteResult:
        return (await self.send(v1.SetOffers(vessel_id=vessel_id, offers=offers))).write

    async def trade(
        self, visitor_id: int, host_id: int, offer: v1.Offer, lot_count: int = 1
    ) -> v1.WriteResult:
        request = v1.Trade(visitor_id=visitor_id, host_id=host_id, offer=offer, lot_count=lot_count)
        return (await self.send(request)).write

    async def purchase(
        self, vessel_id: int, station_id: int, offer: v1.Offer, lot_count: int = 1
    ) -> v1.WriteResult:
        """Accepts one of the station's vendor_offers."""
        request = v1.Purchase(
            vessel_id=vessel_id, station_id=station_id, offer=offer, lot_count=lot_count)
        return (await self.send(request)).write

    async def transfer_ownership(self, vessel_id: int, new_owner_id: int) -> v1.WriteResult:
        request = v1.TransferOwnership(vessel_id=vessel_id, new_owner_id=new_owner_id)
        return (await self.send(request)).write

    async def set_access(self, vessel_id: int, access: v1.AccessPolicy) -> v1.WriteResult:
        return (await self.send(v1.SetAccess(vessel_id=vessel_id, access=access))).write

    async def rename(self, vessel_id: int, name: str) -> v1.WriteResult:
        return (await self.send(v1.Rename(vessel_id=vessel_id, name=name))).write

    async def discard_cargo(self, vessel_id: int, goods: Iterable[v1.Goods]) -> v1.WriteResult:
        return (await self.send(v1.DiscardCargo(vessel_id=vessel_id, goods=goods))).write

    async def take_control(self, vessel_id: int) -> None:
        await self.send(v1.TakeControl(vessel_id=vessel_id))

    async def release_control(self, vessel_id: int) -> None:
        await self.send(v1.ReleaseControl(vessel_id=vessel_id))

    # Time.

    async def warp(
        self, rate: int, stop_time: int | None = None, start_delay_ms: int = 0
    ) -> v1.ClockResult:
        """Returns when the warp is granted."""
        request = v1.Warp(rate=rate, stop_time=stop_time, start_delay_ms=start_delay_ms)
        return (await self.send(request)).clock

    async def warp_to(self, stop_time: int, rate: int = 100_000) -> v1.ClockResult:
        """Returns when the warp has ended and the view is back."""
        granted = await self.warp(rate, stop_time)
        landed_statuses = (v1.VIEW_STATUS_COMPLETE, v1.VIEW_STATUS_NO_FOCUS)
        await self.wait_until(
            lambda: not self.clock.is_warping and self.view.status in landed_statuses,
            (stop_time - granted.time) / rate / 1000 + self._request_timeout_s)
        return granted

    async def stop_warp(self) -> v1.ClockResult:
        return (await self.send(v1.StopWarp())).clock

    async def sync(self, request: v1.Sync) -> v1.ClockResult:
        """Returns once `view` holds the landing."""
        return (await self.send(request)).clock

    async def set_offline_clock(self, stops_offline: bool) -> None:
        await self.send(v1.SetOfflineClock(stops_offline=stops_offline))

    async def get_player_clock(self, player_id: int) -> v1.ClockResult:
        return (await self.send(v1.GetPlayerClock(player_id=player_id))).clock

    async def list_subspaces(
        self, before_subspace_id: int | None = None, limit: int = 0
    ) -> v1.SubspacePage:
        request = v1.ListSubspaces(before_subspace_id=before_subspace_id, limit=limit)
        return (await self.send(request)).subspaces

    # Views.

    async def set_focus(self, focus: v1.Focus) -> None:
        """Returns once `view` holds the landing."""
        await self.send(v1.SetFocus(focus=focus))

    async def track(self, vessel_ids: Iterable[int]) -> None:
        await self.send(v1.Track(vessel_ids=vessel_ids))

    async def get_vessel(self, vessel_id: int) -> v1.VesselRecord:
        return (await self.send(v1.GetVessel(vessel_id=vessel_id))).vessel

    async def list_vessels(self, request: v1.ListVessels) -> v1.VesselPage:
        return (await self.send(request)).vessels

    async def find_approaches(self, request: v1.FindApproaches) -> list[v1.Approach]:
        """Returns the closest first."""
        return list((await self.send(request)).approaches.approaches)

    async def get_definition(self, vessel_id: int) -> v1.Definition:
        return (await self.send(v1.GetDefinition(vessel_id=vessel_id))).definition

    # Chat.

    async def send_chat(self, channel: v1.Channel, text: str) -> v1.ChatResult:
        return (await self.send(v1.SendChat(channel=channel, text=text))).chat

    async def join_channel(
        self, channel: v1.Channel, after_sequence: int | None = None
    ) -> v1.ChatResult:
        request = v1.JoinChannel(channel=channel, after_sequence=after_sequence)
        return (await self.send(request)).chat

    async def leave_channel(self, channel: v1.Channel) -> None:
        await self.send(v1.LeaveChannel(channel=channel))

    async def read_chat(
        self, channel: v1.Channel, after_sequence: int = 0, limit: int = 0
    ) -> v1.ChatResult:
        request = v1.ReadChat(channel=channel, after_sequence=after_sequence, limit=limit)
        return (await self.send(request)).chat

    async def block_player(self, player_id: int, is_blocked: bool = True) -> None:
        await self.send(v1.BlockPlayer(player_id=player_id, is_blocked=is_blocked))

    async def receive_chat(self, timeout_s: float | None = 30.0) -> v1.ChatMessage:
        """The next message of any joined channel. The newest 100,000 are kept for this call."""
        await self.wait_until(lambda: self._session.chat_messages, timeout_s)
        return self._session.chat_messages.popleft()
