import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { platform } from "#platform";

import { Core } from "./core.js";
import * as v1 from "./generated/messages.js";
import {
  type ClientState,
  ClientStateSchema,
  type Event,
  FlightSchema,
  OptionsSchema,
  OutputSchema,
  type PlannedFlight,
  PlannedFlightSchema,
} from "./generated/subspace/core/core_pb.js";
import {
  RequestError,
  type RequestInit,
  type RequestKind,
  type RequestResult,
} from "./requests.js";
import { Transport } from "./transport.js";
import { decodeVessels, type Vessel } from "./vessel.js";

export interface ClientOptions {
  /** ws:// or wss:// URLs. Give those of several nodes, or that of a load balancer. */
  urls: string[];
  token: string;
  /** Called when the server refuses the token. Without it, or if it fails, the client closes. */
  refreshToken?: () => Promise<string>;
  focus?: MessageInitShape<typeof v1.FocusSchema>;
  /** The application understands `ViewDegradation`. Otherwise a degraded view is incomplete. */
  acceptsDegradedViews?: boolean;
  /** How long a request is retried, and a login awaited. The default is 30,000. */
  requestTimeoutMs?: number;
  /** Node only: PEM certificates of the authorities to trust, in place of the usual ones. */
  caCertificates?: string;
}

/** The argument of each event's listeners. proto/subspace/core/core.proto describes the events. */
export type ClientEvents = {
  [
    Kind in Event["kind"] as Exclude<Kind["case"], "reply" | "tokenRequest" | "traffic" | undefined>
  ]: Kind["value"];
};

const DEFAULT_TIMEOUT_MS = 30_000;
// setTimeout() runs a longer timer at once.
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/**
 * One login of a player or an operator, which outlives the failure of any node. It reconnects,
 * retries, and restores its focus, tracking and channels. Universe times are milliseconds.
 */
export class Client {
  readonly #core: Core;
  readonly #options: ClientOptions;
  readonly #transport: Transport;
  readonly #listeners = new Map<string, Set<(value: never) => void>>();
  readonly #replyHandlers = new Map<number, (reply: v1.Reply) => void>();
  readonly #waiters = new Set<() => void>();
  #welcome = create(v1.WelcomeSchema);
  #refreshFailure = "";
  #lastTag = 0;
  #isPollScheduled = false;
  #cancelTimer: (() => void) | undefined;
  #timerDeadlineMs: number | undefined;

