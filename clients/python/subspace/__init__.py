"""Asyncio client for a subspace cluster. docs/client-tutorial.md shows how to use it."""

from . import messages
from .client import Client
from .definitions import DefinitionCache
from .errors import RequestError
from .options import Listener, Observer, Options
from .orbit import Location, SolarSystem
from .view import ViewMirror

__all__ = [
    "Client", "DefinitionCache", "Listener", "Location", "Observer", "Options", "RequestError",
    "SolarSystem", "ViewMirror", "messages",
]
