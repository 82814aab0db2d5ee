import { createElement, fillTable, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const NODE_SEVERITIES = { ready: "good", unreachable: "bad", fenced: "bad" };

export function showHealth(severity, text) {
  Object.assign(document.getElementById("health"),
    { hidden: false, className: `badge ${severity}`, textContent: text });
}

function summarizeHealth(status) {
  const problems = [
    ["bad", "groups without a leader", status.leaderless_group_count],
    ["warning", "unreachable nodes", status.nodes.filter(({ state }) => state === "unreachable").length],
    ["warning", "under-replicated groups", status.under_replicated_group_count],
    ["warning", "fenced nodes", status.nodes.filter(({ state }) => state === "fenced").length],
    ["warning", "unready nodes", status.nodes.filter(({ state }) => state === "unready").length],
    ["good", "moving groups", status.moving_group_count],
  ];
  const [severity, label, count] = problems.find((problem) => problem[2] > 0) ?? [];
  return severity ? [severity, `${label}: ${count}`] : ["good", "healthy"];
}

function formatNode({ record, state, report, ...counts }) {
  const className = `badge ${NODE_SEVERITIES[state] ?? "warning"}`;
  return [
    record.id,
    createElement("span", { className, title: report?.readiness_error ?? "" }, state),
    record.machine,
    record.client_address,
    report ? formatCount(report.player_count) : "–",
    counts.replica_count,
    counts.leader_count,
    report ? formatTime(report.uptime_ms - report.uptime_ms % 1000, 2) : "–",
  ];
}

function createShardCell(group) {
  const isReplicated = group.serving_nodes.length >= group.placement.nodes.length;
  return createElement("span", {
    className: !group.leader ? "bad" : isReplicated ? "good" : "warning",
    title: `group ${group.group}: placed on ${group.placement.nodes}, served by ` +
      `${group.serving_nodes.join() || "none"}, ${group.max_lag_entries} entries of lag`,
  }, group.leader || "!");
}

export function showClusterStatus(panel, status) {
  showHealth(...summarizeHealth(status));
  setText("cluster-summary", `${status.nodes.length} nodes · ${status.groups.length - 1} shards · ` +
    `epoch ${status.epoch} · cluster time ${formatTime(status.cluster_time - status.cluster_time % 1000, 3)}`);
  fillTable(panel.querySelector("table"),
    ["node", "state", "machine", "address", "players", "replicas", "leads", "uptime"],
    status.nodes.map(formatNode));
  panel.querySelector("#shards").replaceChildren(...status.groups.map(createShardCell));
}
