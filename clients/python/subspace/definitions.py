"""Downloads of craft files."""

from . import messages as v1
from .client import Client
from .errors import RequestError


class DefinitionCache:
    """The definitions of the vessels in a client's view. Equal ones share one download."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._contents_by_hash: dict[bytes, bytes] = {}

    def find_definition(self, vessel_id: int) -> bytes | None:
        """None if the vessel is not in view, or its definition is empty or has not arrived."""
        return self._contents_by_hash.get(self._get_hash(vessel_id))

    async def fetch_missing(self) -> None:
        """Downloads what the view lacks, nearest vessel first, and evicts the rest."""
        view = self._client.view
        # The vessels of a suspended view are likely to return.
        if view.is_complete:
            for unused in self._contents_by_hash.keys() - map(self._get_hash, view.vessels):
                del self._contents_by_hash[unused]
        # One at a time, so that states and replies queue behind at most one definition.
        for vessel_id in view.list_nearest_first(self._client.time):
            if not self._get_hash(vessel_id) or self.find_definition(vessel_id):
                continue
            try:
                definition = await self._client.get_definition(vessel_id)
                self._contents_by_hash[definition.hash] = definition.content
            except RequestError as error:
                if error.code != v1.NOT_FOUND:
                    raise

    def _get_hash(self, vessel_id: int) -> bytes:
        version = self._client.view.vessels.get(vessel_id)
        return version.attributes.definition_hash if version else b""
