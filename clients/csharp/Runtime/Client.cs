#nullable enable

using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Security.Cryptography;
using System.Text;
using System.Threading.Tasks;
using Subspace.Core;
using Subspace.V1;

namespace Subspace
{
    /// <summary>
    /// One login of a player or an operator, which outlives the failure of any node. It reconnects, retries, and
    /// restores its focus, tracking and channels. Use it on one thread, and call Poll() in each frame: all events
    /// are raised, and all tasks completed, within that call. Universe times are milliseconds.
    /// </summary>
    public sealed class Client : IDisposable
    {
        private readonly ClientOptions _options;
        private readonly NativeCore _core;
        private readonly ConcurrentQueue<Action<NativeCore>> _reports = new ConcurrentQueue<Action<NativeCore>>();
        private readonly Dictionary<uint, StreamConnection> _connections = new Dictionary<uint, StreamConnection>();
        private readonly Dictionary<ulong, TaskCompletionSource<Reply>> _replies =
            new Dictionary<ulong, TaskCompletionSource<Reply>>();
        private readonly Queue<Event> _events = new Queue<Event>();
        private readonly VesselTable _singleVessel = new VesselTable();
        private TaskCompletionSource<bool>? _nextPoll;
        private string _refreshFailure = "";
        private uint _lastTag;

        /// <summary>The first Poll() starts the login.</summary>
        /// <exception cref="ArgumentException">A URL is invalid.</exception>
        public Client(ClientOptions options)
        {
            _options = options;
            if (options.Urls.FirstOrDefault(url => url.StartsWith("ws", StringComparison.Ordinal)) is string url)
            {
                throw new ArgumentException($"URL \"{url}\" is not tls://host:port or tcp://host:port");
            }
            var seed = new byte[sizeof(ulong)];
            RandomNumberGenerator.Fill(seed);
            var coreOptions = new Options
            {
                Token = options.Token,
                RandomSeed = BitConverter.ToUInt64(seed, 0),
                Focus = options.Focus,
                CanRefreshToken = options.RefreshToken != null,
                AcceptsDegradedViews = options.AcceptsDegradedViews,
                IgnoresRedirects = options.UsesOnlyGivenUrls,
                IgnoresAdvertisedAddresses = options.UsesOnlyGivenUrls,
                RequestTimeoutMs = Convert.ToUInt32(options.RequestTimeout.TotalMilliseconds),
            };
            coreOptions.Urls.AddRange(options.Urls);
            byte[] bytes = coreOptions.ToByteArray();
            _core = NativeCore.subspace_create(bytes, bytes.Length, NativeCore.GetTimeMs());
            if (GetState() is not { IsClosed: true } state) return;
            _core.Dispose();
            throw new ArgumentException(state.LastError!.Message);
        }

        // proto/subspace/core/core.proto describes the events.
        public event Action<Welcome>? Welcomed;
        public event Action? EpochChanged;
        public event Action<Settings>? SettingsChanged;
        public event Action<Clock>? ClockChanged;
        public event Action<ViewUpdate>? ViewUpdated;
        public event Action<VesselVersion>? TrackedVersionReceived;
        public event Action<ChatMessage>? ChatMessageReceived;
        public event Action<ChatMessage>? ChatMessageRedacted;
        public event Action<ChannelError>? ChannelFailed;
        public event Action<Error>? TrackingFailed;
        public event Action<Error>? ConnectionLost;
        public event Action<Error>? Closed;

        /// <summary>The newest Welcome, with the current settings and the bodies.</summary>
        public Welcome Welcome { get; private set; } = new Welcome();

        /// <summary>
        /// Takes what has arrived, raises events and sends the queued requests. It never blocks. If a handler
        /// throws, the next call continues with the following event. The login ends after login_timeout_ms
        /// without a call.
        /// </summary>
        public void Poll()
        {
            while (!_core.IsClosed && _reports.TryDequeue(out Action<NativeCore> report)) report(_core);
            PollCore();
            uint lastTag = _lastTag;
            DispatchEvents();
            // What the handlers have sent need not wait for the next frame.
            if (_lastTag != lastTag) PollCore();
        }

        /// <summary>Disconnects, and fails the unanswered requests. Send a Logout to end the login at once.</summary>
        public void Dispose()
        {
            if (_core.IsClosed) return;
            NativeCore.subspace_close(_core);
            PollCore();
            _core.Dispose();
            DispatchEvents();
        }

        /// <summary>Waits until the client is connected. After a timeout it keeps trying until Dispose().</summary>
        public async Task<Welcome> LogInAsync()
        {
            await WaitUntilAsync(() => GetState().IsConnected, _options.RequestTimeout);
            return Welcome;
        }

