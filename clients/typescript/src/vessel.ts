import { create } from "@bufbuild/protobuf";

import { type Motion, MotionSchema } from "./generated/messages.js";

export type Vector = [x: number, y: number, z: number];

/** An inertial state relative to the centre of a body, in metres and metres per second. */
export interface Location {
  bodyId: number;
  position: Vector;
  velocity: Vector;
}

/** The newest version of a vessel, at one time. `Client.findVessel()` has its attributes. */
export interface Vessel {
  vesselId: bigint;
  sequence: bigint;
  stamp: bigint;
  /** As in `VesselState`. */
  attitude: bigint;
  payload: Uint8Array;
  /** Nonzero while the vessel is docked. It is then wherever its host is. */
  hostId: bigint;
  isLanded: boolean;
  isCrashed: boolean;
  /** Undefined if the vessel is removed, or docked to an unknown host. */
  location: Location | undefined;
}

/** Rounds a state, and a thrust in metres per second squared, to the units of a write. */
export function makeMotion(location: Location, thrust: Vector = [0, 0, 0]): Motion {
  const { bodyId, position, velocity } = location;
  const round = (value: number) => BigInt(Math.round(value));
  return create(MotionSchema, {
    bodyId,
    xMm: round(position[0] * 1e3),
    yMm: round(position[1] * 1e3),
    zMm: round(position[2] * 1e3),
    vxUmS: round(velocity[0] * 1e6),
    vyUmS: round(velocity[1] * 1e6),
    vzUmS: round(velocity[2] * 1e6),
    axUmS2: Math.round(thrust[0] * 1e6),
    ayUmS2: Math.round(thrust[1] * 1e6),
    azUmS2: Math.round(thrust[2] * 1e6),
  });
}

// The layout of SubspaceVessel in subspace_core.h.
const VESSEL_BYTES = 104;
const IS_LOCATED = 1;
const IS_CRASHED = 2;
const IS_LANDED = 4;

/** Decodes the result of subspace_locate_vessels(). The payloads point into `table`. */
export function decodeVessels(table: Uint8Array): Vessel[] {
  const data = new DataView(table.buffer, table.byteOffset, table.byteLength);
  const readVector = (offset: number): Vector => [
    data.getFloat64(offset, true),
    data.getFloat64(offset + 8, true),
    data.getFloat64(offset + 16, true),
  ];
  const vessels: Vessel[] = [];
  for (let offset = 8; vessels.length < data.getUint32(0, true); offset += VESSEL_BYTES) {
    const flags = data.getUint32(offset + 92, true);
    const payloadOffset = data.getUint32(offset + 96, true);
    vessels.push({
      vesselId: data.getBigUint64(offset, true),
      sequence: data.getBigUint64(offset + 8, true),
      stamp: data.getBigInt64(offset + 16, true),
      attitude: data.getBigUint64(offset + 24, true),
      payload: table.subarray(payloadOffset, payloadOffset + data.getUint32(offset + 100, true)),
      hostId: data.getBigUint64(offset + 32, true),
      isLanded: (flags & IS_LANDED) !== 0,
      isCrashed: (flags & IS_CRASHED) !== 0,
      location:
        flags & IS_LOCATED
          ? {
              bodyId: data.getUint32(offset + 88, true),
              position: readVector(offset + 40),
              velocity: readVector(offset + 64),
            }
          : undefined,
    });
  }
  return vessels;
}
