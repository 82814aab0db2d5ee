#!/usr/bin/python3
"""A protoc plugin: C# messages on WireReader and WireWriter of clients/csharp."""

import re
from collections.abc import Iterator

from plugin import Descriptor, Field, group_oneofs, list_fields, run_plugin, to_pascal_case

_TYPES = {"double": "double", "bool": "bool", "string": "string", "bytes": "byte[]",
          "int32": "int", "sint32": "int", "uint32": "uint", "fixed32": "uint",
          "int64": "long", "sint64": "long", "sfixed64": "long",
          "uint64": "ulong", "fixed64": "ulong"}
# The suffix of the reader's and the writer's method, and the type that these take.
_CODECS = {"double": ("Double", "double"), "bool": ("Bool", "bool"),
           "string": ("String", "string"), "bytes": ("Bytes", "byte[]"),
           "fixed32": ("Fixed32", "uint"), "fixed64": ("Fixed64", "ulong"),
           "sfixed64": ("Fixed64", "ulong"), "sint32": ("ZigZag", "long"),
           "sint64": ("ZigZag", "long"), "message": ("Message", "WireMessage")}
_VARINT_CODEC = ("Varint", "ulong")
# Each kind of these converts to the whole.
_REQUEST_MESSAGES = ("Request", "OperatorRequest")
# Only the SDK itself uses these.
_INTERNAL_MESSAGES = ("Options", "Command", "Event", "Output", "Traffic", "OrbitalElements",
                      "OrbitState", "OrbitQuery", "OrbitResult")


def get_type(field: Field) -> str:
    if field.type in _TYPES:
        return _TYPES[field.type]
    *package, name = field.type_path
    return "global::" + ".".join([*map(str.capitalize, package), name])


def get_default(field: Field) -> str:
    return field.default or {"string": '""', "bytes": "Array.Empty<byte>()", "message": "null"}.get(
        field.type, f"default({get_type(field)})")


def declare_property(field: Field) -> Iterator[str]:
    name, value, default = to_pascal_case(field.name), get_type(field), get_default(field)
    nullable = value + "?" if field.type == "message" else value
    stored = f"{field.name}_"
    if field.is_repeated:
        yield f"public List<{value}> {name} {{ get; }} = new List<{value}>();"
    elif field.oneof:
        oneof = to_pascal_case(field.oneof)
        case = f"{oneof}OneofCase.{name}"
        new_case = f"value == null ? 0 : {case}" if field.type == "message" else case
        yield f"public {nullable} {name} {{"
        yield f"  get => {oneof}Case == {case} ? ({value}){field.oneof}_! : {default};"
        yield f"  set {{ {field.oneof}_ = value; {oneof}Case = {new_case}; }} }}"
    elif field.has_presence and field.type != "message":
        yield f"private {value}? {stored};"
        yield f"public {value} {name} {{ get => {stored} ?? {default}; set => {stored} = value; }}"
        yield f"public bool Has{name} => {stored} != null;"
        yield f"public void Clear{name}() => {stored} = null;"
    else:
        yield f"public {nullable} {name} {{ get; set; }} = {default};"


def define_reading(field: Field) -> Iterator[str]:
    name = to_pascal_case(field.name)
    value = f"({get_type(field)})reader.Read{_CODECS.get(field.type, _VARINT_CODEC)[0]}()"
    if field.type == "message":
        previous = "" if field.is_repeated else f"{name} ?? "
        value = f"reader.ReadMessage({previous}new {get_type(field)}())"
    statement = f"{name}.Add({value});" if field.is_repeated else f"{name} = {value};"
    yield f"case {field.tag}: {statement} break;"
    if field.is_packed:
        yield f"case {field.packed_tag}:"
        yield f"  for (int end = reader.ReadEnd(); reader.Position < end;) {statement} break;"


def define_writing(field: Field) -> Iterator[str]:
    name = to_pascal_case(field.name)
    method, argument_type = _CODECS.get(field.type, _VARINT_CODEC)
    value = "element" if field.is_repeated else name
    write = (f"{{ writer.WriteVarint({field.tag});"
             f" writer.Write{method}(({argument_type}){value}!); }}")
    if field.is_repeated:
        yield f"foreach (var element in {name}) {write}"
    elif field.oneof:
        oneof = to_pascal_case(field.oneof)
        yield f"if ({oneof}Case == {oneof}OneofCase.{name}) {write}"
    elif field.has_presence and field.type != "message":
        yield f"if (Has{name}) {write}"
    elif field.type in ("string", "bytes"):
        yield f"if ({name}.Length > 0) {write}"
    else:
        yield f"if ({name} != {get_default(field)}) {write}"


def define_message(name: str, fields: list[Field], is_public: bool) -> Iterator[str]:
    yield f"{'public' if is_public else 'internal'} sealed class {name} : WireMessage {{"
    for oneof, members in group_oneofs(fields).items():
        cases = ", ".join(f"{to_pascal_case(field.name)} = {field.number}" for field in members)
        prefix = to_pascal_case(oneof)
        yield f"public enum {prefix}OneofCase {{ None = 0, {cases} }}"
        yield f"public {prefix}OneofCase {prefix}Case {{ get; private set; }}"
        yield f"private object? {oneof}_;"
    for field in fields:
        yield from declare_property(field)
        if name in _REQUEST_MESSAGES and field.oneof:
            yield f"public static implicit operator {name}({get_type(field)} kind) =>"
            yield f"  new {name} {{ {to_pascal_case(field.name)} = kind }};"
    yield "internal override void MergeField(ulong tag, WireReader reader) { unchecked {"
    yield "switch (tag) {"
    for field in fields:
        yield from define_reading(field)
    yield "default: reader.SkipField(tag); break; } } }"
    yield "internal override void WriteFields(WireWriter writer) { unchecked {"
    for field in fields:
        yield from define_writing(field)
    yield "} } }"


def define_enum(enum: Descriptor) -> str:
    prefix = re.sub("(?<!^)(?=[A-Z])", "_", enum.name).upper() + "_"
    values = (f"{to_pascal_case(value.name.removeprefix(prefix))} = {value.number}"
              for value in enum.value)
    return f"public enum {enum.name} {{ {', '.join(values)} }}"


def generate_files(files: list[Descriptor]) -> Iterator[tuple[str, str]]:
    lines = ["// <auto-generated> proto/subspace describes each message. </auto-generated>",
             "#nullable enable", "using System;", "using System.Collections.Generic;"]
    for file in files:
        lines.append(f"namespace {'.'.join(map(str.capitalize, file.package.split('.')))} {{")
        lines += map(define_enum, file.enum_type)
        for message in file.message_type:
            is_public = file.package != "subspace.core" or message.name not in _INTERNAL_MESSAGES
            lines += define_message(message.name, list_fields(file, message), is_public)
        lines.append("}")
    yield "Messages.g.cs", "\n".join(lines) + "\n"


if __name__ == "__main__":
    run_plugin(generate_files)
