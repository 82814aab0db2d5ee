// The node's HTTP API. 64-bit integers are decimal strings in both directions.

import { formatTime } from "./format.js";

const TIMEOUT_MS = 15_000;

export class Api {
  #token;
  #onRejected;
  #bodies;

  // `onRejected` receives the message when the node refuses the token.
  constructor(token, onRejected) {
    this.#token = token;
    this.#onRejected = onRejected;
  }

  // A POST if there is a body, and otherwise a GET.
  async sendRequest(path, body) {
    const [response, result] = await this.#fetchJson(path, body);
    if (response.ok) return result;
    if (response.status === 401 || response.status === 403) this.#onRejected(result.message);
    throw new Error(result.message, { cause: result.code });
  }

  async #fetchJson(path, body) {
    let response;
    try {
      response = await fetch(`v1/${path}`, {
        method: body ? "POST" : "GET",
        headers: { Authorization: `Bearer ${encodeURIComponent(this.#token)}` },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(TIMEOUT_MS),
      });
      const result = await response.json();
      if (response.ok || typeof result.code === "string") return [response, result];
    } catch (error) {
      if (error.name === "TimeoutError") throw new Error(`the node did not answer within ${TIMEOUT_MS / 1000} s`);
      if (error.name !== "SyntaxError") throw new Error("the node that serves this page is unreachable");
    }
    throw new Error(`a proxy answered in place of the node, with HTTP status ${response.status}`);
  }

  async getCleanupFloor() {
    return (await this.sendRequest("operator/get_universe_status", {})).universe_status.cleanup_floor;
  }

  // Empty unless history at `time` is incomplete because of the cleanup floor.
  async describeCleanup(time) {
    const floor = await this.getCleanupFloor();
    return BigInt(time) < BigInt(floor) ? `history before the cleanup floor, ${formatTime(floor, 4)}, is incomplete` : "";
  }

  // A Map by body id.
  async getBodies() {
    this.#bodies ??= new Map((await this.sendRequest("bodies")).bodies.map((body) => [body.body_id, body]));
    return this.#bodies;
  }
}
