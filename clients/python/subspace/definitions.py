"""Downloads of craft files."""

from .client import Client
from .errors import RequestError
from .native import get_time_ms


class DefinitionCache:
    """The definitions of the vessels in a client's view. Equal ones share one download."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._core = client._session.link.core

    def find_definition(self, vessel_id: int) -> bytes | None:
        """None if the vessel is not in view, or its definition is empty or has not arrived."""
        return self._core.read_result("find_definition", vessel_id) or None

    async def fetch_missing(self) -> None:
        """Downloads what the view lacks, nearest vessel first, and evicts the rest."""
        self._core.call_function("fetch_definitions", get_time_ms())
        await self._client.wait_until(
            lambda: not self._core.get_state().is_fetching_definitions, timeout_s=None)
        if (state := self._core.get_state()).HasField("definitions_error"):
            raise RequestError(state.definitions_error)
