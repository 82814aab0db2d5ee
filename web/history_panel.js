import { createElement, fillTable, setText } from "./dom.js";
import { formatBytes, formatCount, formatTime, sumValues } from "./format.js";
import { createPlayerLink } from "./url_state.js";

const BAR_WIDTH_PX = 50;

function createBar(fraction) {
  const bar = createElement("div", { className: "bar" });
  bar.style.width = `${BAR_WIDTH_PX * fraction}px`;
  return bar;
}

export function showStorage(panel, nodes) {
  const dataNodes = nodes.filter(({ record }) => !record.is_gateway_only);
  const reports = dataNodes.flatMap(({ report }) => (report?.disk_bytes ? report : []));
  const rows = Object.keys(reports[0]?.disk_bytes ?? {}).map((kind) => ({
    kind,
    size: sumValues(reports, (report) => report.disk_bytes[kind]),
    growth: sumValues(reports, (report) => report.growth_bytes_per_hour[kind]),
  }));
  const totalBytes = sumValues(rows, ({ size }) => size);
  setText("stored-bytes", formatBytes(totalBytes));
  for (const note of document.querySelectorAll(".storage-note")) {
    note.textContent =
      reports.length < dataNodes.length ? `counts only ${reports.length} of ${dataNodes.length} data nodes` : "";
  }
  const periodMs = reports.length && Math.min(...reports.map((report) => report.growth_period_ms));
  setText("growth-period", periodMs ? `growth over the last ${formatTime(periodMs, 1)}` : "measuring growth");
  fillTable(panel.querySelector("#storage"), ["kind", "size", "share", "growth per hour"],
    rows.map(({ kind, size, growth }) => [kind.replaceAll("_", " "), formatBytes(size),
      createBar(size / (totalBytes || 1)), periodMs ? formatBytes(growth) : "–"]));
}

export function showUniverseStatus(panel, universe) {
  setText("online-count", formatCount(universe.online_count));
  setText("warping-count", `${formatCount(universe.warping_times.length)} warping`);
  setText("vessel-count", formatCount(universe.vessel_count));
  setText("account-count", formatCount(universe.account_count));
  panel.querySelector("output").value =
    `cleanup floor: ${formatTime(universe.cleanup_floor, 3)} · reference time: ${formatTime(universe.reference_time, 3)}`;
  fillTable(panel.querySelector("#floor-holders"), ["earliest player", "time", "idle"],
    universe.floor_holders.map(({ player_id: playerId, clock, idle_ms: idleMs }) =>
      [createPlayerLink(playerId), formatTime(clock.time, 2), clock.is_online ? "online" : formatTime(idleMs, 1)]));
}
