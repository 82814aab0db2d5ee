const WINDOW_MS = 30_000;

// Maps each node of `reports` to its reports of the last 30 s, oldest first. A restart resets a
// node's counters, and so its window.
export function advanceWindows(windowsByNode, reports) {
  const receiveTime = performance.now();
  return new Map(reports.map((report) => {
    const previous = windowsByNode.get(report.node) ?? [];
    const hasRestarted = previous.at(-1)?.uptime_ms - report.uptime_ms > 0;
    const retained = previous.filter((old) => !hasRestarted && receiveTime - old.receiveTime <= WINDOW_MS);
    return [report.node, [...retained, { ...report, receiveTime }]];
  }));
}
