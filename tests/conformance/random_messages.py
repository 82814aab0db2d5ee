"""Messages in which every field of the protocol occurs, with extreme values."""

from google.protobuf.descriptor import FieldDescriptor

_INTEGER_BITS = {FieldDescriptor.CPPTYPE_INT32: 32, FieldDescriptor.CPPTYPE_UINT32: 32,
                 FieldDescriptor.CPPTYPE_INT64: 64, FieldDescriptor.CPPTYPE_UINT64: 64}


def generate_scalar(field, generator):
    if bit_count := _INTEGER_BITS.get(field.cpp_type):
        value = generator.getrandbits(generator.choice([0, 7, 20, bit_count]))
        is_signed = field.cpp_type in (field.CPPTYPE_INT32, field.CPPTYPE_INT64)
        return value - (value >> bit_count - 1 << bit_count) * is_signed
    if field.enum_type:
        return generator.choice(field.enum_type.values).number
    return {field.TYPE_BOOL: generator.random() < 0.5, field.TYPE_DOUBLE: generator.gauss(0, 1e9),
            field.TYPE_BYTES: generator.randbytes(generator.randrange(200)),
            field.TYPE_STRING: "aé🚀" * generator.randrange(30)}[field.type]


def fill_randomly(message, generator):
    fields = list(message.DESCRIPTOR.fields)
    for field in generator.sample(fields, generator.randint(len(fields) // 2, len(fields))):
        value, is_repeated = getattr(message, field.name), field.label == field.LABEL_REPEATED
        if field.containing_oneof and message.WhichOneof(field.containing_oneof.name):
            continue
        for _ in range(generator.randrange(3) if is_repeated else 1):
            if field.message_type:
                fill_randomly(value.add() if is_repeated else value, generator)
            elif is_repeated:
                value.append(generate_scalar(field, generator))
            else:
                setattr(message, field.name, generate_scalar(field, generator))
    message.SetInParent()
    return message
