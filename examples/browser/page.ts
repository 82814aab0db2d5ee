import { Client, type Location, v1, type Vessel } from "subspace-client";

import { drawNearbyShips, drawOrbit } from "./maps.ts";
import { Ship } from "./ship.ts";
import { addVectors, getDistance, getLocalAxes } from "./vectors.ts";

const THRUST_M_S2 = 10;
const UPDATE_INTERVAL_MS = 100;
const LISTED_SHIP_COUNT = 6;
const MAX_CHAT_LINES = 100;
const channel = { kind: { case: "name", value: "example" } } as const;

function getElement<Type extends HTMLElement>(id: string, type: new () => Type): Type {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no element #${id}`);
  return element;
}

function showError(error: unknown): void {
  getElement("error", HTMLElement).textContent = error instanceof Error ? error.message : "";
}

function showOutcome(request: Promise<unknown>): void {
  request.then(() => {
    showError(undefined);
  }, showError);
}

async function fetchLogin(playerId: string): Promise<{ urls: string[]; token: string }> {
  const response = await fetch(`login?player=${encodeURIComponent(playerId)}`);
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()) as { urls: string[]; token: string };
}

function startThrustKeys(ship: Ship): void {
  const pressedKeys = new Set<string>();
  const getAxis = (positive: string, negative: string) =>
    THRUST_M_S2 * (Number(pressedKeys.has(positive)) - Number(pressedKeys.has(negative)));
  const sendThrust = () => {
    const getThrust = (location: Location) => {
      const [prograde, up] = getLocalAxes(location);
      const thrust = addVectors([0, 0, 0], prograde, getAxis("ArrowRight", "ArrowLeft"));
      return addVectors(thrust, up, getAxis("ArrowUp", "ArrowDown"));
    };
    showOutcome(ship.applyThrust(getThrust));
  };
  onkeydown = ({ key, repeat, target }) => {
    if (repeat || !key.startsWith("Arrow") || target instanceof HTMLInputElement) return;
    pressedKeys.add(key);
    sendThrust();
  };
  onkeyup = ({ key }) => {
    if (pressedKeys.delete(key)) sendThrust();
  };
  onblur = () => {
    for (const key of pressedKeys) dispatchEvent(new KeyboardEvent("keyup", { key }));
  };
  setInterval(() => {
    if (pressedKeys.size > 0) sendThrust();
  }, UPDATE_INTERVAL_MS);
}

function startButtons(client: Client, ship: Ship): void {
  const warpBy = (durationMs: bigint) => () => {
    showOutcome(client.warpTo(client.getState().time + durationMs, 1000));
  };
  getElement("warp-minutes", HTMLElement).onclick = warpBy(600_000n);
  getElement("warp-hour", HTMLElement).onclick = warpBy(3_600_000n);
  getElement("undock", HTMLElement).onclick = () => {
    const hostId = client.findVessel(ship.id)?.attributes?.hostId;
    showOutcome(client.send("undock", { visitorId: ship.id, hostId }));
  };
}

async function startChat(client: Client): Promise<void> {
  const [list, input] = [
    getElement("chat", HTMLElement),
    getElement("chat-text", HTMLInputElement),
  ];
  client.on("chatMessage", ({ senderId, text }) => {
    list.appendChild(document.createElement("li")).textContent = `Player ${senderId}: ${text}`;
    if (list.childElementCount > MAX_CHAT_LINES) list.firstElementChild?.remove();
    list.scrollTop = list.scrollHeight;
  });
  getElement("chat-form", HTMLElement).onsubmit = (event) => {
    event.preventDefault();
    showOutcome(client.send("sendChat", { channel, text: input.value }));
    input.value = "";
    input.blur();
  };
  await client.send("joinChannel", { channel });
}

function makeShipRow(client: Client, ship: Ship, hostId: bigint): HTMLTableRowElement {
  const { name = "", ownerId = 0n } = client.findVessel(hostId)?.attributes ?? {};
  const row = document.createElement("tr");
  row.insertCell().textContent = name;
  row.insertCell();
  const buttons = row.insertCell();
  const addButton = (label: string, send: () => Promise<unknown>) => {
    const button = buttons.appendChild(document.createElement("button"));
    button.textContent = label;
    button.onclick = () => {
      showOutcome(send());
    };
  };
  addButton("Dock", () => client.send("dock", { visitorId: ship.id, hostId }));
  addButton("Sync to owner", () =>
    client.send("sync", { target: { case: "playerId", value: ownerId } }),
  );
  return row;
}

