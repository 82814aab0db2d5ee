import { type Client, type Location, makeMotion, type Vessel } from "subspace-client";

import { addVectors, getDotProduct, getLocalAxes } from "./vectors.ts";

const OWN_COLOR = "#fbbf24";
const OTHER_COLOR = "#7dd3fc";
const RING_STEP_M = 200;
const NEARBY_RADIUS_M = 700;
const ORBIT_POINT_COUNT = 96;

/** Clears the canvas, and puts the origin at its centre. Returns half of its shorter side. */
function beginDrawing(canvas: HTMLCanvasElement): [CanvasRenderingContext2D, number] {
  canvas.width = canvas.clientWidth;
  canvas.height = canvas.clientHeight;
  const context = canvas.getContext("2d");
  if (!context) throw new Error("the browser has no 2D canvas");
  context.translate(canvas.width / 2, canvas.height / 2);
  context.font = "13px system-ui, sans-serif";
  return [context, Math.min(canvas.width, canvas.height) / 2];
}

function traceCircle(context: CanvasRenderingContext2D, x: number, y: number, radius: number) {
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
}

export function drawNearbyShips(
  canvas: HTMLCanvasElement,
  own: Location,
  others: { vessel: Vessel; name: string }[],
): void {
  const [context, halfSize] = beginDrawing(canvas);
  const scale = halfSize / NEARBY_RADIUS_M;
  context.strokeStyle = "#1e293b";
  context.fillStyle = "#64748b";
  for (let radiusM = RING_STEP_M; radiusM < NEARBY_RADIUS_M; radiusM += RING_STEP_M) {
    traceCircle(context, 0, 0, radiusM * scale);
    context.stroke();
    context.fillText(`${radiusM} m`, 4, -radiusM * scale - 4);
  }
  const [prograde, up] = getLocalAxes(own);
  context.strokeStyle = context.fillStyle = OTHER_COLOR;
  for (const { vessel, name } of others) {
    if (vessel.location?.bodyId !== own.bodyId || vessel.hostId !== 0n) continue;
    const offset = addVectors(vessel.location.position, own.position, -1);
    const drift = addVectors(vessel.location.velocity, own.velocity, -1);
    const [x, y] = [getDotProduct(offset, prograde) * scale, -getDotProduct(offset, up) * scale];
    traceCircle(context, x, y, 4);
    context.fill();
    context.beginPath();
    context.moveTo(x, y);
    context.lineTo(x + getDotProduct(drift, prograde), y - getDotProduct(drift, up));
    context.stroke();
    context.fillText(name, x + 8, y + 16);
  }
  context.fillStyle = OWN_COLOR;
  traceCircle(context, 0, 0, 6);
  context.fill();
}

export function drawOrbit(canvas: HTMLCanvasElement, client: Client, own: Location): void {
  const body = client.welcome.bodies[own.bodyId - 1];
  if (!body) return;
  const energy = 2 / Math.hypot(...own.position) - Math.hypot(...own.velocity) ** 2 / body.mu;
  const periodMs = Math.min(2000 * Math.PI * Math.sqrt(Math.abs(energy) ** -3 / body.mu), 1e9);
  const coast = { stamp: 0n, state: { motion: makeMotion(own) } };
  const points = Array.from({ length: ORBIT_POINT_COUNT + 1 }, (_, index) => {
    const time = BigInt(Math.round((periodMs * index) / ORBIT_POINT_COUNT));
    const location = client.locateVersion(coast, time)?.location;
    return location?.bodyId === own.bodyId ? [location.position] : [];
  }).flat();

  const [context, halfSize] = beginDrawing(canvas);
  const scale = (halfSize - 6) / Math.max(...points.map((point) => Math.hypot(...point)));
  context.fillStyle = "#1e3a8a";
  traceCircle(context, 0, 0, body.radiusM * scale);
  context.fill();
  context.strokeStyle = context.fillStyle = OWN_COLOR;
  context.beginPath();
  for (const [x, y] of points) context.lineTo(x * scale, -y * scale);
  context.stroke();
  traceCircle(context, own.position[0] * scale, -own.position[1] * scale, 4);
  context.fill();
  context.fillStyle = "#d5dcea";
  context.textAlign = "center";
  context.fillText(body.name, 0, 4);
}
