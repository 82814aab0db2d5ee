import { attachCanvas, clampValue, getColor } from "./canvas.js";
import { createElement, setText } from "./dom.js";
import { formatCount, formatTime, sumValues } from "./format.js";
import { parseNumbers, pushState, scheduleReplaceState, watchState } from "./url_state.js";

const MAX_SUBSPACES = 100_000;
const MARGIN = { left: 44, top: 20, bottom: 22 };
const PICK_RADIUS_PX = 6;
const GROUP_WIDTH_PX = 9;
const MIN_TICK_SPACING_PX = 150;
const MIN_SPAN_MS = 20;
const MAX_SPAN_MS = 2 ** 62;
const DAY_MS = 86_400_000;
const TICK_STEPS_MS = [
  ...[0.005, 0.02, 0.1, 0.25, 1, 5, 15, 60, 300, 900, 3600, 10_800, 43_200].map((seconds) => seconds * 1000),
  ...Array.from({ length: 12 }, (_, power) => [1, 2, 5].map((days) => days * 10 ** power * DAY_MS)).flat(),
];

const countPlayers = (points) => sumValues(points, (point) => point.online_count);

// Subspaces and warping players on a time axis, with their populations on a logarithmic one.
// Positions are offsets from cluster time, like subspace ids, so a zoomed range follows its subspaces.
export class Timeline {
  #api;
  #canvas;
  #caption;
  #scheduleDraw;
  // Both latest first.
  #subspaces = [];
  #warpingPlayers = [];
  #clusterTime = 0;
  #isFitted = true;
  #startOffset = 0;
  #span = DAY_MS;
  #highlightedId;

  constructor(panel, api) {
    this.#api = api;
    this.#canvas = panel.querySelector("canvas");
    this.#caption = panel.querySelector("output");
    this.#scheduleDraw = attachCanvas(this.#canvas, {
      onDraw: (context, width, height) => this.#drawChart(context, width, height),
      onDrag: (deltaX) => this.#moveRange(this.#getOffset(MARGIN.left - deltaX), this.#span),
      onZoom: (factor, x) => {
        const span = clampValue(this.#span * factor, MIN_SPAN_MS, MAX_SPAN_MS);
        const pivot = this.#getOffset(x);
        this.#moveRange(pivot - (pivot - this.#startOffset) * span / this.#span, span);
      },
      onHover: (x) => this.#highlightGroup(this.#findGroup(x)),
      onClick: (x) => this.#selectPosition(x),
    });
    panel.querySelector(".fit").addEventListener("click", () => pushState({ range: "" }));
    watchState(["range"], ({ range }) => this.#setRange(parseNumbers(range, 2)));
  }

  async loadSubspaces() {
    const subspaces = [];
    let page;
    do {
      const request = { before_subspace_id: subspaces.at(-1)?.subspace_id };
      page = (await this.#api.sendRequest("operator/list_subspaces", request)).subspaces;
      for (const entry of page.subspaces) subspaces.push({ ...entry, offset: Number(entry.subspace_id) });
    } while (page.has_more && subspaces.length < MAX_SUBSPACES);
    // The directory also lists subspaces that their last player has just left.
    this.#subspaces = subspaces.filter((subspace) => subspace.online_count > 0 || subspace.name);
    const populatedCount = subspaces.filter((subspace) => subspace.online_count > 0).length;
    setText("subspace-count", formatCount(populatedCount) + (page.has_more ? "+" : ""));
    this.#refreshChart();
  }

  setWarpingPlayers({ cluster_time: clusterTime, warping_times: times }) {
    this.#clusterTime = Number(clusterTime);
    this.#warpingPlayers = times.map((time) => ({ offset: time - clusterTime, online_count: 1 }))
      .sort((left, right) => right.offset - left.offset);
    this.#refreshChart();
  }

  findMostPopulated(subspaces = this.#subspaces) {
    return subspaces.reduce(
      (best, subspace) => (subspace.online_count > best.online_count ? subspace : best), subspaces[0]);
  }

  // Merges the visible points whose markers would overlap, so the width bounds the drawing.
  #groupPoints(points) {
    const groups = [];
    for (const point of points) {
      const x = this.#getX(point.offset);
      if (x < MARGIN.left || x > this.#canvas.clientWidth) continue;
      if (!groups.length || groups.at(-1).x - x >= GROUP_WIDTH_PX) groups.push({ x, points: [] });
      groups.at(-1).points.push(point);
    }
    return groups;
  }

  #findGroup(x) {
    const getDistance = (group) => Math.abs(group.x - x);
    return this.#groupPoints(this.#subspaces)
      .filter((group) => getDistance(group) <= PICK_RADIUS_PX)
      .sort((left, right) => getDistance(left) - getDistance(right))[0]?.points;
  }

