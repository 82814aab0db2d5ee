// What the TypeScript SDK adds to the core. Usage: node binding_tests.ts URL TOKEN
// The process ends only if no closed client has left a timer or a socket behind.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { Client, makeMotion, v1 } from "subspace-client";

const [url = "", token = ""] = process.argv.slice(2);
const options = { urls: [url], token };

await test("an invalid URL is named", async () => {
  await assert.rejects(Client.connect({ urls: ["tcp://node:1"], token }), /"tcp:\/\/node:1"/);
  await assert.rejects(Client.connect({ urls: [], token }), /urls is empty/);
});

await test("a login that times out reports the last failure", async () => {
  const urls = ["ws://127.0.0.1:65536"];
  await assert.rejects(Client.connect({ urls, token, requestTimeoutMs: 500 }), /Invalid URL/);
});

await test("a failed token refresh closes the client, and is reported", async () => {
  const refreshToken = () => Promise.reject(new Error("the account service is down"));
  await assert.rejects(Client.connect({ ...options, token: "invalid", refreshToken }), {
    code: v1.ErrorCode.UNAUTHENTICATED,
    message: /account service/,
  });
});

await test("an invalid value fails only its own request", async () => {
  const client = await Client.connect(options);
  await assert.rejects(client.send("warp", { rate: -1 }), /rate/);
  await assert.rejects(client.send("getVessel", { vesselId: 1n }), {
    code: v1.ErrorCode.NOT_FOUND,
  });
  assert.equal(client.findVessel(1n), undefined);
  assert.equal(client.locateVersion({}, 0n), undefined);
  const earth = client.welcome.bodies.find((body) => body.name === "Earth");
  assert.equal(client.locateVersion({ state: { motion: earth?.orbit } }, 5n)?.location?.bodyId, 1);
  client.close();
});

await test("the definition cache follows the view", async () => {
  const client = await Client.connect(options);
  const motion = makeMotion({ bodyId: 4, position: [8e6, 0, 0], velocity: [0, 7059, 0] });
  // Two of these exceed the size of one batch.
  // Repeated hexadecimal text has both matches and entropy-coded literals in zstd.
  const makeDefinition = () =>
    new TextEncoder().encode(randomBytes(50_000).toString("hex").repeat(3));
  const shared = makeDefinition();
  const definitions = [shared, shared, makeDefinition(), undefined];
  const vesselIds: bigint[] = [];
  for (const definition of definitions) {
    const vessel = { state: { motion }, definition };
    vesselIds.push((await client.send("launch", { stamp: client.getStamp(), vessel })).vesselId);
  }
  const [firstId = 0n, secondId = 0n] = vesselIds;
  await client.send("setFocus", { focus: { centre: { case: "vesselId", value: firstId } } });
  await client.waitUntil(() => vesselIds.every((id) => client.findVessel(id)));
  const findDefinitions = () => vesselIds.map((id) => client.findDefinition(id));
  const fetchAll = async () => {
    // A batch may omit definitions that are slow to read.
    while (findDefinitions().slice(0, 3).includes(undefined)) await client.fetchDefinitions();
  };
  assert.equal(client.findDefinition(firstId), undefined);
  await fetchAll();
  assert.deepEqual(findDefinitions(), definitions);

  definitions[1] = makeDefinition();
  await client.send("changeDefinition", { vesselId: secondId, definition: definitions[1] });
  await client.waitUntil(() => !client.findDefinition(secondId));
  await fetchAll();
  assert.deepEqual(findDefinitions(), definitions);

  const repeatedFetch = client.fetchDefinitions();
  assert.equal(client.getState().unansweredCount, 0);
  await repeatedFetch;
  client.close();
});

await test("closing in a listener ends every promise", async () => {
  const client = await Client.create(options);
  let unsent: Promise<unknown> | undefined;
  client.on("welcome", () => {
    unsent = assert.rejects(client.send("stopWarp", {}), { code: v1.ErrorCode.UNAVAILABLE });
    client.close();
  });
  const removeListener = client.on("close", () => assert.fail("the listener was removed"));
  removeListener();
  await assert.rejects(
    client.waitUntil(() => false, Infinity),
    /closed/,
  );
  assert.ok(unsent);
  await unsent;
  await assert.rejects(client.send("stopWarp", {}), /closed/);
});
