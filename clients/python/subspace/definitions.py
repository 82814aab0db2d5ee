"""Downloads of craft files."""

import asyncio

from . import messages as v1
from .client import Client
from .errors import RequestError
from .native import get_time_ms

_RETRY_DELAY_S = 0.25


class DefinitionCache:
    """The definitions of the vessels in a client's view. Equal ones share one download."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._core = client._session.link.core

    def find_definition(self, vessel_id: int) -> bytes | None:
        """None if the vessel is not in view, or its definition is empty or has not arrived."""
        return self._core.read_result("find_definition", vessel_id) or None

    async def fetch_missing(self) -> None:
        """Downloads what the view lacks, nearest vessel first, and evicts the rest.

        Raises RequestError if a download fails, or the server withholds one for request_timeout_s.
        """
        vessel_ids = list(self._client.view.vessels)
        await self._run_downloads()
        timeout_s = self._client._request_timeout_s
        deadline_ms = get_time_ms() + timeout_s * 1000
        # The server omits definitions while a landing is pending, and those that are slow to read.
        while vessel_ids := list(filter(self._is_missing, vessel_ids)):
            if get_time_ms() >= deadline_ms:
                raise RequestError(v1.Error(code=v1.UNAVAILABLE, message=(
                    f"the definition of vessel {vessel_ids[0]} did not arrive within "
                    f"request_timeout_s {timeout_s}")))
            await asyncio.sleep(_RETRY_DELAY_S)
            await self._run_downloads()

    def _is_missing(self, vessel_id: int) -> bool:
        if self._core.call_function("find_definition", vessel_id):
            return False
        version = self._client.view.vessels.get(vessel_id)
        return version is not None and bool(version.attributes.definition_hash)

    async def _run_downloads(self) -> None:
        self._core.call_function("fetch_definitions", get_time_ms())
        await self._client.wait_until(
            lambda: not self._core.get_state().is_fetching_definitions, timeout_s=None)
        if (state := self._core.get_state()).HasField("definitions_error"):
            raise RequestError(state.definitions_error)
