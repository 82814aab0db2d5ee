"""Downloads of craft files."""

import zstandard

from . import messages as v1
from .client import Client

_MAX_BATCH_SIZE = 256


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
        # One request at a time, so that states and replies queue behind at most one batch.
        vessel_ids = view.list_nearest_first(self._client.time)
        while vessel_ids := list(filter(self._is_missing, vessel_ids)):
            request = v1.GetViewDefinitions(
                vessel_ids=vessel_ids[:_MAX_BATCH_SIZE], accepts_zstd=True)
            definitions = (await self._client.send(request)).definitions.definitions
            # During a landing the reply is empty, and the next call asks again.
            if all(definition.hash in self._contents_by_hash for definition in definitions):
                return
            for definition in definitions:
                content = zstandard.decompress(definition.zstd_frame)
                self._contents_by_hash[definition.hash] = content

    def _is_missing(self, vessel_id: int) -> bool:
        return bool(self._get_hash(vessel_id)) and self.find_definition(vessel_id) is None

    def _get_hash(self, vessel_id: int) -> bytes:
        version = self._client.view.vessels.get(vessel_id)
        return version.attributes.definition_hash if version else b""
