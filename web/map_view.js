import { attachCanvas, clampValue, getColor } from "./canvas.js";
import { formatCount } from "./format.js";

const PICK_RADIUS_PX = 10;
// In drawing order. `kind` is the number of a VesselKind.
const MARKERS = [
  { kind: 1, color: "debris", size: 1, alpha: 210 },
  { kind: 0, color: "ship", size: 2, alpha: 180 },
  { kind: 2, color: "station", size: 4, alpha: 255 },
];

// An orthographic projection of one body and its vessels, which drags rotate. Lengths are in km.
export class MapView {
  #scheduleDraw;
  #vessels = [];
  #selectedId;
  #bodyRadius = 0;
  #viewRadius = 1;
  #isFitted = true;
  #azimuth = 0;
  #elevation = 0.45;

  // `onSelect` receives the id of a clicked vessel.
  constructor(canvas, onSelect) {
    this.#scheduleDraw = attachCanvas(canvas, {
      onDraw: (context, width, height) => this.#drawScene(context, width, height),
      onDrag: (deltaX, deltaY) => {
        this.#azimuth += deltaX / 150;
        this.#elevation = clampValue(this.#elevation + deltaY / 150, -Math.PI / 2, Math.PI / 2);
      },
      onZoom: (factor) => {
        this.#viewRadius = clampValue(this.#viewRadius * factor, this.#bodyRadius / 10, 1e12);
        this.#isFitted = false;
      },
      onClick: (x, y) => {
        this.#selectedId = this.#findVessel(x, y)?.id;
        if (this.#selectedId) onSelect(this.#selectedId);
      },
    });
  }

  // Each vessel has id, kind, x, y and z.
  setScene(bodyRadius, vessels) {
    this.#isFitted ||= bodyRadius !== this.#bodyRadius;
    this.#bodyRadius = bodyRadius;
    this.#vessels = vessels;
    if (this.#isFitted) {
      const distances = Float64Array.from(vessels, ({ x, y, z }) => Math.hypot(x, y, z)).sort();
      this.#viewRadius = 1.6 * Math.max(bodyRadius, distances[vessels.length >> 1] ?? 0);
    }
    this.#scheduleDraw();
  }

  #findVessel(x, y) {
    const getDistance = (vessel) => Math.hypot(vessel.screenX - x, vessel.screenY - y);
    return this.#vessels
      .filter((vessel) => vessel.isVisible && getDistance(vessel) < PICK_RADIUS_PX)
      .sort((left, right) => getDistance(left) - getDistance(right))[0];
  }

  #projectVessels(scale, width, height) {
    const [sinAzimuth, cosAzimuth] = [Math.sin(this.#azimuth), Math.cos(this.#azimuth)];
    const [sinElevation, cosElevation] = [Math.sin(this.#elevation), Math.cos(this.#elevation)];
    for (const vessel of this.#vessels) {
      const right = vessel.x * cosAzimuth - vessel.y * sinAzimuth;
      const forward = vessel.x * sinAzimuth + vessel.y * cosAzimuth;
      const up = forward * sinElevation + vessel.z * cosElevation;
      const depth = forward * cosElevation - vessel.z * sinElevation;
      vessel.screenX = width / 2 + right * scale;
      vessel.screenY = height / 2 - up * scale;
      vessel.isVisible = depth <= 0 || right ** 2 + up ** 2 > this.#bodyRadius ** 2;
    }
  }

  #drawScene(context, width, height) {
    const scale = Math.min(width, height) / 2 / this.#viewRadius;
    this.#projectVessels(scale, width, height);
    drawMarkers(context, this.#vessels);
    context.globalCompositeOperation = "destination-over";
    drawBody(context, width / 2, height / 2, Math.max(this.#bodyRadius * scale, 2));
    context.globalCompositeOperation = "source-over";
    const selected = this.#vessels.find(({ id }) => id === this.#selectedId);
    context.strokeStyle = getColor("text");
    if (selected?.isVisible) context.strokeRect(selected.screenX - 6, selected.screenY - 6, 12, 12);
    drawScaleBar(context, scale, height);
  }
}

// Writes pixels directly, because a canvas call per vessel is too slow without a GPU.
function drawMarkers(context, vessels) {
  const { width, height } = context.canvas;
  const image = context.createImageData(width, height);
  const pixels = new DataView(image.data.buffer);
  for (const marker of MARKERS) {
    const rgba = parseInt(getColor(marker.color).slice(1), 16) * 256 + marker.alpha;
    const size = Math.ceil(marker.size * devicePixelRatio);
    for (const { kind, isVisible, screenX, screenY } of vessels) {
      if (kind !== marker.kind || !isVisible) continue;
      const left = Math.round(screenX * devicePixelRatio - size / 2);
      const top = Math.round(screenY * devicePixelRatio - size / 2);
      if (left < 0 || top < 0 || left + size > width || top + size > height) continue;
      for (let y = top; y < top + size; ++y) {
        for (let x = left; x < left + size; ++x) pixels.setUint32(4 * (y * width + x), rgba);
      }
    }
  }
  context.putImageData(image, 0, 0);
}

function drawBody(context, x, y, radius) {
  const shading = context.createRadialGradient(x - radius / 2, y - radius / 2, 0, x, y, radius);
  shading.addColorStop(0, "#27508a");
  shading.addColorStop(1, "#0f1f3d");
  context.fillStyle = shading;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}

function drawScaleBar(context, scale, height) {
  const length = 10 ** Math.floor(Math.log10(200 / scale));
  context.fillStyle = getColor("muted");
  context.fillRect(12, height - 12, length * scale, 1);
  context.fillText(`${formatCount(length)} km`, 12, height - 18);
}
