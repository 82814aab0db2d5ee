import { createElement, fillTable, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { formatFragment } from "./url_state.js";

const NODE_SEVERITIES = { ready: "good", unreachable: "bad", fenced: "bad" };

function showHealth(badges) {
  document.getElementById("health").replaceChildren(
    ...badges.map(([severity, text]) => createElement("span", { className: `badge ${severity}` }, text)));
}

// Each of `otherProblems` is a severity, a label and a count, which is undefined until measured.
function summarizeHealth(status, otherProblems) {
  const countNodes = (state) => status.nodes.filter((node) => node.state === state).length;
  const drainingNodes = status.nodes.filter(({ state }) => state === "draining");
  const badges = [
    ["bad", "groups without a leader", status.leaderless_group_count],
    ["warning", "unreachable nodes", countNodes("unreachable") + drainingNodes.filter(({ report }) => !report).length],
    ["warning", "under-replicated groups", status.under_replicated_group_count],
    ["warning", "fenced nodes", countNodes("fenced")],
    ["warning", "slow nodes", status.nodes.filter(({ report }) => report?.slow_reason).length],
    ["warning", "unready nodes", countNodes("unready")],
    ...otherProblems,
    ["good", "draining nodes", drainingNodes.length],
    ["good", "moving groups", status.moving_group_count],
  ].flatMap(([severity, label, count]) => (count > 0 ? [[severity, `${label}: ${formatCount(count)}`]] : []));
  if (otherProblems.some(([, , count]) => count === undefined)) badges.push(["note", "measuring"]);
  return badges.length ? badges : [["good", "healthy"]];
}

// The token is added on a click only, so that a copied link does not hold it.
function createNodeLink({ id, admin_url: url }, text) {
  if (!/^https?:\/\//.test(url)) return text;
  const onclick = (event) => {
    event.preventDefault();
    const target = `${url}/${formatFragment({ token: sessionStorage.getItem("token") })}`;
    // Another node is another origin, whose Sign out cannot reach this one's storage.
    sessionStorage.clear();
    location.assign(target);
  };
  return createElement("a", { href: `${url}/`, title: `Open this view on node ${id}`, onclick }, text);
}

function formatNode({ record, state, report, ...counts }) {
  if (state === "ready" && report.slow_reason) state = `slow ${report.slow_reason.split(":")[0]}`;
  const className = `badge ${NODE_SEVERITIES[state] ?? "warning"}`;
  return [
    createNodeLink(record, record.id),
    createElement("span", { className, title: report?.readiness_error || report?.slow_reason || "" }, state),
    record.machine,
    record.client_address,
    report ? formatCount(report.player_count) : "–",
    report ? formatCount(report.degraded_view_count) : "–",
    counts.replica_count,
    counts.leader_count,
    report ? formatTime(report.uptime_ms - report.uptime_ms % 1000, 2) : "–",
    report?.version ?? "–",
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

function fillNodeTable(panel, nodes) {
  fillTable(panel.querySelector("table"),
    ["node", "state", "machine", "address", "players", "degraded", "replicas", "leads", "uptime", "version"], nodes.map(formatNode));
}

export function showOverdueStatus() {
  showHealth([["warning", "status overdue; the data below is stale"]]);
}

// `nodes` are from the last status that the node `servingNodeId` sent.
export function showOutage(panel, nodes, servingNodeId) {
  showHealth([["bad", "no status from this node; the data below is stale"]]);
  const isServing = ({ record }) => record.id === servingNodeId;
  fillNodeTable(panel, nodes.map((node) =>
    ({ ...node, report: undefined, state: isServing(node) ? "unreachable" : "unknown" })));
  for (const cell of panel.querySelectorAll("#shards span")) cell.className = "note";
  const links = nodes.filter((node) => !isServing(node))
    .map(({ record }) => createNodeLink(record, `node ${record.id}`));
  const banner = document.getElementById("outage");
  banner.hidden = !links.length;
  banner.replaceChildren("The node that serves this page does not answer. Continue on:", ...links);
}

export function showClusterStatus(panel, status, otherProblems) {
  document.getElementById("outage").hidden = true;
  showHealth(summarizeHealth(status, otherProblems));
  setText("cluster-summary", `${status.nodes.length} nodes · ${status.groups.length - 1} shards · ` +
    `epoch ${status.epoch} · cluster time ${formatTime(status.cluster_time - status.cluster_time % 1000, 3)}`);
  fillNodeTable(panel, status.nodes);
  panel.querySelector("#shards").replaceChildren(...status.groups.map(createShardCell));
}
