import { platform } from "#platform";

type Pointer = number;
/** A pointer and a size. */
type Bytes = [Pointer, number];

/** clients/core/subspace_core.h describes each function. */
interface CoreExports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  malloc(size: number): Pointer;
  free(bytes: Pointer): void;
  subspace_create(...parameters: [...Bytes, nowMs: number]): Pointer;
  subspace_close(client: Pointer): void;
  subspace_get_result(client: Pointer): Pointer;
  subspace_poll(client: Pointer, nowMs: number): number;
  subspace_report_open(client: Pointer, connectionId: number): void;
  subspace_report_close(client: Pointer, id: number, ...rest: [...Bytes, nowMs: number]): void;
  subspace_receive(client: Pointer, id: number, ...rest: [...Bytes, nowMs: number]): void;
  subspace_send(client: Pointer, tag: number, ...rest: [...Bytes, nowMs: number]): void;
  subspace_provide_token(client: Pointer, ...rest: [...Bytes, nowMs: number]): void;
  subspace_issue_stamp(client: Pointer, nowMs: number): bigint;
  subspace_get_state(client: Pointer, nowMs: number): number;
  subspace_find_vessel(client: Pointer, vesselId: bigint): number;
  subspace_fetch_definitions(client: Pointer, nowMs: number): void;
  subspace_find_definition(client: Pointer, vesselId: bigint): number;
  subspace_locate_vessels(client: Pointer, time: bigint): number;
  subspace_locate_vessel(client: Pointer, vesselId: bigint, time: bigint): number;
  subspace_locate_version(client: Pointer, ...rest: [...Bytes, time: bigint]): number;
  subspace_plan_flight(client: Pointer, ...flight: Bytes): number;
}

let compiledModule: WebAssembly.Module | undefined;

/** The core writes only the message of a failed check, before it aborts. */
function reportFailedCheck(): never {
  throw new Error("a check in subspace_core.wasm has failed");
}

/** One client in a WebAssembly instance of its own, which the garbage collector frees. */
export class Core {
  readonly #exports: CoreExports;
  #client: Pointer = 0;

  static async load(): Promise<Core> {
    compiledModule ??= await WebAssembly.compile(
      await platform.readFile(new URL("./subspace_core.wasm", import.meta.url)),
    );
    const fail = reportFailedCheck;
    const imports = { wasi_snapshot_preview1: { fd_close: fail, fd_seek: fail, fd_write: fail } };
    return new Core(await WebAssembly.instantiate(compiledModule, imports));
  }

  private constructor(instance: WebAssembly.Instance) {
    this.#exports = instance.exports as unknown as CoreExports;
    this.#exports._initialize();
  }

  start(options: Uint8Array): void {
    this.#client = this.#passBytes(options, (...bytes) =>
      this.#exports.subspace_create(...bytes, performance.now()),
    );
  }

  close(): void {
    this.#exports.subspace_close(this.#client);
  }

  poll(): Uint8Array<ArrayBuffer> {
    return this.#copyResult(this.#exports.subspace_poll(this.#client, performance.now()));
  }

  reportOpen(connectionId: number): void {
    this.#exports.subspace_report_open(this.#client, connectionId);
  }

  reportClose(connectionId: number, reason: string): void {
    this.#passBytes(new TextEncoder().encode(reason), (...bytes) => {
      this.#exports.subspace_report_close(this.#client, connectionId, ...bytes, performance.now());
    });
  }

  receive(connectionId: number, message: Uint8Array): void {
    this.#passBytes(message, (...bytes) => {
      this.#exports.subspace_receive(this.#client, connectionId, ...bytes, performance.now());
    });
  }

  send(tag: number, request: Uint8Array): void {
    this.#passBytes(request, (...bytes) => {
      this.#exports.subspace_send(this.#client, tag, ...bytes, performance.now());
    });
  }

  provideToken(token: string): void {
    this.#passBytes(new TextEncoder().encode(token), (...bytes) => {
      this.#exports.subspace_provide_token(this.#client, ...bytes, performance.now());
    });
  }

  issueStamp(): bigint {
    return this.#exports.subspace_issue_stamp(this.#client, performance.now());
  }

  getState(): Uint8Array {
    return this.#copyResult(this.#exports.subspace_get_state(this.#client, performance.now()));
  }

  findVessel(vesselId: bigint): Uint8Array {
    return this.#copyResult(this.#exports.subspace_find_vessel(this.#client, vesselId));
  }

  fetchDefinitions(): void {
    this.#exports.subspace_fetch_definitions(this.#client, performance.now());
  }

  findDefinition(vesselId: bigint): Uint8Array {
    return this.#copyResult(this.#exports.subspace_find_definition(this.#client, vesselId));
  }

  locateVessels(time: bigint): Uint8Array {
    return this.#copyResult(this.#exports.subspace_locate_vessels(this.#client, time));
  }

  locateVessel(vesselId: bigint, time: bigint): Uint8Array {
    return this.#copyResult(this.#exports.subspace_locate_vessel(this.#client, vesselId, time));
  }

  locateVersion(version: Uint8Array, time: bigint): Uint8Array {
    return this.#copyResult(
      this.#passBytes(version, (...bytes) =>
        this.#exports.subspace_locate_version(this.#client, ...bytes, time),
      ),
    );
  }

  planFlight(flight: Uint8Array): Uint8Array {
    return this.#copyResult(
      this.#passBytes(flight, (...bytes) =>
        this.#exports.subspace_plan_flight(this.#client, ...bytes),
      ),
    );
  }

  // Any call may grow the memory and detach its buffer, so no view of it is kept.
  #passBytes<Result>(bytes: Uint8Array, call: (...bytes: Bytes) => Result): Result {
    const pointer = this.#exports.malloc(bytes.length) >>> 0;
    if (pointer === 0) throw new RangeError(`cannot allocate ${bytes.length} bytes in the core`);
    new Uint8Array(this.#exports.memory.buffer).set(bytes, pointer);
    const result = call(pointer, bytes.length);
    this.#exports.free(pointer);
    return result;
  }

  #copyResult(size: number): Uint8Array<ArrayBuffer> {
    const pointer = this.#exports.subspace_get_result(this.#client) >>> 0;
    return new Uint8Array(this.#exports.memory.buffer, pointer, size).slice();
  }
}
