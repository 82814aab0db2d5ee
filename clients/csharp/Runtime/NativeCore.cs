#nullable enable

using System;
using System.Diagnostics;
using System.Runtime.InteropServices;

namespace Subspace
{
    /// <summary>One client of the native library. subspace_core.h describes each function.</summary>
    internal sealed class NativeCore : SafeHandle
    {
        private const string Library = "subspace_core";

        private byte[] _result = new byte[1024];

        // The marshaller calls this.
        public NativeCore() : base(IntPtr.Zero, ownsHandle: true) { }

        public override bool IsInvalid => handle == IntPtr.Zero;

        public static double GetTimeMs() => Stopwatch.GetTimestamp() * (1000.0 / Stopwatch.Frequency);

        /// <summary>Copies the last result to the start of `buffer`, which it enlarges if necessary.</summary>
        public void CopyResult(int size, ref byte[] buffer)
        {
            if (buffer.Length < size) buffer = new byte[Math.Max(size, 2 * buffer.Length)];
            Marshal.Copy(subspace_get_result(this), buffer, 0, size);
        }

        public TMessage ParseResult<TMessage>(int size) where TMessage : WireMessage, new()
        {
            CopyResult(size, ref _result);
            return new WireReader(_result, size).ReadFields(new TMessage(), size);
        }

        protected override bool ReleaseHandle()
        {
            subspace_destroy(handle);
            return true;
        }

        [DllImport(Library)]
        public static extern NativeCore subspace_create(byte[] options, int size, double nowMs);
        [DllImport(Library)]
        public static extern void subspace_close(NativeCore client);
        [DllImport(Library)]
        public static extern int subspace_poll(NativeCore client, double nowMs);
        [DllImport(Library)]
        public static extern void subspace_report_open(NativeCore client, uint connectionId);
        [DllImport(Library)]
        public static extern void subspace_report_close(
            NativeCore client, uint connectionId, byte[] reason, int size, double nowMs);
        [DllImport(Library)]
        public static extern void subspace_receive(
            NativeCore client, uint connectionId, byte[] bytes, int size, double nowMs);
        [DllImport(Library)]
        public static extern void subspace_send(NativeCore client, uint tag, byte[] request, int size, double nowMs);
        [DllImport(Library)]
        public static extern void subspace_provide_token(NativeCore client, byte[] token, int size, double nowMs);
        [DllImport(Library)]
        public static extern long subspace_issue_stamp(NativeCore client, double nowMs);
        [DllImport(Library)]
        public static extern int subspace_get_state(NativeCore client, double nowMs);
        [DllImport(Library)]
        public static extern int subspace_find_vessel(NativeCore client, ulong vesselId);
        [DllImport(Library)]
        public static extern void subspace_fetch_definitions(NativeCore client, double nowMs);
        [DllImport(Library)]
        public static extern int subspace_find_definition(NativeCore client, ulong vesselId);
        [DllImport(Library)]
        public static extern int subspace_locate_vessels(NativeCore client, long time);
        [DllImport(Library)]
        public static extern int subspace_locate_vessel(NativeCore client, ulong vesselId, long time);
        [DllImport(Library)]
        public static extern int subspace_locate_version(NativeCore client, byte[] version, int size, long time);
        [DllImport(Library)]
        public static extern int subspace_plan_flight(NativeCore client, byte[] flight, int size);
        [DllImport(Library)]
        private static extern IntPtr subspace_get_result(NativeCore client);
        [DllImport(Library)]
        private static extern void subspace_destroy(IntPtr client);
    }
}
