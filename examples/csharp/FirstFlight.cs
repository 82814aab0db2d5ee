using System;
using System.Threading;
using System.Threading.Tasks;
using Subspace;
using Subspace.V1;

internal static class FirstFlight
{
    private const uint Earth = 4, Fuel = 1, Ore = 2;

    private static void Main(string[] arguments)
    {
        string[] urls = arguments[0].Split(',');
        using var alice = new Client(new ClientOptions { Urls = urls, Token = arguments[1] });
        using var bob = new Client(new ClientOptions { Urls = urls, Token = arguments[2] });
        Task flight = FlyAsync(alice, bob);
        // The game's loop.
        for (; !flight.IsCompleted; Thread.Sleep(10))
        {
            alice.Poll();
            bob.Poll();
        }
        flight.GetAwaiter().GetResult();
    }

    private static async Task FlyAsync(Client alice, Client bob)
    {
        await alice.LogInAsync();
        await alice.WarpToAsync(alice.GetState().Time + 3_600_000);
        var everyone = new Grant { Everyone = true };
        var price = new Goods { GoodId = Ore, Quantity = 3 };
        var orbit = new Location(Earth, new Vector3d(7e6, 0, 0), new Vector3d(0, 7546, 0));
        var station = new NewVessel
        {
            Name = "Depot",
            Kind = VesselKind.Station,
            PortCount = 1,
            State = new VesselState { Motion = orbit.ToMotion() },
            Cargo = { new Goods { GoodId = Fuel, Quantity = 100 } },
            Offers = { new Offer { OfferId = 1, Gives = { new Goods { GoodId = Fuel, Quantity = 10 } }, Takes = { price } } },
            Access = new AccessPolicy { Docking = everyone, Trading = everyone },
        };
        ulong depot = (await alice.SendAsync(new Launch { Stamp = alice.GetStamp(), Vessel = station })).Write!.VesselId;

        await bob.SendAsync(new Sync { PlayerId = alice.Welcome.PlayerId, Focus = new Focus { VesselId = depot } });
        await bob.WaitUntilAsync(() => bob.FindVessel(depot) != null, TimeSpan.FromSeconds(30));
        long stamp = bob.GetStamp();
        Motion motion = bob.LocateVessel(depot, stamp)!.Value.Location!.Value.ToMotion();
        var ship = new NewVessel { Name = "Tug", State = new VesselState { Motion = motion }, Cargo = { price } };
        ulong tug = (await bob.SendAsync(new Launch { Stamp = stamp, Vessel = ship })).Write!.VesselId;
        await bob.SendAsync(new Dock { VisitorId = tug, HostId = depot });
        Offer offer = bob.FindVessel(depot)!.Attributes!.Offers[0];
        await bob.SendAsync(new Trade { VisitorId = tug, HostId = depot, Offer = offer, LotCount = 1 });

        ulong fuel = (await bob.SendAsync(new GetVessel { VesselId = tug })).Vessel!.Version!.Attributes!.Cargo[0].Quantity;
        var channel = new Channel { Name = "traffic" };
        var received = new TaskCompletionSource<string>();
        alice.ChatMessageReceived += message => received.SetResult(message.Text);
        await alice.SendAsync(new JoinChannel { Channel = channel });
        await bob.SendAsync(new SendChat { Channel = channel, Text = $"Bought {fuel} fuel" });
        Console.WriteLine(await received.Task);
    }
}
