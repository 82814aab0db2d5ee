import { createElement, fillTable, setText } from "./dom.js";
import { formatBytes, formatCount, formatTime } from "./format.js";

const BAR_WIDTH_PX = 90;

function createBar(fraction) {
  const bar = createElement("div", { className: "bar" });
  bar.style.width = `${BAR_WIDTH_PX * fraction}px`;
  return bar;
}

export function showHistoryStatus(panel, history) {
  const { universe, disk_bytes: sizes, growth_bytes_per_hour: growth } = history;
  const totalBytes = Object.values(sizes).reduce((sum, size) => sum + Number(size), 0);
  setText("online-count", formatCount(universe.online_count));
  setText("vessel-count", formatCount(universe.vessel_count));
  setText("account-count", formatCount(universe.account_count));
  setText("stored-bytes", formatBytes(totalBytes));
  panel.querySelector("output").value = `cleanup floor: ${formatTime(universe.cleanup_floor, 3)}`;
  fillTable(panel.querySelector("#storage"), ["kind", "size", "share", "growth per hour"],
    Object.entries(sizes).map(([kind, size]) =>
      [kind, formatBytes(size), createBar(size / (totalBytes || 1)), formatBytes(growth[kind])]));
  fillTable(panel.querySelector("#floor-holders"), ["earliest player", "time", "idle"],
    universe.floor_holders.map(({ player_id: playerId, clock, idle_ms: idleMs }) =>
      [playerId, formatTime(clock.time, 2), clock.is_online ? "online" : formatTime(idleMs, 1)]));
}
