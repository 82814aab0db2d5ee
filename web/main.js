import { Api } from "./api.js";
import { showClusterStatus, showOutage, showOverdueStatus } from "./cluster_panel.js";
import { handleSubmit, markStale, reportErrors, setText } from "./dom.js";
import { formatCount, sumValues } from "./format.js";
import { showStorage, showUniverseStatus } from "./history_panel.js";
import { MapPanel } from "./map_panel.js";
import { showObjectStore } from "./object_store_panel.js";
import { PlayerPanel } from "./player_panel.js";
import { advanceWindows } from "./report_windows.js";
import { Timeline } from "./timeline.js";
import { getState, replaceState } from "./url_state.js";
import { VesselPanel } from "./vessel_panel.js";
import { showWaits } from "./waits_panel.js";

const STATUS_INTERVAL_MS = 2000;
const MAX_STATUS_AGE_MS = 3 * STATUS_INTERVAL_MS;
const UNIVERSE_INTERVAL_MS = 5000;

const getElement = (id) => document.getElementById(id);

// The reload discards all data that the page holds.
function restartSession(token, reason = "") {
  sessionStorage.setItem("token", token);
  sessionStorage.setItem("reason", reason);
  location.reload();
}

// A link may carry the token in its fragment, which the browser does not send.
function takeFragmentToken() {
  const { token } = getState();
  if (!token) return false;
  sessionStorage.setItem("token", token);
  replaceState({ token: "" });
  return true;
}

// Refreshes never overlap, and a hidden tab sends no requests.
async function startPolling(panel, intervalMs, refresh, onFailure) {
  await new Promise(requestAnimationFrame);
  const staleTimer = setTimeout(markStale, MAX_STATUS_AGE_MS, panel.id, true);
  const hasSucceeded = await reportErrors(panel, () => refresh(panel));
  clearTimeout(staleTimer);
  markStale(panel.id, !hasSucceeded);
  if (!hasSucceeded) onFailure?.();
  setTimeout(startPolling, intervalMs, panel, intervalMs, refresh, onFailure);
}

function showSignIn() {
  const form = getElement("sign-in");
  form.hidden = false;
  form.querySelector(".error").textContent = sessionStorage.getItem("reason");
  handleSubmit(form, () => restartSession(getElement("token").value.trim()));
}

function pollClusterStatus(api) {
  let windowsByNode = new Map();
  let servingNodeId;
  let nodes = [];
  let overdueTimer;
  startPolling(getElement("nodes"), STATUS_INTERVAL_MS, async (panel) => {
    servingNodeId ??= (await api.sendRequest("node")).record.id;
    const status = await api.sendRequest("cluster/status");
    clearTimeout(overdueTimer);
    overdueTimer = setTimeout(showOverdueStatus, MAX_STATUS_AGE_MS);
    ({ nodes } = status);
    const reports = nodes.flatMap(({ report }) => report ?? []);
    windowsByNode = advanceWindows(windowsByNode, reports);
    const degradedCount = sumValues(reports, (report) => report.degraded_view_count);
    setText("degraded-count", formatCount(degradedCount));
    showClusterStatus(panel, status, [
      ["warning", "waits over their limit", showWaits(getElement("waits"), windowsByNode)],
      ["warning", "degraded views", degradedCount],
      ["warning", "nodes that cannot upload", showObjectStore(getElement("object-store"), windowsByNode)],
    ]);
    showStorage(getElement("history"), nodes);
  }, () => {
    clearTimeout(overdueTimer);
    showOutage(getElement("nodes"), nodes, servingNodeId);
  });
}

// It is never before the cleanup floor.
async function getReferenceTime(api) {
  const universe = (await api.sendRequest("operator/get_universe_status", {})).universe_status;
  return BigInt(universe.reference_time) > BigInt(universe.cleanup_floor)
    ? universe.reference_time : universe.cleanup_floor;
}

function showDashboard(token) {
  document.querySelector("main").hidden = getElement("sign-out").hidden = false;
  getElement("sign-out").addEventListener("click", () => restartSession(""));

  const api = new Api(token, (reason) => restartSession("", reason));
  new PlayerPanel(getElement("player"), api);
  new VesselPanel(getElement("vessel"), api);
  const map = new MapPanel(getElement("map"), api);
  const timeline = new Timeline(getElement("timeline"), api);

  pollClusterStatus(api);
  startPolling(getElement("history"), UNIVERSE_INTERVAL_MS, async (panel) => {
    const result = await api.sendRequest("operator/get_universe_status", { includes_warping_times: true });
    showUniverseStatus(panel, result.universe_status);
    timeline.setWarpingPlayers(result.universe_status);
  });
  startPolling(getElement("timeline"), UNIVERSE_INTERVAL_MS, async () => {
    await timeline.loadSubspaces();
    map.suggestTime(timeline.findMostPopulated()?.time ?? await getReferenceTime(api));
  });
}

// A page from the back-forward cache still holds its data, whatever has become of its token.
addEventListener("pageshow", (event) => event.persisted && location.reload());
addEventListener("hashchange", () => takeFragmentToken() && location.reload());
takeFragmentToken();
const token = sessionStorage.getItem("token");
if (token) {
  showDashboard(token);
} else {
  showSignIn();
}
