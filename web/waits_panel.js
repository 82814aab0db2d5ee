import { createElement, fillTable, setText } from "./dom.js";
import { formatCount } from "./format.js";

// For the p99, as in packaging/alerts.yml. Each is the bound of a bucket.
const LIMITS_MS = {
  update_ack: 25, update_delivery: 100, replay: 100, correction: 1000, command: 100, landing: 250, login: 2000,
  chat_delivery: 100, chat_broadcast: 500,
};

function formatBucket(bounds, index) {
  return index < bounds.length ? `≤ ${formatCount(bounds[index])} ms` : `> ${formatCount(bounds.at(-1))} ms`;
}

function findQuantileBucket({ rates, totalRate }, quantile) {
  let cumulativeRate = 0;
  return rates.findIndex((rate) => (cumulativeRate += rate) >= quantile * totalRate);
}

function formatQuantile(wait, quantile) {
  return wait.totalRate === 0 ? "–" : formatBucket(wait.bounds, findQuantileBucket(wait, quantile));
}

const isBucketOverLimit = ({ bounds, limit }, index) => (bounds[index] ?? Infinity) > limit;
const isOverLimit = (wait) => isBucketOverLimit(wait, findQuantileBucket(wait, 0.99));

function createHistogram(wait) {
  const { bounds, rates } = wait;
  const peakRate = Math.max(...rates) || 1;
  return createElement("div", { className: "histogram" }, ...rates.map((rate, index) => {
    const bar = createElement("span", { title: `${formatBucket(bounds, index)}: ${formatCount(rate)}/s` });
    bar.classList.toggle("bad", rate > 0 && isBucketOverLimit(wait, index));
    bar.style.height = `${100 * rate / peakRate}%`;
    bar.style.opacity = rate > 0 ? 1 : 0.25;
    return bar;
  }));
}

const getPeriodMs = (reports) => reports.at(-1).uptime_ms - reports[0].uptime_ms;

// Turns the nodes' cumulative histograms into rates.
function sumRates(windowsByNode) {
  const waits = new Map();
  for (const reports of windowsByNode.values()) {
    const [first, last] = [reports[0], reports.at(-1)];
    const seconds = getPeriodMs(reports) / 1000;
    if (seconds === 0) continue;
    last.waits.forEach(({ name, bounds_ms: bounds, counts }, waitIndex) => {
      if (!waits.has(name)) {
        waits.set(name, { bounds, limit: LIMITS_MS[name], rates: counts.map(() => 0), totalRate: 0 });
      }
      const wait = waits.get(name);
      counts.forEach((count, index) => {
        const rate = Math.max(0, count - first.waits[waitIndex].counts[index]) / seconds;
        wait.rates[index] += rate;
        wait.totalRate += rate;
      });
    });
  }
  return waits;
}

// Returns the number of waits that exceed their limit, or undefined before the first measurement.
export function showWaits(panel, windowsByNode) {
  const periodMs = Math.max(0, ...[...windowsByNode.values()].map(getPeriodMs));
  setText("waits-period", periodMs ? `At all gateways, over the last ${formatCount(periodMs / 1000)} s` : "Measuring");
  const waits = sumRates(windowsByNode);
  setText("update-rate", waits.has("update_ack") ? formatCount(waits.get("update_ack").totalRate) : "–");
  fillTable(panel.querySelector("table"), ["wait", "per second", "median", "p99", "limit", "distribution"],
    [...waits].map(([name, wait]) => [
      name.replace("_", " "), formatCount(wait.totalRate), formatQuantile(wait, 0.5),
      createElement("span", { className: isOverLimit(wait) ? "badge bad" : "" }, formatQuantile(wait, 0.99)),
      wait.limit ? `${formatCount(wait.limit)} ms` : "–", createHistogram(wait),
    ]));
  return periodMs ? [...waits.values()].filter(isOverLimit).length : undefined;
}