        /// <summary>
        /// Queues a Request or any of its kinds, such as Dock. Requests leave in the order of these calls, and each
        /// takes effect at most once. The task fails with a RequestException if the reply is an error.
        /// </summary>
        public Task<Reply> SendAsync(Request request)
        {
            byte[] bytes = request.ToByteArray();
            NativeCore.subspace_send(_core, unchecked(++_lastTag), bytes, bytes.Length, NativeCore.GetTimeMs());
            return (_replies[_lastTag] = new TaskCompletionSource<Reply>()).Task;
        }

        /// <summary>Completes when the warp has ended and the view is back.</summary>
        public async Task<ClockResult> WarpToAsync(long stopTime, uint rate = 100_000)
        {
            ClockResult granted = (await SendAsync(new Warp { Rate = rate, StopTime = stopTime })).Clock!;
            double durationMs = Math.Min((double)(stopTime - granted.Time) / rate, int.MaxValue);
            await WaitUntilAsync(
                () => GetState() is { IsWarping: false, ViewStatus: ViewStatus.Complete or ViewStatus.NoFocus },
                TimeSpan.FromMilliseconds(durationMs) + _options.RequestTimeout);
            return granted;
        }

        /// <summary>
        /// Tests the predicate in each Poll(). The task fails with a RequestException if the client closes, or after
        /// the timeout.
        /// </summary>
        public async Task WaitUntilAsync(Func<bool> predicate, TimeSpan timeout)
        {
            double deadlineMs = NativeCore.GetTimeMs() + timeout.TotalMilliseconds;
            while (_core.IsClosed || !predicate())
            {
                ClientState state = _core.IsClosed ? new ClientState { IsClosed = true } : GetState();
                if (state.IsClosed || NativeCore.GetTimeMs() >= deadlineMs)
                {
                    string message = state.IsClosed ? "the client is closed" : $"timeout after {timeout}";
                    throw new RequestException(state is { IsConnected: false, LastError: { Code: not 0 } }
                        ? state.LastError
                        : new Error { Code = ErrorCode.Unavailable, Message = message });
                }
                await (_nextPoll ??= new TaskCompletionSource<bool>()).Task;
            }
        }

        /// <summary>The connection, the player's time and the status of the view.</summary>
        public ClientState GetState()
        {
            var state = _core.ParseResult<ClientState>(NativeCore.subspace_get_state(_core, NativeCore.GetTimeMs()));
            if (state.IsClosed) state.LastError!.Message += _refreshFailure;
            return state;
        }

        /// <summary>The stamp for a Launch, Update or Separate. Compute the vessel's state at this time.</summary>
        public long GetStamp() => NativeCore.subspace_issue_stamp(_core, NativeCore.GetTimeMs());

        /// <summary>The newest version of a visible or tracked vessel, with its attributes.</summary>
        public VesselVersion? FindVessel(ulong vesselId)
        {
            int size = NativeCore.subspace_find_vessel(_core, vesselId);
            return size > 0 ? _core.ParseResult<VesselVersion>(size) : null;
        }

        /// <summary>
        /// Downloads the definitions that the view lacks, nearest vessel first, and evicts those that it no longer
        /// needs. Call it after a landing and then about once a second. The task completes when the downloads have
        /// ended; the next call retries those that have failed.
        /// </summary>
        public Task FetchDefinitionsAsync()
        {
            NativeCore.subspace_fetch_definitions(_core, NativeCore.GetTimeMs());
            return WaitUntilAsync(() => !GetState().IsFetchingDefinitions, TimeSpan.MaxValue);
        }

        /// <summary>A copy. Null if the vessel is not in view, or its definition is empty or not fetched.</summary>
        public byte[]? FindDefinition(ulong vesselId)
        {
            int size = NativeCore.subspace_find_definition(_core, vesselId);
            if (size == 0) return null;
            var content = new byte[size];
            _core.CopyResult(size, ref content);
            return content;
        }

        /// <summary>Fills the table with the vessels in view. For rendering, pass ClientState.EstimatedTime.</summary>
        public void LocateVessels(long time, VesselTable table) =>
            table.CopyResult(_core, NativeCore.subspace_locate_vessels(_core, time));

        /// <summary>One visible or tracked vessel.</summary>
        public Vessel? LocateVessel(ulong vesselId, long time) =>
            TakeSingleVessel(NativeCore.subspace_locate_vessel(_core, vesselId, time));

