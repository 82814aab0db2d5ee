#nullable enable

using System;
using System.Runtime.InteropServices;
using Subspace.V1;

namespace Subspace
{
    [StructLayout(LayoutKind.Sequential)]
    public readonly struct Vector3d
    {
        public Vector3d(double x, double y, double z) => (X, Y, Z) = (x, y, z);

        public double X { get; }
        public double Y { get; }
        public double Z { get; }
    }

    /// <summary>An inertial state relative to the centre of a body, in metres and metres per second.</summary>
    public readonly struct Location
    {
        public Location(uint bodyId, Vector3d position, Vector3d velocity) =>
            (BodyId, Position, Velocity) = (bodyId, position, velocity);

        public uint BodyId { get; }
        public Vector3d Position { get; }
        public Vector3d Velocity { get; }

        /// <summary>Rounds this, and a thrust in metres per second squared, to the units of a write.</summary>
        /// <exception cref="OverflowException">A component is not a number, or out of range.</exception>
        public Motion ToMotion(Vector3d thrust = default) => new Motion
        {
            BodyId = BodyId,
            XMm = Convert.ToInt64(Position.X * 1e3),
            YMm = Convert.ToInt64(Position.Y * 1e3),
            ZMm = Convert.ToInt64(Position.Z * 1e3),
            VxUmS = Convert.ToInt64(Velocity.X * 1e6),
            VyUmS = Convert.ToInt64(Velocity.Y * 1e6),
            VzUmS = Convert.ToInt64(Velocity.Z * 1e6),
            AxUmS2 = Convert.ToInt32(thrust.X * 1e6),
            AyUmS2 = Convert.ToInt32(thrust.Y * 1e6),
            AzUmS2 = Convert.ToInt32(thrust.Z * 1e6),
        };
    }

    /// <summary>
    /// The newest version of a vessel, at one time. Client.FindVessel() has its attributes.
    /// The layout is that of SubspaceVessel in subspace_core.h.
    /// </summary>
    [StructLayout(LayoutKind.Sequential)]
    public readonly struct Vessel
    {
        public ulong VesselId { get; }
        public ulong Sequence { get; }
        public long Stamp { get; }
        /// <summary>As in VesselState.</summary>
        public ulong Attitude { get; }
        /// <summary>Nonzero while the vessel is docked. It is then wherever its host is.</summary>
        public ulong HostId { get; }
        private Vector3d Position { get; }
        private Vector3d Velocity { get; }
        private uint BodyId { get; }
        private uint Flags { get; }
        internal int PayloadOffset { get; }
        internal int PayloadSize { get; }

        /// <summary>Null if the vessel is removed, or docked to an unknown host.</summary>
        public Location? Location => (Flags & 1) != 0 ? new Location(BodyId, Position, Velocity) : null;
        public bool IsCrashed => (Flags & 2) != 0;
        public bool IsLanded => (Flags & 4) != 0;
    }

    /// <summary>The vessels in view, by id. Reuse one table, and a rendered frame allocates nothing.</summary>
    public sealed class VesselTable
    {
        private const int VesselBytes = 104;

        private byte[] _bytes = new byte[sizeof(ulong)];

        public int Count => BitConverter.ToInt32(_bytes, 0);

        public Vessel this[int index] =>
            MemoryMarshal.Cast<byte, Vessel>(_bytes.AsSpan(sizeof(ulong), Count * VesselBytes))[index];

        /// <summary>Valid until the table is filled again.</summary>
        public ArraySegment<byte> GetPayload(int index) =>
            new ArraySegment<byte>(_bytes, this[index].PayloadOffset, this[index].PayloadSize);

        internal void CopyResult(NativeCore core, int size) => core.CopyResult(size, ref _bytes);
    }
}
