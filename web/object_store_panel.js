import { createElement, fillTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

function createStateBadge(reports) {
  const [first, last] = [reports[0].object_store, reports.at(-1).object_store];
  const createBadge = (severity, text) => createElement("span", { className: `badge ${severity}` }, text);
  if (!last) return createBadge("warning", "not configured");
  if (last.failure_count - first?.failure_count > 0) return createBadge("bad", "requests fail");
  return last.can_upload ? createBadge("good", "ready") : createBadge("warning", "uploads paused");
}

// Hidden unless some node has an object store. Returns the number of data nodes that cannot use it.
export function showObjectStore(panel, windowsByNode) {
  const windows = [...windowsByNode.values()].filter((reports) => reports.at(-1).disk_bytes);
  panel.hidden = !windows.some((reports) => reports.at(-1).object_store);
  if (panel.hidden) return 0;
  fillTable(panel.querySelector("table"), ["node", "state", "uploaded", "downloaded", "requests", "failures", "cache"],
    windows.map((reports) => {
      const { node, object_store: store } = reports.at(-1);
      return [node, createStateBadge(reports), ...(store ? [
        formatBytes(store.put_bytes), formatBytes(store.get_bytes), formatCount(store.request_count),
        formatCount(store.failure_count), formatBytes(store.cache_bytes),
      ] : [])];
    }));
  return panel.querySelectorAll(".badge:not(.good)").length;
}