        /// <summary>Propagates any stamped state. Null if it is invalid, or before the first Welcome.</summary>
        public Vessel? LocateVersion(VesselVersion version, long time)
        {
            byte[] bytes = version.ToByteArray();
            return TakeSingleVessel(NativeCore.subspace_locate_version(_core, bytes, bytes.Length, time));
        }

        /// <summary>The legs of a state with burns. Throws a RequestException if either is impossible.</summary>
        public PlannedFlight PlanFlight(Flight flight)
        {
            byte[] bytes = flight.ToByteArray();
            var planned = _core.ParseResult<PlannedFlight>(NativeCore.subspace_plan_flight(_core, bytes, bytes.Length));
            return planned.Error is { } error ? throw new RequestException(error) : planned;
        }

        private Vessel? TakeSingleVessel(int resultSize)
        {
            _singleVessel.CopyResult(_core, resultSize);
            return _singleVessel.Count > 0 ? _singleVessel[0] : null;
        }

        private void PollCore()
        {
            if (_core.IsClosed) return;
            Output output = _core.ParseResult<Output>(NativeCore.subspace_poll(_core, NativeCore.GetTimeMs()));
            foreach (Command command in output.Commands) RunCommand(command);
            foreach (Event item in output.Events) _events.Enqueue(item);
        }

        private void RunCommand(Command command)
        {
            uint id = command.ConnectionId;
            if (command.KindCase == Command.KindOneofCase.OpenUrl)
            {
                _connections[id] = new StreamConnection(id, command.OpenUrl, _options.ValidateCertificate, _reports);
            }
            else if (command.KindCase == Command.KindOneofCase.Write)
            {
                _connections[id].Write(command.Write);
            }
            else if (_connections.Remove(id, out StreamConnection connection))
            {
                connection.Dispose();
            }
        }

        private void DispatchEvents()
        {
            while (_events.TryDequeue(out Event item)) DispatchEvent(item);
            TaskCompletionSource<bool>? poll = _nextPoll;
            _nextPoll = null;
            poll?.SetResult(true);
        }

        private void DispatchEvent(Event item)
        {
            if (item.Welcome != null) Welcome = item.Welcome;
            if (item.SettingsChange != null) Welcome.Settings = item.SettingsChange;
            if (item.Close != null) item.Close.Message += _refreshFailure;
            switch (item.KindCase)
            {
                case Event.KindOneofCase.Reply: CompleteRequest(item.Reply!); break;
                case Event.KindOneofCase.TokenRequest: _ = RefreshTokenAsync(); break;
                case Event.KindOneofCase.Welcome: Welcomed?.Invoke(Welcome); break;
                case Event.KindOneofCase.EpochChange: EpochChanged?.Invoke(); break;
                case Event.KindOneofCase.SettingsChange: SettingsChanged?.Invoke(item.SettingsChange!); break;
                case Event.KindOneofCase.ClockChange: ClockChanged?.Invoke(item.ClockChange!); break;
                case Event.KindOneofCase.ViewUpdate: ViewUpdated?.Invoke(item.ViewUpdate!); break;
                case Event.KindOneofCase.TrackedVersion: TrackedVersionReceived?.Invoke(item.TrackedVersion!); break;
                case Event.KindOneofCase.ChatMessage: ChatMessageReceived?.Invoke(item.ChatMessage!); break;
                case Event.KindOneofCase.ChatRedaction: ChatMessageRedacted?.Invoke(item.ChatRedaction!); break;
                case Event.KindOneofCase.ChannelError: ChannelFailed?.Invoke(item.ChannelError!); break;
                case Event.KindOneofCase.TrackingError: TrackingFailed?.Invoke(item.TrackingError!); break;
                case Event.KindOneofCase.ConnectionLost: ConnectionLost?.Invoke(item.ConnectionLost!); break;
                case Event.KindOneofCase.Close: Closed?.Invoke(item.Close!); break;
            }
        }

        private void CompleteRequest(Reply reply)
        {
            _replies.Remove(reply.RequestId, out TaskCompletionSource<Reply> outcome);
            if (reply.Error == null) outcome.SetResult(reply);
            else outcome.SetException(new RequestException(reply.Error));
        }

        private async Task RefreshTokenAsync()
        {
            (byte[] token, string failure) = (Array.Empty<byte>(), "");
            try
            {
                token = Encoding.UTF8.GetBytes(await _options.RefreshToken!().ConfigureAwait(false));
            }
            catch (Exception exception)
            {
                failure = $"; RefreshToken failed: {exception.Message}";
            }
            _reports.Enqueue(core =>
            {
                _refreshFailure = failure;
                NativeCore.subspace_provide_token(core, token, token.Length, NativeCore.GetTimeMs());
            });
        }
    }
}
