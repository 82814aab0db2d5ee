import { type Client, type Location, makeMotion, v1, type Vector } from "subspace-client";

const EARTH = 4;
const STATION_ORBIT = makeMotion({
  bodyId: EARTH,
  position: [7e6, 0, 0],
  velocity: [0, 7546.053, 0],
});

/** The vessel that one client pilots. The page and the bots share this class. */
export class Ship {
  readonly id: bigint;
  readonly #client: Client;
  // The server's newest version lags behind this by a round trip.
  #lastUpdate: { stamp: bigint; state: { motion: v1.Motion } } | undefined;

  /** Returns to the player's vessel, or launches one `leadMs` of flight ahead of the station. */
  static async board(client: Client, name: string, leadMs: number, portCount = 1): Promise<Ship> {
    const filter = { case: "ownerId", value: client.welcome.playerId } as const;
    let vesselId = (await client.send("listVessels", { filter })).vessels[0]?.version?.vesselId;
    if (vesselId === undefined) {
      const stamp = client.getStamp();
      const orbit = { stamp: 0n, state: { motion: STATION_ORBIT } };
      const location = client.locateVersion(orbit, stamp + BigInt(leadMs))?.location;
      const kind = portCount > 1 ? v1.VesselKind.STATION : v1.VesselKind.SHIP;
      const state = { motion: location && makeMotion(location) };
      const vessel = { name, kind, portCount, state, access: { docking: { everyone: true } } };
      ({ vesselId } = await client.send("launch", { stamp, vessel }));
    }
    await client.send("takeControl", { vesselId });
    await client.send("setFocus", { focus: { centre: { case: "vesselId", value: vesselId } } });
    // A fast warp suspends the view, but not the tracking.
    await client.send("track", { vesselIds: [vesselId] });
    return new Ship(client, vesselId);
  }

  private constructor(client: Client, id: bigint) {
    this.#client = client;
    this.id = id;
    client.on("welcome", ({ isResumed }) => {
      if (!isResumed) client.send("takeControl", { vesselId: id }).catch(console.error);
    });
  }

  locate(time: bigint): Location | undefined {
    const vessel = this.#client.locateVessel(this.id, time);
    const isBehind = vessel?.hostId === 0n && vessel.stamp < (this.#lastUpdate?.stamp ?? 0n);
    const newest = isBehind && this.#lastUpdate ? this.#lastUpdate : undefined;
    return (newest ? this.#client.locateVersion(newest, time) : vessel)?.location;
  }

  /** A written thrust lasts 5 s, so call this again within that time, and with zero at the end. */
  async applyThrust(getThrust: (location: Location, stamp: bigint) => Vector): Promise<void> {
    const stamp = this.#client.getStamp();
    const location = this.locate(stamp);
    if (!location) return;
    const motion = makeMotion(location, getThrust(location, stamp));
    this.#lastUpdate = { stamp, state: { motion } };
    try {
      await this.#client.send("update", { vesselId: this.id, ...this.#lastUpdate });
    } catch (error) {
      this.#lastUpdate = undefined;
      throw error;
    }
  }
}
