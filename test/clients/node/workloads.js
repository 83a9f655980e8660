// Usage: node workloads.js NAME HOST:PORT. Prints "ready" after one round, and
// repeats until its input ends. Any error or wrong answer is fatal.
import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";

import { RedisStore } from "connect-redis";
import express from "express";
import session from "express-session";
import Redis from "ioredis";
import { createClient, createCluster } from "redis";
import { IORedisRateLimiter } from "rolling-rate-limiter";

import { queues } from "./queues.js";

const [name, address] = process.argv.slice(2);
const url = `redis://${address}`;

// Each counter comes twice, so that order within a key is checked too.
const counters = Array.from({ length: 64 }, (_, i) => `${name}:count:${i >> 1}`);
const countsAfter = (round) => counters.map((_, i) => 2 * round - 1 + (i % 2));

// Each returns a function that plays round 1, 2 and so on.
const workloads = {
  ...queues,

  async "node-redis in cluster mode"() {
    const client = await createCluster({ rootNodes: [{ url }] }).connect();
    return async (round) => {
      assert.deepEqual(await Promise.all(counters.map((key) => client.incr(key))), countsAfter(round));
      const cart = `${name}:cart:${round}`;
      assert.deepEqual(await client.multi().hSet(cart, { tea: round }).hGet(cart, "tea").exec(), [1, `${round}`]);
    };
  },

  async "ioredis in cluster mode"() {
    const client = new Redis.Cluster([url]).on("error", assert.ifError).on("node error", assert.ifError);
    client.defineCommand("bump", { numberOfKeys: 1, lua: "return redis.call('incr', KEYS[1])" });
    return async (round) => {
      assert.deepEqual(await Promise.all(counters.map((key) => client.incr(key))), countsAfter(round));
      assert.equal(await client.bump(`${name}:scripted`), round);
    };
  },

  async "node-redis"() {
    const client = await createClient({ url }).connect();
    return async (round) => {
      assert.deepEqual(await Promise.all(counters.map((key) => client.incr(key))), countsAfter(round));
      const cart = `${name}:cart:${round}`;
      await client.multi().hSet(cart, { tea: round }).expire(cart, 600).exec();
      assert.deepEqual({ ...(await client.hGetAll(cart)) }, { tea: `${round}` });
    };
  },

  async ioredis() {
    const client = new Redis(url);
    client.on("error", assert.ifError);
    client.defineCommand("bump", { numberOfKeys: 1, lua: "return redis.call('incr', KEYS[1])" });
    return async (round) => {
      const replies = await client.pipeline(counters.map((key) => ["incr", key])).exec();
      assert.deepEqual(replies, countsAfter(round).map((count) => [null, count]));
      assert.deepEqual(await client.mget(counters), counters.map(() => `${2 * round}`));
      assert.equal(await client.bump(`${name}:scripted`), round);
    };
  },

  // A sliding window in a sorted set, which also counts the attempts that it refuses.
  async "rolling-rate-limiter"() {
    const client = new Redis(url);
    client.on("error", assert.ifError);
    const limiter = (interval, maxInInterval) => new IORedisRateLimiter({ client, namespace: `${name}:${interval}:`, interval, maxInInterval });
    const [hourly, brief, generous] = [limiter(3600e3, 3), limiter(10, 1), limiter(7200e3, 1e6)];
    return async (round) => {
      const refused = await Promise.all(Array.from({ length: 5 }, () => hourly.limit(round)));
      assert.deepEqual(refused.sort(), [false, false, false, true, true]);
      assert.equal(await brief.limit("one"), false); // rounds are further apart than its window
      assert.equal((await generous.limitWithInfo("one")).actionsRemaining, 1e6 - round);
    };
  },

  async "express-session"() {
    const store = new RedisStore({ client: await createClient({ url }).connect() });
    const app = express().use(session({ store, secret: "test", resave: false, saveUninitialized: false }));
    app.post("/", (request, response) => response.json((request.session.items = (request.session.items ?? 0) + 1)));
    const server = app.listen(0, "127.0.0.1");
    await once(server, "listening");
    const shoppers = Array.from({ length: 32 }, () => ({}));
    return (round) =>
      Promise.all(
        shoppers.map(async (headers) => {
          const response = await fetch(`http://127.0.0.1:${server.address().port}`, { method: "POST", headers });
          headers.cookie ??= response.headers.get("set-cookie").split(";")[0];
          assert.equal(await response.text(), `${round}`);
        }),
      );
  },
};

let running = true;
process.stdin.on("end", () => (running = false)).resume();
const stuck = globalThis.setTimeout(() => assert.fail("a round has taken two minutes"), 120e3);
const play = await workloads[name](url);
let round = 0;
while (running) {
  await play(++round);
  if (round === 1) console.log("ready");
  stuck.refresh();
  await setTimeout(name in queues ? 200 : 20);
}
console.log(`${round} rounds`);
process.exit();
