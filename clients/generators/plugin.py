"""What the protoc plugins of this directory share."""

import sys
from collections.abc import Callable, Iterator
from typing import Any

from google.protobuf.compiler import plugin_pb2
from google.protobuf.descriptor_pb2 import FieldDescriptorProto

# A message of descriptor.proto.
Descriptor = Any

_VARINT, _FIXED64, _LENGTH_DELIMITED, _FIXED32 = 0, 1, 2, 5
_WIRE_TYPES = {"double": _FIXED64, "fixed64": _FIXED64, "sfixed64": _FIXED64, "fixed32": _FIXED32,
               "string": _LENGTH_DELIMITED, "bytes": _LENGTH_DELIMITED,
               "message": _LENGTH_DELIMITED,
               **dict.fromkeys(("bool", "enum", "int32", "int64", "uint32", "uint64", "sint32",
                                "sint64"), _VARINT)}


def to_pascal_case(name: str) -> str:
    return "".join(word.capitalize() for word in name.split("_"))


class Field:
    def __init__(self, message: Descriptor, descriptor: Descriptor, syntax: str) -> None:
        self.name: str = descriptor.name
        self.number: int = descriptor.number
        # As in a .proto file, or else "enum" or "message".
        self.type: str = FieldDescriptorProto.Type.Name(descriptor.type)[len("TYPE_"):].lower()
        if self.type not in _WIRE_TYPES or message.nested_type or message.enum_type:
            raise ValueError(f"{message.name}.{self.name}: type {self.type}, maps and nested types"
                             " are not supported")
        # The package and the name of an enum or a message.
        self.type_path: list[str] = descriptor.type_name.split(".")[1:]
        self.default: str = descriptor.default_value
        self.is_repeated: bool = descriptor.label == FieldDescriptorProto.LABEL_REPEATED
        self.is_packed = self.is_repeated and _WIRE_TYPES[self.type] != _LENGTH_DELIMITED
        is_in_oneof = descriptor.HasField("oneof_index") and not descriptor.proto3_optional
        self.oneof: str = message.oneof_decl[descriptor.oneof_index].name if is_in_oneof else ""
        self.has_presence = not self.is_repeated and (
            self.type == "message" or descriptor.HasField("oneof_index") or syntax != "proto3")
        self.tag = self.number << 3 | _WIRE_TYPES[self.type]
        self.packed_tag = self.number << 3 | _LENGTH_DELIMITED


def list_fields(file: Descriptor, message: Descriptor) -> list[Field]:
    """In the order of their numbers, in which libprotobuf writes them too."""
    fields = [Field(message, field, file.syntax) for field in message.field]
    return sorted(fields, key=lambda field: field.number)


def group_oneofs(fields: list[Field]) -> dict[str, list[Field]]:
    return {field.oneof: [member for member in fields if member.oneof == field.oneof]
            for field in fields if field.oneof}


def run_plugin(generate: Callable[[list[Descriptor]], Iterator[tuple[str, str]]]) -> None:
    """`generate` yields the name and the content of each output file."""
    request = plugin_pb2.CodeGeneratorRequest.FromString(sys.stdin.buffer.read())
    response = plugin_pb2.CodeGeneratorResponse(
        supported_features=plugin_pb2.CodeGeneratorResponse.FEATURE_PROTO3_OPTIONAL)
    for name, content in generate(list(request.proto_file)):
        response.file.add(name=name, content=content)
    sys.stdout.buffer.write(response.SerializeToString())
