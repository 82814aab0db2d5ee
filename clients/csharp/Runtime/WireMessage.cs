#nullable enable

namespace Subspace
{
    /// <summary>A protobuf message. The classes of Subspace.V1 are generated from proto/subspace.</summary>
    public abstract class WireMessage
    {
        /// <exception cref="System.IO.InvalidDataException">The bytes are malformed.</exception>
        public static TMessage Parse<TMessage>(byte[] bytes) where TMessage : WireMessage, new() =>
            new WireReader(bytes, bytes.Length).ReadFields(new TMessage(), bytes.Length);

        public byte[] ToByteArray()
        {
            var writer = new WireWriter();
            WriteFields(writer);
            return writer.ToByteArray();
        }

        internal abstract void MergeField(ulong tag, WireReader reader);
        internal abstract void WriteFields(WireWriter writer);
    }
}