  /** Starts logging in. Add listeners, and then await `logIn()`. */
  static async create(options: ClientOptions): Promise<Client> {
    const invalidUrl = options.urls.find((url) => !/^wss?:\/\//.test(url));
    if (invalidUrl !== undefined) throw new TypeError(`URL "${invalidUrl}" is not ws:// or wss://`);
    return new Client(await Core.load(), options);
  }

  /** `create()` and `logIn()`. It leaves nothing open if it fails. */
  static async connect(options: ClientOptions): Promise<Client> {
    const client = await Client.create(options);
    try {
      await client.logIn();
    } catch (error) {
      client.close();
      throw error;
    }
    return client;
  }

  private constructor(core: Core, options: ClientOptions) {
    this.#core = core;
    this.#options = options;
    this.#transport = new Transport(core, options.caCertificates, () => {
      this.#schedulePoll();
    });
    const coreOptions = create(OptionsSchema, {
      ...options,
      randomSeed: crypto.getRandomValues(new BigUint64Array(1))[0],
      canRefreshToken: options.refreshToken !== undefined,
    });
    core.start(toBinary(OptionsSchema, coreOptions));
    this.#schedulePoll();
  }

  /** The newest `Welcome`, with the current settings and the bodies. */
  get welcome(): v1.Welcome {
    return this.#welcome;
  }

  /** Adds a listener, and returns the function that removes it. */
  on<Name extends keyof ClientEvents>(
    name: Name,
    listener: (value: ClientEvents[Name]) => void,
  ): () => void {
    const listeners = this.#listeners.get(name) ?? new Set();
    this.#listeners.set(name, listeners.add(listener));
    return () => listeners.delete(listener);
  }

  /** Waits until the client is connected. After a timeout it keeps trying until `close()`. */
  async logIn(): Promise<v1.Welcome> {
    await this.waitUntil(() => this.getState().isConnected, this.#options.requestTimeoutMs);
    return this.#welcome;
  }

  /** Disconnects, and fails the unanswered requests. Send "logout" to end the login at once. */
  close(): void {
    this.#core.close();
    this.#schedulePoll();
  }

  /**
   * Sends a request, and rejects with a `RequestError` if it fails. Requests leave in the order of
   * these calls, those of one task in one frame, and each takes effect at most once.
   */
  async send<Kind extends RequestKind>(
    kind: Kind,
    value: RequestInit<Kind>,
  ): Promise<RequestResult<Kind>> {
    const init = { kind: { case: kind, value } } as MessageInitShape<typeof v1.RequestSchema>;
    const { result } = await this.sendRequest(create(v1.RequestSchema, init));
    if (result.case === "error") throw new RequestError(result.value);
    return result.value as RequestResult<Kind>;
  }

  /** The same for a whole `Request`. A failure is in the reply. */
  sendRequest(request: v1.Request): Promise<v1.Reply> {
    return new Promise((resolve) => {
      this.#lastTag = (this.#lastTag + 1) >>> 0;
      this.#core.send(this.#lastTag, toBinary(v1.RequestSchema, request));
      this.#replyHandlers.set(this.#lastTag, resolve);
      this.#schedulePoll();
    });
  }

  /** Resolves when the warp has ended and the view is back. */
  async warpTo(stopTime: bigint, rate = 100_000): Promise<v1.ClockResult> {
    const granted = await this.send("warp", { rate, stopTime });
    const hasLanded = () => {
      const { isWarping, viewStatus } = this.getState();
      return !isWarping && [v1.ViewStatus.COMPLETE, v1.ViewStatus.NO_FOCUS].includes(viewStatus);
    };
    await this.waitUntil(hasLanded, Number(stopTime - granted.time) / rate + DEFAULT_TIMEOUT_MS);
    return granted;
  }

  /** Tests `predicate` after each frame. It rejects if the client closes, or after the timeout. */
  async waitUntil(predicate: () => boolean, timeoutMs = DEFAULT_TIMEOUT_MS): Promise<void> {
    const deadlineMs = performance.now() + timeoutMs;
    while (!predicate()) {
      const { isClosed, isConnected, lastError } = this.getState();
      const remainingMs = deadlineMs - performance.now();
      if (isClosed || remainingMs <= 0) {
        const message = isClosed ? "the client is closed" : `timeout after ${timeoutMs} ms`;
        throw new RequestError(
          !isConnected && lastError?.code
            ? lastError
            : create(v1.ErrorSchema, { code: v1.ErrorCode.UNAVAILABLE, message }),
        );
      }
      await this.#waitForPoll(Math.min(remainingMs, MAX_TIMEOUT_MS));
    }
  }

  /** The connection, the player's time and the status of the view. */
  getState(): ClientState {
    const state = fromBinary(ClientStateSchema, this.#core.getState());
    if (state.isClosed && state.lastError) state.lastError.message += this.#refreshFailure;
    return state;
  }

  /** The stamp for a launch, update or separation. Compute the vessel's state at this time. */
  getStamp(): bigint {
    return this.#core.issueStamp();
  }

  /** The newest version of a visible or tracked vessel, with its attributes. */
  findVessel(vesselId: bigint): v1.VesselVersion | undefined {
    const bytes = this.#core.findVessel(vesselId);
    return bytes.length > 0 ? fromBinary(v1.VesselVersionSchema, bytes) : undefined;
  }

  /**
   * Downloads the definitions that the view lacks, nearest vessel first, and evicts those that it
   * no longer needs. Call it after a landing and then about once a second. It resolves when the
   * downloads have ended; the next call retries those that have failed.
   */
  async fetchDefinitions(): Promise<void> {
    this.#core.fetchDefinitions();
    this.#schedulePoll();
    await this.waitUntil(() => !this.getState().isFetchingDefinitions, Infinity);
  }

  /** A copy. Undefined if the vessel is not in view, or its definition is empty or not fetched. */
  findDefinition(vesselId: bigint): Uint8Array | undefined {
    const content = this.#core.findDefinition(vesselId);
    return content.length > 0 ? content : undefined;
  }

  /** The vessels in view at `time`, by id. For rendering, pass `getState().estimatedTime`. */
  locateVessels(time: bigint): Vessel[] {
    return decodeVessels(this.#core.locateVessels(time));
  }

  /** One visible or tracked vessel. */
  locateVessel(vesselId: bigint, time: bigint): Vessel | undefined {
    return decodeVessels(this.#core.locateVessel(vesselId, time))[0];
  }

  /** Propagates any stamped state. Undefined if it is invalid, or before the first `Welcome`. */
  locateVersion(
    version: MessageInitShape<typeof v1.VesselVersionSchema>,
    time: bigint,
  ): Vessel | undefined {
    const bytes = toBinary(v1.VesselVersionSchema, create(v1.VesselVersionSchema, version));
    return decodeVessels(this.#core.locateVersion(bytes, time))[0];
  }

  /** The legs of a state with burns. Throws a `RequestError` if either is impossible. */
  planFlight(flight: MessageInitShape<typeof FlightSchema>): PlannedFlight {
    const bytes = toBinary(FlightSchema, create(FlightSchema, flight));
    const planned = fromBinary(PlannedFlightSchema, this.#core.planFlight(bytes));
    if (planned.error) throw new RequestError(planned.error);
    return planned;
  }

  #waitForPoll(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, timeoutMs);
      this.#waiters.add(wake);
    });
  }

  // A hidden tab throttles timers, but neither messages nor microtasks.
  #schedulePoll(): void {
    if (this.#isPollScheduled) return;
    this.#isPollScheduled = true;
    queueMicrotask(() => {
      this.#isPollScheduled = false;
      this.#poll();
    });
  }

  #poll(): void {
    const { commands, events, nextPollMs } = fromBinary(OutputSchema, this.#core.poll());
    this.#setTimer(nextPollMs);
    for (const command of commands) this.#transport.runCommand(command);
    for (const event of events) this.#dispatchEvent(event);
    for (const wake of this.#waiters) wake();
  }

  #setTimer(deadlineMs: number | undefined): void {
    if (deadlineMs === this.#timerDeadlineMs) return;
    this.#cancelTimer?.();
    this.#timerDeadlineMs = deadlineMs;
    if (deadlineMs === undefined) return;
    this.#cancelTimer = platform.startTimer(deadlineMs - performance.now(), () => {
      this.#timerDeadlineMs = undefined;
      this.#poll();
    });
  }

  #dispatchEvent({ kind }: Event): void {
    if (kind.case === "reply") {
      const tag = Number(kind.value.requestId);
      this.#replyHandlers.get(tag)?.(kind.value);
      this.#replyHandlers.delete(tag);
    } else if (kind.case === "tokenRequest") {
      void this.#refreshToken();
    } else if (kind.case === "welcome") {
      this.#welcome = kind.value;
    } else if (kind.case === "settingsChange") {
      this.#welcome.settings = kind.value;
    } else if (kind.case === "close") {
      kind.value.message += this.#refreshFailure;
    }
    for (const listener of [...(this.#listeners.get(kind.case ?? "") ?? [])]) {
      try {
        listener(kind.value as never);
      } catch (error) {
        // It is reported as uncaught, after the other events.
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  async #refreshToken(): Promise<void> {
    let token = "";
    this.#refreshFailure = "";
    try {
      token = (await this.#options.refreshToken?.()) ?? "";
    } catch (error) {
      this.#refreshFailure = `; refreshToken failed: ${String(error)}`;
    }
    this.#core.provideToken(token);
    this.#schedulePoll();
  }
}
