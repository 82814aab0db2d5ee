"""Every message and enum value of the protocol, in one namespace."""

from .v1.chat_pb2 import *  # noqa: F401, F403
from .v1.clock_pb2 import *  # noqa: F401, F403
from .v1.error_pb2 import *  # noqa: F401, F403
from .v1.frame_pb2 import *  # noqa: F401, F403
from .v1.operator_pb2 import *  # noqa: F401, F403
from .v1.request_pb2 import *  # noqa: F401, F403
from .v1.settings_pb2 import *  # noqa: F401, F403
from .v1.vessel_pb2 import *  # noqa: F401, F403
from .v1.view_pb2 import *  # noqa: F401, F403
from .v1.write_pb2 import *  # noqa: F401, F403
