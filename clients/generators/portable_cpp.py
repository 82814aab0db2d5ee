#!/usr/bin/python3
"""A protoc plugin: C++ messages with libprotobuf's accessors, on clients/core/portable."""

import graphlib
from collections.abc import Iterator

from plugin import Descriptor, Field, group_oneofs, list_fields, run_plugin, to_pascal_case

_TYPES = {"double": "double", "bool": "bool", "string": "std::string", "bytes": "std::string",
          "int32": "int32_t", "sint32": "int32_t", "uint32": "uint32_t", "fixed32": "uint32_t",
          "int64": "int64_t", "sint64": "int64_t", "sfixed64": "int64_t",
          "uint64": "uint64_t", "fixed64": "uint64_t"}
_CODECS = {"double": "Fixed", "fixed32": "Fixed", "fixed64": "Fixed", "sfixed64": "Fixed",
           "sint32": "ZigZag", "sint64": "ZigZag", "string": "Text", "bytes": "Bytes",
           "message": "Nested"}
_INLINE_MESSAGES = ("Motion", "VesselState")


def get_type(field: Field) -> str:
    return _TYPES.get(field.type) or "::" + "::".join(field.type_path)


def get_codec(field: Field) -> str:
    return "portable::" + _CODECS.get(field.type, "Varint")


def is_object(field: Field) -> bool:
    return field.type in ("string", "bytes", "message")


def is_inline(field: Field) -> bool:
    return field.type_path[-1] in _INLINE_MESSAGES


def declare_repeated_accessors(field: Field) -> Iterator[str]:
    name, element = field.name, get_type(field)
    container = f"portable::RepeatedField<{element}>"
    yield f"const {container}& {name}() const {{ return {name}_; }}"
    yield f"const {element}& {name}(int index) const {{ return {name}_[index]; }}"
    yield f"int {name}_size() const {{ return {name}_.size(); }}"
    yield f"{container}* mutable_{name}() {{ return &{name}_; }}"
    yield f"{element}* mutable_{name}(int index) {{ return &{name}_[index]; }}"
    yield f"{element}* add_{name}() {{ return {name}_.Add(); }}"
    yield f"void add_{name}({element} value) {{ {name}_.push_back(std::move(value)); }}"
    yield f"void clear_{name}() {{ {name}_.clear(); }}"


def declare_singular_accessors(field: Field) -> Iterator[str]:
    name, value, case = field.name, get_type(field), "k" + to_pascal_case(field.name)
    stored, on_set, on_clear = f"{name}_", "", f"{name}_ = {{}};"
    if field.oneof:
        yield f"bool has_{name}() const {{ return {field.oneof}_case_ == {case}; }}"
        on_set = f"if (!has_{name}()) clear_{field.oneof}(); {field.oneof}_case_ = {case};"
        on_clear = f"if (has_{name}()) clear_{field.oneof}();"
    elif field.type == "message":
        yield f"bool has_{name}() const {{ return {name}_.has_value(); }}"
        if not is_inline(field):
            yield f"{value}* release_{name}() {{ return {name}_.release(); }}"
            yield f"void set_allocated_{name}({value}* value) {{ {name}_.reset(value); }}"
    elif field.has_presence:
        yield f"bool has_{name}() const {{ return is_{name}_set_; }}"
        on_set = f"is_{name}_set_ = true;"
        on_clear = f"is_{name}_set_ = false; {name}_ = {value}({field.default});"
    if field.type == "message":
        yield f"const {value}& {name}() const {{ return {name}_.get(); }}"
        stored = f"{name}_.get_mutable()"
    else:
        yield f"{f'const {value}&' if is_object(field) else value} {name}() const"
        yield f"  {{ return {name}_; }}"
        yield f"void set_{name}({value} value) {{ *mutable_{name}() = std::move(value); }}"
    yield f"{value}* mutable_{name}() {{ {on_set} return &{stored}; }}"
    yield f"void clear_{name}() {{ {on_clear} }}"


def declare_member(field: Field) -> Iterator[str]:
    if field.is_repeated:
        yield f"portable::RepeatedField<{get_type(field)}> {field.name}_;"
    elif field.type == "message":
        template = "InlineField" if is_inline(field) else "MessageField"
        yield f"portable::{template}<{get_type(field)}> {field.name}_;"
    else:
        yield f"{get_type(field)} {field.name}_{{{field.default}}};"
        if field.has_presence and not field.oneof:
            yield f"bool is_{field.name}_set_ = false;"


