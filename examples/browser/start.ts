// Starts a temporary cluster, some bots, and a web server for the page, all on this machine only.
// Usage: node start.ts SUBSPACE_PROGRAM [PORT]

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

import { buildSync } from "esbuild";

import { startBots } from "./bots.ts";

const [program = "subspace", port = "8080"] = process.argv.slice(2);
const directory = mkdtempSync(join(tmpdir(), "subspace-example-"));

const flags = ["--no-tls", "--json", "--cluster", directory, "--setting", "shard_count=6"];
const cluster = spawn(program, ["cluster", "up", ...flags], {
  stdio: ["ignore", "pipe", "inherit"],
});
cluster.on("exit", (code) => {
  rmSync(directory, { recursive: true });
  process.exit(process.exitCode ?? code);
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => cluster.kill());
process.on("uncaughtException", (error) => {
  console.error(error);
  process.exitCode = 1;
  cluster.kill();
});

// It prints once the cluster is ready.
await once(cluster.stdout, "data");
const manifest = readFileSync(join(directory, "cluster.json"), "utf8");
const { nodes } = JSON.parse(manifest) as { nodes: { websocket_address: string }[] };
const urls = nodes.map((node) => `ws://${node.websocket_address}`);

// A game's account service does this, after it has authenticated the player.
async function signToken(playerId: number): Promise<string> {
  const words = ["token", "--cluster", directory, "--player", String(playerId)];
  return (await promisify(execFile)(program, words)).stdout.trim();
}

await startBots(urls, signToken);

const entryPoints = [join(import.meta.dirname, "page.ts")];
const bundle = buildSync({ entryPoints, bundle: true, format: "esm", write: false });
const readFile = (name: string) => readFileSync(new URL(import.meta.resolve(name)));
const files = new Map([
  ["/", ["text/html", readFile("./index.html")]],
  ["/style.css", ["text/css", readFile("./style.css")]],
  ["/page.js", ["text/javascript", bundle.outputFiles[0]?.contents]],
  ["/subspace_core.wasm", ["application/wasm", readFile("subspace-client/subspace_core.wasm")]],
] satisfies [string, [string, Uint8Array | undefined]][]);

const server = createServer((request, response) => {
  const path = request.url ?? "";
  const file = files.get(path);
  const playerId = /^\/login\?player=([1-9]\d{2,8})$/.exec(path)?.[1];
  if (file) {
    response.writeHead(200, { "Content-Type": file[0] }).end(file[1]);
  } else if (playerId) {
    void signToken(Number(playerId)).then((token) => response.end(JSON.stringify({ urls, token })));
  } else {
    response.writeHead(404).end(`${path} is no file, and no player from 100 to 999999999`);
  }
});
await once(server.listen(Number(port), "127.0.0.1"), "listening");
console.log(`Open http://127.0.0.1:${(server.address() as AddressInfo).port}/ in two windows`);
