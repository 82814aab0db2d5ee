import { readFile } from "node:fs/promises";
import { WebSocket } from "ws";

import { resolveHost } from "./node_resolver.js";
import type { Platform } from "./platform.js";

export const platform: Platform = {
  readFile: (url) => readFile(url),

  startTimer(delayMs, onExpiry) {
    const timer = setTimeout(onExpiry, delayMs);
    return () => {
      clearTimeout(timer);
    };
  },

  openSocket(url, handler, caCertificates) {
    // Node's default gives up each address of a name after 250 ms, which is less than some round trips.
    const options = {
      ca: caCertificates,
      perMessageDeflate: false,
      lookup: resolveHost,
      autoSelectFamily: true,
      autoSelectFamilyAttemptTimeout: 1000,
    };
    const socket = new WebSocket(url, options);
    socket.on("open", () => {
      handler.onOpen();
    });
    socket.on("message", (bytes: Buffer) => {
      handler.onMessage(bytes);
    });
    socket.on("error", (error) => {
      handler.onClose(error.message);
    });
    socket.on("close", (code) => {
      handler.onClose(`WebSocket close code ${code}`);
    });
    return {
      send(bytes) {
        socket.send(bytes);
      },
      close() {
        // Ending a handshake emits an error, which is fatal without a listener.
        socket.removeAllListeners().on("error", () => undefined);
        socket.terminate();
      },
    };
  },
};
