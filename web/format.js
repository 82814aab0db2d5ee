// Times are BigInt milliseconds, because a universe time can exceed 2^53.

const TIME_UNITS = [["d", 86_400_000n], ["h", 3_600_000n], ["m", 60_000n], ["s", 1000n], ["ms", 1n]];
const TIME_PATTERN = new RegExp(`^${TIME_UNITS.map(([unit]) => `(?:(\\d+)${unit})?`).join("")}$`);

// Prints the first `unitCount` units that are not zero.
export function formatTime(milliseconds, unitCount = TIME_UNITS.length) {
  let rest = BigInt(milliseconds);
  if (rest < 0n) return `-${formatTime(-rest, unitCount)}`;
  const parts = [];
  for (const [unit, size] of TIME_UNITS) {
    if (rest >= size) parts.push(`${rest / size}${unit}`);
    rest %= size;
  }
  return parts.slice(0, unitCount).join(" ") || "0";
}

export function parseTime(text) {
  const match = TIME_PATTERN.exec(text.replace(/(?<=\D)\s+|^\s+|\s+$/g, "").replace(/^0$/, "0s"));
  if (!match) throw new Error(`time "${text}" must use the units d, h, m, s and ms, as in 300d12h`);
  return TIME_UNITS.reduce((sum, [, size], index) => sum + BigInt(match[index + 1] ?? 0) * size, 0n);
}

export function formatRealTime(unixTimeMs) {
  return Number(unixTimeMs) ? new Date(Number(unixTimeMs)).toISOString().replace(/T(.*)\..*/, " $1 UTC") : "";
}

// The API's 64-bit integers are strings.
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + Number(getValue(item)), 0);
}

export function formatCount(count) {
  return Number(count).toLocaleString("en-US", { maximumFractionDigits: count < 10 ? 1 : 0 });
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.floor(Math.log2(Math.abs(byteCount) || 1) / 10);
  return `${(byteCount / 1024 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

// "WRITE_KIND_SET_ACCESS" becomes "set access".
export function formatKind(name) {
  return name.replace(/^[A-Z]+_(KIND|STATUS)_/, "").replaceAll("_", " ").toLowerCase();
}
