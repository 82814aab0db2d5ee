import { Api } from "./api.js";
import { showClusterStatus, showHealth } from "./cluster_panel.js";
import { reportErrors } from "./dom.js";
import { showHistoryStatus } from "./history_panel.js";
import { MapPanel } from "./map_panel.js";
import { Timeline } from "./timeline.js";
import { VesselPanel } from "./vessel_panel.js";
import { WaitsPanel } from "./waits_panel.js";

const STATUS_INTERVAL_MS = 2000;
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
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.pathname);
  return true;
}

// Refreshes never overlap, and a hidden tab sends no requests.
async function startPolling(panel, intervalMs, refresh, onFailure) {
  await new Promise(requestAnimationFrame);
  if (!await reportErrors(panel, () => refresh(panel))) onFailure?.();
  setTimeout(startPolling, intervalMs, panel, intervalMs, refresh, onFailure);
}

function showSignIn() {
  const form = getElement("sign-in");
  form.hidden = false;
  form.querySelector(".error").textContent = sessionStorage.getItem("reason");
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    restartSession(getElement("token").value.trim());
  });
}

function showDashboard(token) {
  document.querySelector("main").hidden = getElement("sign-out").hidden = false;
  getElement("sign-out").addEventListener("click", () => restartSession(""));

  const api = new Api(token, (reason) => restartSession("", reason));
  const waits = new WaitsPanel(getElement("waits"));
  const vessel = new VesselPanel(getElement("vessel"), api);
  const map = new MapPanel(getElement("map"), api, (id) => vessel.showVessel(id));
  const timeline = new Timeline(getElement("timeline"), api, (time) => map.showTime(time));

  startPolling(getElement("nodes"), STATUS_INTERVAL_MS, async (panel) => {
    const status = await api.sendRequest("cluster/status");
    showClusterStatus(panel, status);
    waits.addReports(status.nodes.flatMap(({ report }) => report ?? []));
  }, () => showHealth("bad", "no status from this node; the data below is stale"));
  startPolling(getElement("history"), UNIVERSE_INTERVAL_MS,
    async (panel) => showHistoryStatus(panel, await api.sendRequest("history")));
  startPolling(getElement("timeline"), UNIVERSE_INTERVAL_MS, async () => {
    await timeline.loadSubspaces();
    map.suggestTime(timeline.findMostPopulated()?.time ?? 0);
  });
}

addEventListener("hashchange", () => takeFragmentToken() && location.reload());
takeFragmentToken();
const token = sessionStorage.getItem("token");
if (token) {
  showDashboard(token);
} else {
  showSignIn();
}
