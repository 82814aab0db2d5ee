#nullable enable

using System;
using System.Buffers;
using System.Collections.Concurrent;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Security.Authentication;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Subspace
{
    /// <summary>
    /// One TCP or TLS connection on the thread pool. It never calls the core itself: it queues each call for the
    /// game's thread.
    /// </summary>
    internal sealed class StreamConnection : IDisposable
    {
        private const int ReadBytes = 16 << 10;

        private readonly uint _id;
        private readonly ConcurrentQueue<Action<NativeCore>> _reports;
        private readonly RemoteCertificateValidationCallback? _validate;
        private readonly CancellationTokenSource _closing = new CancellationTokenSource();
        private Stream? _stream;
        private Task _lastWrite = Task.CompletedTask;

        public StreamConnection(
            uint id, string url, RemoteCertificateValidationCallback? validate,
            ConcurrentQueue<Action<NativeCore>> reports)
        {
            (_id, _validate, _reports) = (id, validate, reports);
            CancellationToken closing = _closing.Token;
            Task.Run(() => ReportFailureAsync(() => ReadAsync(new Uri(url), closing)));
        }

        /// <summary>The core writes only after the report that the stream is open.</summary>
        public void Write(byte[] bytes) => _lastWrite = WriteAfterAsync(_lastWrite, bytes);

        public void Dispose() => _closing.Cancel();

        private async Task WriteAfterAsync(Task previousWrite, byte[] bytes)
        {
            await previousWrite.ConfigureAwait(false);
            await ReportFailureAsync(() => _stream!.WriteAsync(bytes, 0, bytes.Length)).ConfigureAwait(false);
        }

        private async Task ReadAsync(Uri url, CancellationToken closing)
        {
            using var socket = new Socket(SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
            using CancellationTokenRegistration registration = closing.Register(socket.Dispose);
            IPAddress[] addresses = await HostResolver.ResolveHostAsync(url.DnsSafeHost).ConfigureAwait(false);
            // They are tried in turn, so in a fixed order a silent host would hide the others in every attempt.
            await socket.ConnectAsync(addresses.OrderBy(_ => Guid.NewGuid()).ToArray(), url.Port).ConfigureAwait(false);
            var network = new NetworkStream(socket);
            using Stream stream = url.Scheme == "tls" ? new SslStream(network, false, _validate) : network;
            if (stream is SslStream tls)
            {
                await tls.AuthenticateAsClientAsync(url.DnsSafeHost, null, SslProtocols.None, false)
                    .ConfigureAwait(false);
            }
            _stream = stream;
            _reports.Enqueue(core => NativeCore.subspace_report_open(core, _id));
            while (true)
            {
                byte[] buffer = ArrayPool<byte>.Shared.Rent(ReadBytes);
                int size = await stream.ReadAsync(buffer.AsMemory(), CancellationToken.None).ConfigureAwait(false);
                if (size == 0) throw new EndOfStreamException("connection closed by the peer");
                double receiveTimeMs = NativeCore.GetTimeMs();
                _reports.Enqueue(core =>
                {
                    NativeCore.subspace_receive(core, _id, buffer, size, receiveTimeMs);
                    ArrayPool<byte>.Shared.Return(buffer);
                });
            }
        }

        private async Task ReportFailureAsync(Func<Task> operation)
        {
            try
            {
                await operation().ConfigureAwait(false);
            }
            catch (Exception exception)
            {
                byte[] reason = Encoding.UTF8.GetBytes(exception.GetBaseException().Message);
                double timeMs = NativeCore.GetTimeMs();
                _reports.Enqueue(core => NativeCore.subspace_report_close(core, _id, reason, reason.Length, timeMs));
            }
        }
    }
}
