import { attachCanvas, clampValue, getColor } from "./canvas.js";
import { formatCount } from "./format.js";
import { parseNumbers, pushState, scheduleReplaceState, watchState } from "./url_state.js";

const PICK_RADIUS_PX = 10;
const MIN_VIEW_RADIUS_KM = 1;
const MAX_VIEW_RADIUS_KM = 1e12;
// In drawing order. `kind` is the number of a VesselKind. A click counts as `pickBias` pixels
// closer, so it selects the marker that is drawn on top.
const MARKERS = [
  { kind: 1, color: "debris", size: 1, alpha: 210, pickBias: 0 },
  { kind: 0, color: "ship", size: 2, alpha: 180, pickBias: 2 },
  { kind: 2, color: "station", size: 4, alpha: 255, pickBias: 7 },
];
// `right` and `up` locate the middle of the canvas. A `radius` of zero fits the vessels.
const DEFAULT_CAMERA = { azimuth: 0, elevation: 0.45, right: 0, up: 0, radius: 0 };

// An orthographic projection of one body and its vessels. Lengths are in km.
export class MapView {
  #canvas;
  #scheduleDraw;
  #vessels = [];
  #selectedId;
  #bodyRadius = 0;
  #fittedRadius = 1;
  #camera;

  constructor(panel) {
    this.#canvas = panel.querySelector("canvas");
    this.#scheduleDraw = attachCanvas(this.#canvas, {
      onDraw: (context, width, height) => this.#drawScene(context, width, height),
      onDrag: (deltaX, deltaY, hasShiftKey) => (hasShiftKey === panel.querySelector("#rotate").checked
        ? this.#panCamera(deltaX, deltaY) : this.#rotateCamera(deltaX, deltaY)),
      onZoom: (factor, x, y) => this.#zoomCamera(factor, x, y),
      onClick: (x, y) => {
        const vessel = this.#findVessel(x, y);
        if (vessel) pushState({ vessel: vessel.id });
      },
    });
    panel.querySelector(".fit").addEventListener("click", () => pushState({ camera: "" }));
    watchState(["camera", "vessel"], ({ camera, vessel }) => {
      const keys = Object.keys(DEFAULT_CAMERA);
      const values = parseNumbers(camera, keys.length);
      this.#camera = values ? Object.fromEntries(keys.map((key, index) => [key, values[index]])) : DEFAULT_CAMERA;
      this.#selectedId = vessel;
      this.#scheduleDraw();
    });
  }

  // Each vessel has id, kind, x, y and z.
  setScene(bodyRadius, vessels) {
    this.#bodyRadius = bodyRadius;
    this.#vessels = vessels;
    const distances = Float64Array.from(vessels, ({ x, y, z }) => Math.hypot(x, y, z)).sort();
    this.#fittedRadius = 1.6 * Math.max(bodyRadius, distances[vessels.length >> 1] ?? 0);
    this.#scheduleDraw();
  }

  #getViewRadius(factor = 1) {
    return clampValue((this.#camera.radius || this.#fittedRadius) * factor, MIN_VIEW_RADIUS_KM, MAX_VIEW_RADIUS_KM);
  }

  // In pixels per km.
  #getScale() {
    return Math.min(this.#canvas.clientWidth, this.#canvas.clientHeight) / 2 / this.#getViewRadius();
  }

  #updateCamera(changes) {
    this.#camera = { ...this.#camera, ...changes };
    scheduleReplaceState({ camera: Object.values(this.#camera).map((value) => +value.toFixed(6)).join("_") });
  }

  #panCamera(deltaX, deltaY) {
    const scale = this.#getScale();
    this.#updateCamera({ right: this.#camera.right - deltaX / scale, up: this.#camera.up + deltaY / scale });
  }

  #rotateCamera(deltaX, deltaY) {
    this.#updateCamera({
      azimuth: this.#camera.azimuth + deltaX / 150,
      elevation: clampValue(this.#camera.elevation + deltaY / 150, -Math.PI / 2, Math.PI / 2),
    });
  }

  // The point at (x, y) stays where it is.
  #zoomCamera(factor, x, y) {
    const [offsetX, offsetY] = [x - this.#canvas.clientWidth / 2, y - this.#canvas.clientHeight / 2];
    this.#panCamera(-offsetX, -offsetY);
    this.#updateCamera({ radius: this.#getViewRadius(factor) });
    this.#panCamera(offsetX, offsetY);
  }

  #findVessel(x, y) {
    const getDistance = (vessel) => Math.hypot(vessel.screenX - x, vessel.screenY - y);
    const getRank = (vessel) => getDistance(vessel) - MARKERS.find(({ kind }) => kind === vessel.kind).pickBias;
    return this.#vessels
      .filter((vessel) => vessel.isVisible && getDistance(vessel) < PICK_RADIUS_PX)
      .sort((left, right) => getRank(left) - getRank(right))[0];
  }

  #projectVessels(scale, originX, originY) {
    const { azimuth, elevation } = this.#camera;
    const [sinAzimuth, cosAzimuth] = [Math.sin(azimuth), Math.cos(azimuth)];
    const [sinElevation, cosElevation] = [Math.sin(elevation), Math.cos(elevation)];
    for (const vessel of this.#vessels) {
      const right = vessel.x * cosAzimuth - vessel.y * sinAzimuth;
      const forward = vessel.x * sinAzimuth + vessel.y * cosAzimuth;
      const up = forward * sinElevation + vessel.z * cosElevation;
      const depth = forward * cosElevation - vessel.z * sinElevation;
      vessel.screenX = originX + right * scale;
      vessel.screenY = originY - up * scale;
      vessel.isVisible = depth <= 0 || right ** 2 + up ** 2 > this.#bodyRadius ** 2;
    }
  }

  #drawScene(context, width, height) {
    const scale = this.#getScale();
    const [originX, originY] = [width / 2 - this.#camera.right * scale, height / 2 + this.#camera.up * scale];
    this.#projectVessels(scale, originX, originY);
    drawMarkers(context, this.#vessels, this.#getViewRadius() < this.#fittedRadius / 4 ? 2 : 1);
    context.globalCompositeOperation = "destination-over";
    drawBody(context, originX, originY, Math.max(this.#bodyRadius * scale, 2));
    context.globalCompositeOperation = "source-over";
    const selected = this.#vessels.find(({ id }) => id === this.#selectedId);
    context.strokeStyle = getColor("text");
    if (selected?.isVisible) context.strokeRect(selected.screenX - 6, selected.screenY - 6, 12, 12);
    drawScaleBar(context, scale, height);
  }
}

// Writes pixels directly, because a canvas call per vessel is too slow without a GPU.
function drawMarkers(context, vessels, magnification) {
  const { width, height } = context.canvas;
  const image = context.createImageData(width, height);
  const pixels = new DataView(image.data.buffer);
  for (const marker of MARKERS) {
    const rgba = parseInt(getColor(marker.color).slice(1), 16) * 256 + marker.alpha;
    const size = Math.ceil(marker.size * magnification * devicePixelRatio);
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
