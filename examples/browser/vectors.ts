import type { Location, Vector } from "subspace-client";

export function addVectors(a: Vector, b: Vector, factor = 1): Vector {
  return [a[0] + b[0] * factor, a[1] + b[1] * factor, a[2] + b[2] * factor];
}

export function getDotProduct(a: Vector, b: Vector): number {
  return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
}

export function getDistance(a: Vector, b: Vector): number {
  return Math.hypot(...addVectors(a, b, -1));
}

/** The unit vectors along the motion, and away from the body. */
export function getLocalAxes({ position, velocity }: Location): [prograde: Vector, up: Vector] {
  const normalize = (vector: Vector) => addVectors([0, 0, 0], vector, 1 / Math.hypot(...vector));
  const up = normalize(position);
  return [normalize(addVectors(velocity, up, -getDotProduct(velocity, up))), up];
}
