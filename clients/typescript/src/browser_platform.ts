import type { Platform } from "./platform.js";

export const platform: Platform = {
  async readFile(url) {
    const response = await fetch(url);
    if (!response.ok) throw new Error(`cannot fetch ${url.href}: HTTP status ${response.status}`);
    return response.arrayBuffer();
  },

  // A hidden tab runs a long chain of timers once a minute. A message in between ends the chain.
  startTimer(delayMs, onExpiry) {
    let isCancelled = false;
    const timer = setTimeout(() => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => {
        port1.close();
        if (!isCancelled) onExpiry();
      };
      port2.postMessage(null);
    }, delayMs);
    return () => {
      isCancelled = true;
      clearTimeout(timer);
    };
  },

  openSocket(url, handler) {
    const socket = new WebSocket(url);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      handler.onOpen();
    };
    socket.onmessage = (event: MessageEvent<ArrayBuffer | string>) => {
      if (typeof event.data === "string") handler.onClose("the server sent a text message");
      else handler.onMessage(new Uint8Array(event.data));
    };
    // A browser does not reveal why a connection has failed.
    socket.onclose = (event) => {
      handler.onClose(`WebSocket close code ${event.code}`);
    };
    return {
      send(bytes) {
        socket.send(bytes);
      },
      close() {
        socket.onopen = socket.onmessage = socket.onclose = null;
        socket.close();
      },
    };
  },
};
