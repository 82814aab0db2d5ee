// Resolves host names, also while the name server is slow or fails.

import type { LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";
import type { LookupFunction } from "node:net";
import { setTimeout } from "node:timers/promises";

// A connection waits this long for a current result, if it has an earlier one.
const MAX_REFRESH_WAIT_MS = 100;

const runningLookups = new Map<string, Promise<LookupAddress[]>>();
const lastAddresses = new Map<string, LookupAddress[]>();

async function refreshAddresses(host: string, hints?: number): Promise<LookupAddress[]> {
  try {
    const addresses = await lookup(host, { all: true, hints });
    lastAddresses.set(host, addresses);
    return addresses;
  } finally {
    runningLookups.delete(host);
  }
}

/** A lookup outlives the connection that started it, so the next attempt has its result. */
function getAddresses(host: string, hints?: number): Promise<LookupAddress[]> {
  const current = runningLookups.get(host) ?? refreshAddresses(host, hints);
  runningLookups.set(host, current);
  const previous = lastAddresses.get(host);
  if (!previous) return current;
  return Promise.race([current.catch(() => previous), setTimeout(MAX_REFRESH_WAIT_MS, previous)]);
}

/** The `lookup` option of a socket with `autoSelectFamily`, which expects all addresses. */
export const resolveHost: LookupFunction = (host, { hints }, onResult) => {
  getAddresses(host, hints).then(
    (addresses) => {
      onResult(null, addresses);
    },
    (error: unknown) => {
      onResult(error as NodeJS.ErrnoException, []);
    },
  );
};