def declare_message(name: str, fields: list[Field]) -> Iterator[str]:
    yield f"class {name} final : public portable::TypedMessage<{name}> {{"
    yield " public:"
    for oneof, members in group_oneofs(fields).items():
        cases = "".join(f"k{to_pascal_case(field.name)} = {field.number}, " for field in members)
        yield f"enum {to_pascal_case(oneof)}Case {{ {cases}{oneof.upper()}_NOT_SET = 0 }};"
        yield f"{to_pascal_case(oneof)}Case {oneof}_case() const {{ return {oneof}_case_; }}"
        yield f"void clear_{oneof}();"
    for field in fields:
        yield f"static constexpr int k{to_pascal_case(field.name)}FieldNumber = {field.number};"
        declare = declare_repeated_accessors if field.is_repeated else declare_singular_accessors
        yield from declare(field)
    yield " private:"
    yield "bool merge_field(uint64_t tag, ByteReader& input) override;"
    yield "void append_fields(std::string& output) const override;"
    for oneof in group_oneofs(fields):
        yield f"{to_pascal_case(oneof)}Case {oneof}_case_{{}};"
    for field in fields:
        yield from declare_member(field)
    yield "};"


def define_message(name: str, fields: list[Field]) -> Iterator[str]:
    for oneof, members in group_oneofs(fields).items():
        yield f"void {name}::clear_{oneof}() {{ switch (std::exchange({oneof}_case_, {{}})) {{"
        for field in members:
            yield f"case k{to_pascal_case(field.name)}: {field.name}_ = {{}}; break;"
        yield "default: break; } }"
    yield f"bool {name}::merge_field(uint64_t tag, ByteReader& input) {{ switch (tag) {{"
    for field in fields:
        target = f"*{'add' if field.is_repeated else 'mutable'}_{field.name}()"
        yield f"case {field.tag}: return {get_codec(field)}::read_value(input, {target});"
        if field.is_packed:
            yield f"case {field.packed_tag}:"
            yield f"  return portable::read_packed<{get_codec(field)}>(input, {field.name}_);"
    yield "default: return keep_unknown_field(tag, input); } }"
    yield f"void {name}::append_fields([[maybe_unused]] std::string& output) const {{"
    for field in fields:
        append = f"portable::append_field<{get_codec(field)}>(output, {field.tag}, "
        if field.is_packed:
            yield f"portable::append_packed<{get_codec(field)}>("
            yield f"  output, {field.packed_tag}, {field.name}_);"
        elif field.is_repeated:
            yield f"for (const auto& element : {field.name}_) {append}element);"
        elif field.has_presence:
            yield f"if (has_{field.name}()) {append}{field.name}());"
        else:
            yield f"if ({field.name}_ != {get_type(field)}()) {append}{field.name}_);"
    yield "}"


def generate_files(files: list[Descriptor]) -> Iterator[tuple[str, str]]:
    for file in files:
        stem = file.name.removesuffix(".proto")
        namespace = f"namespace {file.package.replace('.', '::')} {{"
        header = ["#pragma once", '#include "portable/field_codecs.h"']
        header += [f'#include "{name.removesuffix(".proto")}.pb.h"' for name in file.dependency]
        header.append(namespace)
        for enum in file.enum_type:
            values = ", ".join(f"{value.name} = {value.number}" for value in enum.value)
            header.append(f"enum {enum.name} : int {{ {values} }};")
        source = [f'#include "{stem}.pb.h"', namespace]
        messages = {message.name: list_fields(file, message) for message in file.message_type}
        # This refuses a recursive message, so the schema bounds the depth of parsing.
        order = graphlib.TopologicalSorter({
            name: [field.type_path[-1] for field in fields
                   if field.type == "message" and ".".join(field.type_path[:-1]) == file.package]
            for name, fields in messages.items()}).static_order()
        for name in filter(messages.__contains__, order):
            header += declare_message(name, messages[name])
            source += define_message(name, messages[name])
        yield f"{stem}.pb.h", "\n".join([*header, "}\n"])
        yield f"{stem}.pb.cc", "\n".join([*source, "}\n"])


if __name__ == "__main__":
    run_plugin(generate_files)
