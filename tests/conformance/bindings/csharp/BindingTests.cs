// What the C# SDK adds to the core. Usage: BindingTests URL TOKEN

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Subspace;
using Subspace.V1;

internal static class BindingTests
{
    private static void Main(string[] arguments)
    {
        ClientOptions MakeOptions() => new ClientOptions { Urls = new[] { arguments[0] }, Token = arguments[1] };
        InvalidUrlIsNamed();
        MutatedMessagesParseOrAreRefused();
        ThrowingHandlerLosesNoEvent(MakeOptions());
        DisposeInAHandlerEndsEveryTask(MakeOptions());
        FailedTokenRefreshClosesTheClient(MakeOptions());
        DefinitionCacheFollowsTheView(MakeOptions());
        Console.WriteLine("passed");
    }

    private static void Check(bool condition, string expectation)
    {
        if (!condition) throw new InvalidOperationException($"expected that {expectation}");
    }

    private static TException Catch<TException>(Action action) where TException : Exception
    {
        try
        {
            action();
        }
        catch (TException exception)
        {
            return exception;
        }
        throw new InvalidOperationException($"expected a {typeof(TException)}");
    }

    private static void Await(Client client, Task task)
    {
        for (; !task.IsCompleted; Thread.Sleep(5)) client.Poll();
        task.GetAwaiter().GetResult();
    }

    private static void InvalidUrlIsNamed()
    {
        foreach (string url in new[] { "node:1", "tls://node", "ws://node:1" })
        {
            var options = new ClientOptions { Urls = new[] { url } };
            string message = Catch<ArgumentException>(() => new Client(options).Dispose()).Message;
            Check(message.Contains(url, StringComparison.Ordinal), $"\"{message}\" names {url}");
        }
    }

    private static void MutatedMessagesParseOrAreRefused()
    {
        var attributes = new VesselAttributes { Name = "é", Access = new AccessPolicy { LeadLimitMs = -1 } };
        var version = new VesselVersion { State = new VesselState { Payload = new byte[3] }, Attributes = attributes };
        byte[] seed = new ServerFrame
        {
            Welcome = new Welcome { Bodies = { new Body { Mu = 1.5 } } },
            View = new ViewUpdate { Versions = { version }, LeftVesselIds = { 7 } },
        }.ToByteArray();
        var random = new Random(1);
        int refusedCount = 0;
        for (int index = 0; index < 20_000; ++index)
        {
            byte[] bytes = seed.Take(seed.Length - random.Next(3) / 2 * random.Next(seed.Length)).ToArray();
            for (int count = random.Next(4); count > 0; --count) bytes[random.Next(bytes.Length)] = (byte)random.Next(256);
            try
            {
                byte[] encoded = WireMessage.Parse<ServerFrame>(bytes).ToByteArray();
                Check(WireMessage.Parse<ServerFrame>(encoded).ToByteArray().SequenceEqual(encoded), "a round trip is exact");
            }
            catch (InvalidDataException)
            {
                ++refusedCount;
            }
        }
        Check(refusedCount is > 1000 and < 19_000, $"{refusedCount} refusals are neither few nor all");
    }

    private static void ThrowingHandlerLosesNoEvent(ClientOptions options)
    {
        using var client = new Client(options);
        var clocks = new List<Clock>();
        client.Welcomed += _ => throw new FormatException();
        // It comes in the same frame as the Welcome.
        client.ClockChanged += clocks.Add;
        Task login = client.LogInAsync();
        Catch<FormatException>(() => Await(client, login));
        Await(client, login);
        Check(clocks.Count == 1, "the clock follows the Welcome");
    }

    private static void DisposeInAHandlerEndsEveryTask(ClientOptions options)
    {
        var client = new Client(options);
        int closeCount = 0;
        Task? unsent = null;
        client.Closed += _ => ++closeCount;
        client.Welcomed += _ =>
        {
            unsent = client.SendAsync(new StopWarp());
            client.Dispose();
        };
        Catch<RequestException>(() => Await(client, client.WaitUntilAsync(() => false, TimeSpan.FromHours(1))));
        Check(Catch<RequestException>(() => Await(client, unsent!)).Code == ErrorCode.Unavailable, "it had no effect");
        client.Dispose();
        client.Poll();
        Check(closeCount == 1, "Closed is raised once");
        Catch<ObjectDisposedException>(() => client.GetStamp());
    }

    private static void DefinitionCacheFollowsTheView(ClientOptions options)
    {
        using var client = new Client(options);
        Await(client, client.LogInAsync());
        var definition = new byte[300_000];
        new Random(1).NextBytes(definition);
        // With four bits in each byte, zstd compresses it.
        for (int index = 0; index < definition.Length; ++index) definition[index] &= 15;
        var orbit = new Location(4, new Vector3d(9e6, 0, 0), new Vector3d(0, 6655, 0));
        var vessel = new NewVessel { State = new VesselState { Motion = orbit.ToMotion() }, Definition = definition };
        Task<Reply> launch = client.SendAsync(new Launch { Stamp = client.GetStamp(), Vessel = vessel });
        Await(client, launch);
        ulong vesselId = launch.Result.Write!.VesselId;
        Await(client, client.SendAsync(new SetFocus { Focus = new Focus { VesselId = vesselId } }));
        TimeSpan timeout = TimeSpan.FromSeconds(60);
        Await(client, client.WaitUntilAsync(() => client.FindVessel(vesselId) != null, timeout));
        Check(client.FindDefinition(vesselId) == null, "no definition precedes the fetch");
        // A batch may omit definitions that are slow to read.
        while (client.FindDefinition(vesselId) == null) Await(client, client.FetchDefinitionsAsync());
        Check(client.FindDefinition(vesselId)!.SequenceEqual(definition), "the definition is unchanged");
        Check(client.FetchDefinitionsAsync().IsCompleted, "a cached definition is not downloaded again");
        Await(client, client.SendAsync(new Remove { VesselId = vesselId }));
        Await(client, client.WaitUntilAsync(() => client.FindDefinition(vesselId) == null, timeout));
    }

    private static void FailedTokenRefreshClosesTheClient(ClientOptions options)
    {
        options.Token = "invalid";
        options.RefreshToken = () => throw new IOException("the account service is down");
        using var client = new Client(options);
        var exception = Catch<RequestException>(() => Await(client, client.LogInAsync()));
        Check(exception.Code == ErrorCode.Unauthenticated, "the server's refusal is reported");
        Check(exception.Message.Contains("account service", StringComparison.Ordinal), "the cause is reported");
    }
}