function showStatus(client: Client, ship: Ship, own: Location | undefined): void {
  const { estimatedTime, subspaceId, isWarping, isConnected, viewStatus } = client.getState();
  const hostId = client.findVessel(ship.id)?.attributes?.hostId ?? 0n;
  const hostName = client.findVessel(hostId)?.attributes?.name ?? "a ship out of view";
  const seconds = Number(estimatedTime / 1000n);
  const clock = new Date(seconds * 1000).toISOString().slice(11, 19);
  const speed = own ? Math.hypot(...own.velocity).toFixed(1) : "?";
  getElement("status", HTMLElement).textContent = [
    `Day ${Math.floor(seconds / 86_400)}, ${clock}, ${isWarping ? "warping" : `subspace ${subspaceId}`}`,
    hostId === 0n ? `Flying at ${speed} m/s` : `Docked to ${hostName}`,
    isConnected ? `View: ${v1.ViewStatus[viewStatus].toLowerCase()}` : "Not connected",
  ].join("\n");
  getElement("undock", HTMLButtonElement).disabled = hostId === 0n;
}

function startRendering(client: Client, ship: Ship): void {
  const table = getElement("ships", HTMLElement);
  let rows = new Map<bigint, HTMLTableRowElement>();
  const listNearestShips = (own: Location, others: Vessel[]) => {
    const nearest = others
      .map(({ vesselId, location }) => ({
        vesselId,
        distanceM: location ? getDistance(own.position, location.position) : Infinity,
      }))
      .sort((a, b) => a.distanceM - b.distanceM)
      .slice(0, LISTED_SHIP_COUNT);
    const previousRows = rows;
    rows = new Map();
    for (const [index, { vesselId, distanceM }] of nearest.entries()) {
      const row = previousRows.get(vesselId) ?? makeShipRow(client, ship, vesselId);
      row.cells[1]?.replaceChildren(`${distanceM.toFixed(0)} m`);
      // Moving a row would cancel a click on it.
      if (table.children[index] !== row) table.insertBefore(row, table.children[index] ?? null);
      rows.set(vesselId, row);
    }
    while (table.childElementCount > rows.size) table.lastElementChild?.remove();
  };
  const renderFrame = () => {
    requestAnimationFrame(renderFrame);
    const time = client.getState().estimatedTime;
    const own = ship.locate(time);
    showStatus(client, ship, own);
    if (!own) return;
    const others = client.locateVessels(time).filter(({ vesselId }) => vesselId !== ship.id);
    const getName = (vessel: Vessel) => client.findVessel(vessel.vesselId)?.attributes?.name ?? "";
    const namedOthers = others.map((vessel) => ({ vessel, name: getName(vessel) }));
    drawNearbyShips(getElement("nearby-map", HTMLCanvasElement), own, namedOthers);
    drawOrbit(getElement("orbit-map", HTMLCanvasElement), client, own);
    listNearestShips(own, others);
  };
  renderFrame();
}

async function startGame(): Promise<void> {
  // Each new window is a new player, and a reload returns to the same one.
  const playerId = location.hash.slice(1) || String(100 + Math.floor(Math.random() * 9900));
  location.hash = playerId;
  const refreshToken = async () => (await fetchLogin(playerId)).token;
  const client = await Client.connect({ ...(await fetchLogin(playerId)), refreshToken });
  client.on("close", ({ message }) => {
    showError(new Error(`Disconnected: ${message}`));
  });
  const ship = await Ship.board(client, `Ship ${playerId}`, 8 + (Number(playerId) % 16));
  await startChat(client);
  startThrustKeys(ship);
  startButtons(client, ship);
  startRendering(client, ship);
  getElement("player", HTMLElement).textContent = `Player ${playerId}`;
}

startGame().catch(showError);
