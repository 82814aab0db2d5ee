export { create, fromBinary, toBinary } from "@bufbuild/protobuf";

export { Client, type ClientEvents, type ClientOptions } from "./client.js";
export * as v1 from "./generated/messages.js";
export type {
  Burn,
  ChannelError,
  ClientState,
  PlannedFlight,
} from "./generated/subspace/core/core_pb.js";
export {
  RequestError,
  type RequestInit,
  type RequestKind,
  type RequestResult,
} from "./requests.js";
export { type Location, makeMotion, type Vector, type Vessel } from "./vessel.js";
