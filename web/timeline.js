import { attachCanvas, clampValue, getColor } from "./canvas.js";
import { createElement, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const MAX_SUBSPACES = 100_000;
const MARGIN = { left: 44, top: 20, bottom: 22 };
const PICK_RADIUS_PX = 6;
const MIN_TICK_SPACING_PX = 110;
const DAY_MS = 86_400_000;
const TICK_STEPS_MS = [
  ...[1, 5, 15, 60, 300, 900, 3600, 10_800, 43_200].map((seconds) => seconds * 1000),
  ...Array.from({ length: 12 }, (_, power) => [1, 2, 5].map((days) => days * 10 ** power * DAY_MS)).flat(),
];

// Subspaces on a time axis, with their populations on a logarithmic one.
export class Timeline {
  #api;
  #canvas;
  #caption;
  #scheduleDraw;
  // Latest first.
  #subspaces = [];
  #isFitted = true;
  #startTime = 0;
  #span = DAY_MS;
  #highlightedId;

  // `onSelect` receives the universe time of a click.
  constructor(panel, api, onSelect) {
    this.#api = api;
    this.#canvas = panel.querySelector("canvas");
    this.#caption = panel.querySelector("output");
    this.#scheduleDraw = attachCanvas(this.#canvas, {
      onDraw: (context, width, height) => this.#drawChart(context, width, height),
      onDrag: (deltaX) => this.#setRange(this.#getTime(MARGIN.left - deltaX), this.#span),
      onZoom: (factor, x) => {
        const span = clampValue(this.#span * factor, 10_000, 2 ** 62);
        const pivot = this.#getTime(x);
        this.#setRange(pivot - (pivot - this.#startTime) * span / this.#span, span);
      },
      onHover: (x) => this.#highlightSubspace(this.#findSubspace(x)),
      onClick: (x) => onSelect(this.#findSubspace(x)?.time ?? Math.max(0, Math.round(this.#getTime(x)))),
    });
    panel.querySelector("button").addEventListener("click", () => this.#fitRange());
  }

  async loadSubspaces() {
    const subspaces = [];
    let page;
    do {
      const request = { before_subspace_id: subspaces.at(-1)?.subspace_id };
      page = (await this.#api.sendRequest("operator/list_subspaces", request)).subspaces;
      for (const entry of page.subspaces) subspaces.push({ ...entry, timeMs: Number(entry.time) });
    } while (page.has_more && subspaces.length < MAX_SUBSPACES);
    this.#subspaces = subspaces;
    setText("subspace-count", formatCount(subspaces.length) + (page.has_more ? "+" : ""));
    if (this.#isFitted) this.#fitRange();
    this.#scheduleDraw();
  }

  findMostPopulated(subspaces = this.#subspaces) {
    return subspaces.reduce(
      (best, subspace) => (subspace.online_count > best.online_count ? subspace : best), subspaces[0]);
  }

  #findSubspace(x) {
    const [start, end] = [this.#getTime(x - PICK_RADIUS_PX), this.#getTime(x + PICK_RADIUS_PX)];
    return this.findMostPopulated(this.#subspaces.filter(({ timeMs }) => start <= timeMs && timeMs <= end));
  }

  #highlightSubspace(subspace) {
    this.#highlightedId = subspace?.subspace_id;
    this.#caption.replaceChildren(...(subspace ? [
      createElement("bdi", {}, subspace.name),
      ` ${formatTime(subspace.time, 4)} · ${formatCount(subspace.online_count)} online`,
    ] : []));
  }

  #fitRange() {
    const earliest = this.#subspaces.at(-1)?.timeMs ?? 0;
    const span = Math.max((this.#subspaces[0]?.timeMs ?? 0) - earliest, 60_000);
    this.#setRange(earliest - 0.02 * span, 1.04 * span);
    this.#isFitted = true;
  }

  #setRange(startTime, span) {
    this.#startTime = startTime;
    this.#span = span;
    this.#isFitted = false;
    this.#scheduleDraw();
  }

  #getTime(x) {
    return this.#startTime + this.#span * (x - MARGIN.left) / (this.#canvas.clientWidth - MARGIN.left);
  }

  #drawChart(context, width, height) {
    const baseline = height - MARGIN.bottom;
    const maxCount = Math.max(this.findMostPopulated()?.online_count ?? 0, 10);
    const axes = {
      width,
      baseline,
      maxCount,
      getX: (time) => Math.round(MARGIN.left + (width - MARGIN.left) * (time - this.#startTime) / this.#span),
      getY: (count) => Math.round(baseline - (baseline - MARGIN.top) * Math.log1p(count) / Math.log1p(maxCount)),
    };
    const visible = this.#subspaces.filter(
      ({ timeMs }) => timeMs >= this.#startTime && timeMs <= this.#startTime + this.#span);
    this.#drawGrid(context, axes);
    this.#drawPopulations(context, axes, visible);
    drawEvents(context, axes, visible.filter(({ name }) => name));
  }

  #drawGrid(context, { width, baseline, maxCount, getX, getY }) {
    const drawTick = (label, labelX, labelY, ...rectangle) => {
      context.fillStyle = getColor("border");
      context.fillRect(...rectangle);
      context.fillStyle = getColor("muted");
      context.fillText(label, labelX, labelY);
    };
    context.textAlign = "right";
    for (let count = 0; count <= maxCount; count = count * 10 || 1) {
      drawTick(formatCount(count), MARGIN.left - 8, getY(count) + 4, MARGIN.left, getY(count), width, 1);
    }
    context.textAlign = "center";
    const step = TICK_STEPS_MS.find((size) => size / this.#span * width >= MIN_TICK_SPACING_PX);
    const firstTick = Math.max(0, Math.ceil(this.#startTime / step));
    for (let index = 0; index <= this.#span / step; ++index) {
      const time = (firstTick + index) * step;
      drawTick(formatTime(time), getX(time), baseline + 17, getX(time), baseline, 1, 5);
    }
  }

  // Only the largest subspace of each pixel column is drawn, so the width bounds the work.
  #drawPopulations(context, { baseline, getX, getY }, subspaces) {
    const [normalColor, highlightColor] = [getColor("accent"), getColor("text")];
    for (const [x, column] of Map.groupBy(subspaces, ({ timeMs }) => getX(timeMs))) {
      const largest = this.findMostPopulated(column);
      const y = getY(largest.online_count);
      context.fillStyle = largest.subspace_id === this.#highlightedId ? highlightColor : normalColor;
      context.globalAlpha = 0.4;
      context.fillRect(x, y, 1, baseline - y);
      context.globalAlpha = 1;
      context.beginPath();
      context.arc(x + 0.5, y, 1.2 + Math.log10(1 + largest.online_count), 0, 2 * Math.PI);
      context.fill();
    }
  }
}

// `events` run from right to left. A label that would overlap the previous one is omitted.
function drawEvents(context, { width, baseline, getX }, events) {
  context.fillStyle = getColor("warning");
  context.textAlign = "left";
  let freeWidth = width;
  for (const event of events) {
    const label = (event.is_ceiling ? "ceiling: " : "") + [...event.name].slice(0, 32).join("");
    const labelWidth = Math.ceil(context.measureText(label).width);
    const x = getX(event.timeMs);
    for (let y = 15; y < baseline; y += 6) context.fillRect(x, y, 1, 3);
    const left = clampValue(x - labelWidth / 2, MARGIN.left, width - labelWidth);
    if (left + labelWidth > freeWidth) continue;
    context.fillText(label, left, 10);
    freeWidth = left - 8;
  }
}
