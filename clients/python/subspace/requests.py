"""Wraps the kinds of requests."""

from google.protobuf.message import Message

from . import messages as v1

_PLAYER_KINDS, _OPERATOR_KINDS = (
    {field.message_type: field.name for field in descriptor.oneofs_by_name["kind"].fields}
    for descriptor in (v1.Request.DESCRIPTOR, v1.OperatorRequest.DESCRIPTOR))


def make_request(message: Message) -> v1.Request:
    """Copies a Request, or wraps any kind of Request or OperatorRequest."""
    request = v1.Request()
    if isinstance(message, v1.Request):
        request.CopyFrom(message)
    elif kind := _PLAYER_KINDS.get(message.DESCRIPTOR):
        getattr(request, kind).CopyFrom(message)
    elif kind := _OPERATOR_KINDS.get(message.DESCRIPTOR):
        getattr(request.operator_request, kind).CopyFrom(message)
    else:
        raise TypeError(f"{type(message).__name__} is not a kind of Request or OperatorRequest")
    return request
