/** The part of a WebSocket that browsers and the `ws` package share. */
export interface Socket {
  send(bytes: Uint8Array<ArrayBuffer>): void;
  /** No handler is called afterwards. */
  close(): void;
}

export interface SocketHandler {
  onOpen(): void;
  onMessage(bytes: Uint8Array): void;
  onClose(reason: string): void;
}

/** What differs between browsers and Node. The `imports` of package.json select one. */
export interface Platform {
  readFile(url: URL): Promise<BufferSource>;
  /** Returns the function that cancels the timer. */
  startTimer(delayMs: number, onExpiry: () => void): () => void;
  openSocket(url: string, handler: SocketHandler, caCertificates: string | undefined): Socket;
}
