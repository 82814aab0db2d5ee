import { Client, type Vector } from "subspace-client";

import { Ship } from "./ship.ts";
import { addVectors, getLocalAxes } from "./vectors.ts";

const NAMES = ["Ariel", "Bellatrix", "Corvus", "Deneb", "Electra", "Fornax", "Gienah", "Hydra"];

/** A station, and ships that circle it. They never warp, so a player who does leaves them behind. */
export async function startBots(urls: string[], signToken: (id: number) => Promise<string>) {
  const connect = async (playerId: number) => {
    const refreshToken = () => signToken(playerId);
    return Client.connect({ urls, token: await refreshToken(), refreshToken });
  };
  const station = await Ship.board(await connect(1), "Station", 0, 32);
  for (const [index, name] of NAMES.entries()) {
    const client = await connect(2 + index);
    const ship = await Ship.board(client, name, 30 + 5 * index);
    const radiusM = 250 + 45 * index;
    setInterval(() => {
      ship
        .applyThrust((location, stamp): Vector => {
          const centre = client.locateVessel(station.id, stamp)?.location ?? location;
          const [prograde, up] = getLocalAxes(centre);
          const angle = 2.4 * index + Number(stamp) / (60 * radiusM);
          const beside = addVectors(centre.position, prograde, radiusM * Math.cos(angle));
          const target = addVectors(beside, up, radiusM * Math.sin(angle));
          // A damped spring toward the target.
          const pull = addVectors([0, 0, 0], addVectors(target, location.position, -1), 0.1);
          return addVectors(pull, addVectors(centre.velocity, location.velocity, -1), 0.6);
        })
        .catch(console.error);
    }, 250);
  }
}
