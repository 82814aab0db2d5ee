import { platform } from "#platform";

import type { Core } from "./core.js";
import type { Command } from "./generated/subspace/core/core_pb.js";
import type { Socket, SocketHandler } from "./platform.js";

/** Runs the core's commands on WebSockets, and reports back. `onInput` follows each report. */
export class Transport {
  readonly #sockets = new Map<number, Socket>();

  constructor(
    private readonly core: Core,
    private readonly caCertificates: string | undefined,
    private readonly onInput: () => void,
  ) {}

  runCommand({ connectionId, kind }: Command): void {
    if (kind.case === "openUrl") {
      this.#openSocket(connectionId, kind.value);
    } else if (kind.case === "write") {
      this.#sockets.get(connectionId)?.send(kind.value as Uint8Array<ArrayBuffer>);
    } else {
      this.#sockets.get(connectionId)?.close();
      this.#sockets.delete(connectionId);
    }
  }

  #openSocket(connectionId: number, url: string): void {
    const handler: SocketHandler = {
      onOpen: () => {
        this.core.reportOpen(connectionId);
        this.onInput();
      },
      onMessage: (bytes) => {
        this.core.receive(connectionId, bytes);
        this.onInput();
      },
      onClose: (reason) => {
        this.core.reportClose(connectionId, reason);
        this.onInput();
      },
    };
    try {
      this.#sockets.set(connectionId, platform.openSocket(url, handler, this.caCertificates));
    } catch (error) {
      // A malformed URL, or ws:// on a secure page.
      handler.onClose(String(error));
    }
  }
}
