// The conformance driver of the C# SDK.

using System;
using System.Collections.Concurrent;
using System.Diagnostics;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Net.Security;
using System.Net.Sockets;
using System.Security.Cryptography.X509Certificates;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Subspace;
using Subspace.V1;

internal sealed class Driver
{
    private static readonly CultureInfo Invariant = CultureInfo.InvariantCulture;

    private readonly StreamWriter _output;
    private readonly Thread _gameThread = Thread.CurrentThread;
    private readonly VesselTable _table = new VesselTable();
    private Client? _client;
    private TaskCompletionSource<string>? _token;
    private bool _isRendering;
    private long _locatedCount;

    private Driver(Stream control) => _output = new StreamWriter(control) { AutoFlush = true };

    public static void Main(string[] arguments)
    {
        using var control = new TcpClient("127.0.0.1", int.Parse(arguments[0], Invariant)) { NoDelay = true };
        var lines = new ConcurrentQueue<string>();
        var reader = new Thread(() =>
        {
            using var input = new StreamReader(control.GetStream());
            while (input.ReadLine() is string line) lines.Enqueue(line);
        });
        var driver = new Driver(control.GetStream());
        reader.Start();
        while (reader.IsAlive)
        {
            while (lines.TryDequeue(out string line)) driver.RunCommand(line.Split(' '));
            driver._client?.Poll();
            Thread.Sleep(10);
        }
    }

    private static string EncodeHex(ReadOnlySpan<byte> bytes) =>
        "x" + BitConverter.ToString(bytes.ToArray()).Replace("-", "", StringComparison.Ordinal);

    private static byte[] DecodeHex(string word) => Enumerable.Range(0, word.Length / 2)
        .Select(index => Convert.ToByte(word.Substring(1 + 2 * index, 2), 16)).ToArray();

    private static string FormatLocation(Vessel vessel)
    {
        Location location = vessel.Location!.Value;
        var values = new[] { location.Position, location.Velocity }
            .SelectMany(vector => new[] { vector.X, vector.Y, vector.Z });
        return $"{location.BodyId},{(vessel.IsCrashed ? 1 : 0)},"
            + string.Join(",", values.Select(value => value.ToString("G17", Invariant)));
    }

    private static RemoteCertificateValidationCallback? TrustAuthority(byte[] pem)
    {
        if (Type.GetType("Mono.Runtime") != null)
        {
            // The suite has moved the user's trust store to a temporary directory.
            string directory = Environment.GetEnvironmentVariable("SUBSPACE_TRUST_DIRECTORY");
            foreach (string file in Directory.GetFiles(directory, "*", SearchOption.AllDirectories)) File.Delete(file);
            string path = Path.Combine(directory, "ca.crt");
            File.WriteAllBytes(path, pem);
            Process.Start("cert-sync", $"--quiet --user \"{path}\"").WaitForExit();
            return null;
        }
        var authority = new X509Certificate2(pem);
        return (_, certificate, chain, errors) =>
        {
            chain.ChainPolicy.ExtraStore.Add(authority);
            chain.Build(new X509Certificate2(certificate));
            return errors == SslPolicyErrors.RemoteCertificateChainErrors
                && chain.ChainStatus.All(status => status.Status == X509ChainStatusFlags.UntrustedRoot)
                && chain.ChainElements[^1].Certificate.RawData.SequenceEqual(authority.RawData);
        };
    }

    private void SendLine(string line)
    {
        if (Thread.CurrentThread != _gameThread) Environment.FailFast("a callback ran on another thread");
        _output.Write(line + "\n");
    }

    private void SendEvent(string name, WireMessage? message = null) =>
        SendLine($"event {name} {EncodeHex(message?.ToByteArray())}");

    private void RunCommand(string[] words)
    {
        if (words[1] == "connect") ConnectClient(words);
        if (words[1] == "close") _client!.Dispose();
        if (words[1] == "token") _token!.SetResult(Encoding.UTF8.GetString(DecodeHex(words[2])));
        if (words[1] == "render") _isRendering = words[2] == "1";
        if (words[1] == "send")
        {
            _ = SendRequestAsync(words[0], WireMessage.Parse<Request>(DecodeHex(words[2])));
            return;
        }
        SendLine(words[0] + " " + words[1] switch
        {
            "stamp" => _client!.GetStamp().ToString(Invariant),
            "state" => FormatState(),
            "view" => FormatView(long.Parse(words[2], Invariant)),
            "plan" => PlanCapture(WireMessage.Parse<VesselVersion>(DecodeHex(words[2]))),
            "locate" => FormatLocation(_client!.LocateVersion(
                WireMessage.Parse<VesselVersion>(DecodeHex(words[2])), long.Parse(words[3], Invariant))!.Value),
            _ => "",
        });
    }

    private string PlanCapture(VesselVersion version)
    {
        var flight = new Subspace.Core.Flight { Motion = version.State!.Motion, Stamp = version.Stamp };
        flight.Burns.Add(_client!.PlanFlight(flight).CircularizationBurn!);
        return EncodeHex(_client.PlanFlight(flight).FlightPlan!.ToByteArray());
    }

    private void ConnectClient(string[] words)
    {
        _client?.Dispose();
        _client = new Client(new ClientOptions
        {
            Token = Encoding.UTF8.GetString(DecodeHex(words[2])),
            UsesOnlyGivenUrls = words[3] == "1",
            ValidateCertificate = words[4] == "x" ? null : TrustAuthority(DecodeHex(words[4])),
            Urls = words[5..],
            RefreshToken = () =>
            {
                SendEvent("token_request");
                return (_token = new TaskCompletionSource<string>()).Task;
            },
        });
        _client.Welcomed += welcome => SendEvent("welcome", welcome);
        _client.EpochChanged += () => SendEvent("epoch_change");
        _client.SettingsChanged += settings => SendEvent("settings_change", settings);
        _client.TrackedVersionReceived += version => SendEvent("tracked_version", version);
        _client.ChatMessageReceived += message => SendEvent("chat_message", message);
        _client.Closed += reason => SendEvent("close", reason);
        _client.ViewUpdated += _ => RenderView();
    }

    private void RenderView()
    {
        if (!_isRendering) return;
        _client!.LocateVessels(_client.GetState().EstimatedTime, _table);
        for (int index = 0; index < _table.Count; ++index) _locatedCount += _table[index].Location == null ? 0 : 1;
    }

    private async Task SendRequestAsync(string tag, Request request)
    {
        Reply reply;
        try
        {
            reply = await _client!.SendAsync(request);
        }
        catch (RequestException exception)
        {
            reply = new Reply { Error = exception.Error };
        }
        SendLine($"{tag} {EncodeHex(reply.ToByteArray())}");
    }

    private string FormatState()
    {
        var state = _client!.GetState();
        return $"{(state.IsConnected ? state.Url : "-")} {state.Time} {(state.IsWarping ? 1 : 0)} "
            + $"{(int)state.ViewStatus} {_locatedCount}";
    }

    private string FormatView(long time)
    {
        _client!.LocateVessels(time, _table);
        return string.Join(" ", Enumerable.Range(0, _table.Count).Select(index =>
            $"{EncodeHex(_client.FindVessel(_table[index].VesselId)!.ToByteArray())},{_table[index].Sequence},"
            + $"{EncodeHex(_table.GetPayload(index).AsSpan())},{FormatLocation(_table[index])}"));
    }
}
