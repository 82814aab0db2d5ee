import type { MessageInitShape } from "@bufbuild/protobuf";

import * as v1 from "./generated/messages.js";

type ValueOf<Oneof, Case> = Oneof extends { case: Case; value: infer Value } ? Value : never;

/** The name of a field of `Request.kind`, such as "dock". */
export type RequestKind = NonNullable<v1.Request["kind"]["case"]>;
/** The request of that kind, in which every field is optional. */
export type RequestInit<Kind extends RequestKind> = ValueOf<
  MessageInitShape<typeof v1.RequestSchema>["kind"],
  Kind
>;

type WriteKind =
  | "update"
  | "launch"
  | "changeDefinition"
  | "separate"
  | "remove"
  | "dock"
  | "undock"
  | "detach"
  | "setOffers"
  | "trade"
  | "transferOwnership"
  | "setAccess"
  | "rename"
  | "discardCargo"
  | "merge"
  | "split"
  | "setDockedState"
  | "purchase";

type KnownResults = Record<WriteKind, v1.WriteResult> &
  Record<"warp" | "stopWarp" | "sync" | "getPlayerClock", v1.ClockResult> &
  Record<"sendChat" | "joinChannel" | "readChat", v1.ChatResult> & {
    listSubspaces: v1.SubspacePage;
    getVessel: v1.VesselRecord;
    listVessels: v1.VesselPage;
    findApproaches: v1.ApproachList;
    getDefinition: v1.Definition;
    getViewDefinitions: v1.DefinitionBatch;
    operatorRequest: v1.OperatorResult;
  };

/** The `result` of the reply. A kind that is not listed above works too, with a wider type. */
export type RequestResult<Kind extends RequestKind> = Kind extends keyof KnownResults
  ? KnownResults[Kind]
  : Exclude<v1.Reply["result"]["value"], v1.Error>;

/** A failed login or request. It had no effect, unless OUTCOME_UNKNOWN or PARTLY_APPLIED. */
export class RequestError extends Error {
  override readonly name = "RequestError";
  readonly code: v1.ErrorCode;

  constructor(readonly error: v1.Error) {
    const knownCode = v1.ErrorCodeSchema.values.find(
      ({ number }) => number === error.code.valueOf(),
    );
    super(`${knownCode?.name ?? error.code}: ${error.message}`);
    this.code = error.code;
  }
}
