import { Client, makeMotion, v1 } from "subspace-client";

const EARTH = 4;
const [url = "", aliceToken = "", bobToken = ""] = process.argv.slice(2);
const alice = await Client.connect({ urls: url.split(","), token: aliceToken });
const bob = await Client.connect({ urls: url.split(","), token: bobToken });

await alice.warpTo(alice.getState().time + 3_600_000n);
const price = [{ goodId: 2, quantity: 3n }];
const motion = makeMotion({ bodyId: EARTH, position: [7e6, 0, 0], velocity: [0, 7546, 0] });
const { vesselId: hostId } = await alice.send("launch", {
  stamp: alice.getStamp(),
  vessel: {
    name: "Depot",
    kind: v1.VesselKind.STATION,
    portCount: 1,
    state: { motion },
    cargo: [{ goodId: 1, quantity: 100n }],
    offers: [{ offerId: 1, gives: [{ goodId: 1, quantity: 10n }], takes: price }],
    access: { docking: { everyone: true }, trading: { everyone: true } },
  },
});

await bob.send("sync", {
  target: { case: "playerId", value: alice.welcome.playerId },
  focus: { centre: { case: "vesselId", value: hostId } },
});
await bob.waitUntil(() => bob.findVessel(hostId) !== undefined);
const stamp = bob.getStamp();
const location = bob.locateVessel(hostId, stamp)?.location;
const { vesselId: visitorId } = await bob.send("launch", {
  stamp,
  vessel: { name: "Tug", state: { motion: location && makeMotion(location) }, cargo: price },
});
await bob.send("dock", { visitorId, hostId });
const offer = bob.findVessel(hostId)?.attributes?.offers[0];
await bob.send("trade", { visitorId, hostId, offer, lotCount: 1 });

const tug = await bob.send("getVessel", { vesselId: visitorId });
const fuel = tug.version?.attributes?.cargo[0]?.quantity ?? 0n;
const channel = { kind: { case: "name", value: "traffic" } } as const;
alice.on("chatMessage", (message) => {
  console.log(message.text);
  alice.close();
});
await alice.send("joinChannel", { channel });
await bob.send("sendChat", { channel, text: `Bought ${fuel} fuel` });
bob.close();
