#nullable enable

using System;
using System.Buffers.Binary;
using System.Text;

namespace Subspace
{
    /// <summary>Writes protobuf's wire format.</summary>
    internal sealed class WireWriter
    {
        private byte[] _bytes = new byte[64];
        private int _size;

        public byte[] ToByteArray() => _bytes.AsSpan(0, _size).ToArray();

        public void WriteVarint(ulong value)
        {
            for (; value >= 0x80; value >>= 7) AppendSpan(1)[0] = (byte)((value & 0x7f) | 0x80);
            AppendSpan(1)[0] = (byte)value;
        }

        public void WriteZigZag(long value) => WriteVarint(unchecked((ulong)((value << 1) ^ (value >> 63))));
        public void WriteBool(bool value) => WriteVarint(value ? 1UL : 0);
        public void WriteFixed32(uint value) => BinaryPrimitives.WriteUInt32LittleEndian(AppendSpan(4), value);
        public void WriteFixed64(ulong value) => BinaryPrimitives.WriteUInt64LittleEndian(AppendSpan(8), value);
        public void WriteDouble(double value) => WriteFixed64(unchecked((ulong)BitConverter.DoubleToInt64Bits(value)));
        public void WriteString(string value) => WriteBytes(Encoding.UTF8.GetBytes(value));
        public void WriteMessage(WireMessage value) => WriteBytes(value.ToByteArray());

        public void WriteBytes(byte[] value)
        {
            WriteVarint((ulong)value.Length);
            value.AsSpan().CopyTo(AppendSpan(value.Length));
        }

        private Span<byte> AppendSpan(int length)
        {
            if (_size + length > _bytes.Length) Array.Resize(ref _bytes, _size + Math.Max(_size, length));
            _size += length;
            return _bytes.AsSpan(_size - length, length);
        }
    }
}