  #selectPosition(x) {
    const group = this.#findGroup(x);
    if (!group) {
      return pushState({ time: String(BigInt(Math.max(0, Math.round(this.#getOffset(x) + this.#clusterTime)))) });
    }
    const spread = group[0].offset - group.at(-1).offset;
    const range = [group.at(-1).offset - spread / 4, 1.5 * spread].join("_");
    return pushState({ time: this.findMostPopulated(group).time, ...(spread > 0 && { range }) });
  }

  #highlightGroup(group) {
    this.#highlightedId = group?.[0].subspace_id;
    if (!group) return this.#caption.replaceChildren();
    const title = group.length > 1 ? `${formatCount(group.length)} subspaces from` : group[0].name;
    return this.#caption.replaceChildren(createElement("bdi", {}, title),
      ` ${formatTime(group.at(-1).time, 4)} · ${formatCount(countPlayers(group))} online`);
  }

  #moveRange(startOffset, span) {
    this.#setRange([startOffset, span]);
    scheduleReplaceState({ range: [startOffset, span].map(Math.round).join("_") });
  }

  // Without a `range`, the chart fits its contents.
  #setRange(range) {
    this.#isFitted = !range;
    if (range) [this.#startOffset, this.#span] = [range[0], clampValue(range[1], MIN_SPAN_MS, MAX_SPAN_MS)];
    this.#refreshChart();
  }

  #refreshChart() {
    this.#scheduleDraw();
    if (!this.#isFitted) return;
    const offsets = [this.#subspaces, this.#warpingPlayers]
      .flatMap((points) => (points.length ? [points[0].offset, points.at(-1).offset] : []));
    const earliest = offsets.length ? Math.min(...offsets) : 0;
    const span = Math.max(Math.max(...offsets) - earliest, 60_000);
    [this.#startOffset, this.#span] = [earliest - 0.02 * span, 1.04 * span];
  }

  #getOffset(x) {
    return this.#startOffset + this.#span * (x - MARGIN.left) / (this.#canvas.clientWidth - MARGIN.left);
  }

  #getX(offset) {
    const plotWidth = this.#canvas.clientWidth - MARGIN.left;
    return Math.round(MARGIN.left + plotWidth * (offset - this.#startOffset) / this.#span);
  }

  #drawChart(context, width, height) {
    const baseline = height - MARGIN.bottom;
    const [subspaceGroups, warpGroups] = [this.#groupPoints(this.#subspaces), this.#groupPoints(this.#warpingPlayers)];
    const maxCount = Math.max(10, ...[...subspaceGroups, ...warpGroups].map(({ points }) => countPlayers(points)));
    const axes = {
      width,
      baseline,
      maxCount,
      getX: (offset) => this.#getX(offset),
      getY: (count) => Math.round(baseline - (baseline - MARGIN.top) * Math.log1p(count) / Math.log1p(maxCount)),
    };
    this.#drawGrid(context, axes);
    this.#drawSubspaces(context, axes, subspaceGroups);
    drawWarpingPlayers(context, axes, warpGroups);
    drawEvents(context, axes, subspaceGroups.flatMap(({ points }) => points.filter(({ name }) => name)));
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
    const firstTick = Math.max(0, Math.ceil((this.#startOffset + this.#clusterTime) / step));
    for (let index = 0; index <= this.#span / step; ++index) {
      const time = (firstTick + index) * step;
      const x = getX(time - this.#clusterTime);
      drawTick(formatTime(time), x, baseline + 17, x, baseline, 1, 5);
    }
  }

  #drawSubspaces(context, { baseline, getY }, groups) {
    const [normalColor, highlightColor] = [getColor("accent"), getColor("text")];
    for (const { x, points } of groups) {
      const y = getY(countPlayers(points));
      context.fillStyle = points[0].subspace_id === this.#highlightedId ? highlightColor : normalColor;
      context.strokeStyle = context.fillStyle;
      context.globalAlpha = 0.4;
      context.fillRect(x, y + 4, 1, Math.max(0, baseline - y - 4));
      context.globalAlpha = 1;
      context.beginPath();
      context.arc(x + 0.5, y, points.length > 1 ? 3.5 : 2.5, 0, 2 * Math.PI);
      if (points.length > 1) context.stroke(); else context.fill();
    }
  }
}

// Each triangle is above its value, where it covers no subspace of the same population.
function drawWarpingPlayers(context, { getY }, groups) {
  context.fillStyle = getColor("good");
  for (const { x, points } of groups) {
    context.fill(new Path2D(`M ${x + 0.5} ${getY(countPlayers(points)) - 2} l 3.5 -6 h -7 z`));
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
    const x = getX(event.offset);
    for (let y = 15; y < baseline; y += 6) context.fillRect(x, y, 1, 3);
    const left = clampValue(x - labelWidth / 2, MARGIN.left, width - labelWidth);
    if (left + labelWidth > freeWidth) continue;
    context.fillText(label, left, 10);
    freeWidth = left - 8;
  }
}
