"""Asyncio client for a subspace cluster. docs/client-tutorial.md shows how to use it."""

from . import messages
from .client import Client
from .definitions import DefinitionCache
from .errors import RequestError
from .flight_plan import Burn, find_circularization_burn, plan_flight
from .options import Listener, Observer, Options
from .orbit import Location, SolarSystem
from .view import ViewMirror

__all__ = [
    "Burn", "Client", "DefinitionCache", "Listener", "Location", "Observer", "Options",
    "RequestError", "SolarSystem", "ViewMirror", "find_circularization_burn", "messages",
    "plan_flight",
]
