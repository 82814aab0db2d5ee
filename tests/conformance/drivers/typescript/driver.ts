// The conformance driver of the TypeScript SDK, for Node and for browsers.

import { Client, fromBinary, toBinary, v1, type Vessel } from "subspace-client";

const port = "location" in globalThis ? location.hash.slice(1) : process.argv[2];
const control = new WebSocket(`ws://127.0.0.1:${port ?? ""}`);

let client: Client | undefined;
let provideToken: (token: string) => void;
let isRendering = false;
let locatedCount = 0;

function encodeHex(bytes: Uint8Array): string {
  return "x" + Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function decodeHex(word = "x"): Uint8Array {
  return Uint8Array.from(word.slice(1).match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

function decodeText(word?: string): string {
  return new TextDecoder().decode(decodeHex(word));
}

function formatLocation(vessel?: Vessel): string {
  if (!vessel?.location) return "none";
  const { bodyId, position, velocity } = vessel.location;
  return [bodyId, Number(vessel.isCrashed), ...position, ...velocity].join();
}

async function connectClient([token, , authority, ...urls]: string[]): Promise<Client> {
  const sendEvent = (name: string, bytes = new Uint8Array()) => {
    if (client === created) control.send(`event ${name} ${encodeHex(bytes)}`);
  };
  const created = await Client.create({
    urls,
    token: decodeText(token),
    caCertificates: decodeText(authority) || undefined,
    refreshToken: () =>
      new Promise((resolve) => {
        provideToken = resolve;
        sendEvent("token_request");
      }),
  });
  created.on("welcome", (welcome) => {
    sendEvent("welcome", toBinary(v1.WelcomeSchema, welcome));
  });
  created.on("epochChange", () => {
    sendEvent("epoch_change");
  });
  created.on("settingsChange", (settings) => {
    sendEvent("settings_change", toBinary(v1.SettingsSchema, settings));
  });
  created.on("trackedVersion", (version) => {
    sendEvent("tracked_version", toBinary(v1.VesselVersionSchema, version));
  });
  created.on("chatMessage", (message) => {
    sendEvent("chat_message", toBinary(v1.ChatMessageSchema, message));
  });
  created.on("close", (reason) => {
    sendEvent("close", toBinary(v1.ErrorSchema, reason));
  });
  created.on("viewUpdate", () => {
    if (!isRendering) return;
    for (const vessel of created.locateVessels(created.getState().estimatedTime)) {
      if (vessel.location) ++locatedCount;
    }
  });
  return created;
}

function formatVessel(source: Client, vessel: Vessel): string {
  const version = source.findVessel(vessel.vesselId);
  const bytes = version ? toBinary(v1.VesselVersionSchema, version) : new Uint8Array();
  const { sequence, payload } = vessel;
  return [encodeHex(bytes), sequence, encodeHex(payload), formatLocation(vessel)].join();
}

async function runCommand(command: string, words: string[]): Promise<unknown[]> {
  if (command === "connect") {
    client?.close();
    client = await connectClient(words);
  }
  const source = client;
  if (!source) throw new Error(`command ${command} precedes connect`);
  if (command === "close") source.close();
  if (command === "token") provideToken(decodeText(words[0]));
  if (command === "render") isRendering = words[0] === "1";
  switch (command) {
    case "stamp":
      return [source.getStamp()];
    case "state": {
      const { url, time, isWarping, viewStatus } = source.getState();
      return [url || "-", time, Number(isWarping), viewStatus, locatedCount];
    }
    case "send": {
      const reply = await source.sendRequest(fromBinary(v1.RequestSchema, decodeHex(words[0])));
      return [encodeHex(toBinary(v1.ReplySchema, reply))];
    }
    case "locate": {
      const version = fromBinary(v1.VesselVersionSchema, decodeHex(words[0]));
      return [formatLocation(source.locateVersion(version, BigInt(words[1] ?? "")))];
    }
    case "plan": {
      const { state, stamp } = fromBinary(v1.VesselVersionSchema, decodeHex(words[0]));
      if (!state?.motion) return [];
      const flight = { motion: state.motion, stamp };
      const burn = source.planFlight(flight).circularizationBurn;
      const { flightPlan } = source.planFlight({ ...flight, burns: burn ? [burn] : [] });
      return flightPlan ? [encodeHex(toBinary(v1.FlightPlanSchema, flightPlan))] : [];
    }
    case "view":
      return source.locateVessels(BigInt(words[0] ?? "")).map((item) => formatVessel(source, item));
    default:
      return [];
  }
}

control.onmessage = async ({ data }: MessageEvent<string>) => {
  const [tag, command = "", ...words] = data.trim().split(" ");
  control.send([tag, ...(await runCommand(command, words))].join(" "));
};
control.onclose = () => client?.close();
