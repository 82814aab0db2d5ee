#nullable enable

using System;
using System.Buffers.Binary;
using System.IO;
using System.Text;

namespace Subspace
{
    /// <summary>Reads protobuf's wire format, and throws InvalidDataException if it is malformed.</summary>
    internal sealed class WireReader
    {
        private readonly byte[] _bytes;
        private readonly int _size;

        public WireReader(byte[] bytes, int size) => (_bytes, _size) = (bytes, size);

        public int Position { get; private set; }

        public TMessage ReadFields<TMessage>(TMessage message, int end) where TMessage : WireMessage
        {
            while (Position < end) message.MergeField(ReadVarint(), this);
            if (Position > end) throw new InvalidDataException($"a field extends past offset {end}");
            return message;
        }

        public TMessage ReadMessage<TMessage>(TMessage message) where TMessage : WireMessage =>
            ReadFields(message, ReadEnd());

        /// <summary>Reads a length, and returns the position at which that value ends.</summary>
        public int ReadEnd()
        {
            int length = CheckLength(ReadVarint());
            return Position + length;
        }

        public ulong ReadVarint()
        {
            ulong value = 0;
            for (int shift = 0; shift < 64; shift += 7)
            {
                CheckLength(1);
                byte part = _bytes[Position++];
                value |= (ulong)(part & 0x7f) << shift;
                if (part < 0x80) return value;
            }
            throw new InvalidDataException($"the varint before offset {Position} exceeds 10 bytes");
        }

        public long ReadZigZag()
        {
            ulong value = ReadVarint();
            return (long)(value >> 1) ^ -(long)(value & 1);
        }

        public bool ReadBool() => ReadVarint() != 0;
        public uint ReadFixed32() => BinaryPrimitives.ReadUInt32LittleEndian(ReadSpan(4));
        public ulong ReadFixed64() => BinaryPrimitives.ReadUInt64LittleEndian(ReadSpan(8));
        public double ReadDouble() => BitConverter.Int64BitsToDouble(unchecked((long)ReadFixed64()));
        public byte[] ReadBytes() => ReadSpan(ReadVarint()).ToArray();
        public string ReadString() => Encoding.UTF8.GetString(ReadSpan(ReadVarint()));

        public void SkipField(ulong tag)
        {
            switch (tag & 7)
            {
                case 0: ReadVarint(); break;
                case 1: ReadFixed64(); break;
                case 2: Position = ReadEnd(); break;
                case 5: ReadFixed32(); break;
                default: throw new InvalidDataException($"tag {tag} has an unsupported wire type");
            }
        }

        private int CheckLength(ulong length) => length <= (ulong)(_size - Position)
            ? (int)length
            : throw new InvalidDataException($"{length} bytes at offset {Position} exceed size {_size}");

        private ReadOnlySpan<byte> ReadSpan(ulong length)
        {
            var span = new ReadOnlySpan<byte>(_bytes, Position, CheckLength(length));
            Position += span.Length;
            return span;
        }
    }
}
