// Workloads of job queues and live events, for workloads.js.
import assert from "node:assert/strict";
import { on, once } from "node:events";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";

import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { createAdapter as createStreamsAdapter } from "@socket.io/redis-streams-adapter";
import { FlowProducer, Queue, QueueEvents, Worker } from "bullmq";
import Redis from "ioredis";
import { createClient } from "redis";
import { Server } from "socket.io";
import { io as openBrowser } from "socket.io-client";

// Each round has a plain job, a late one, an urgent one, one that fails at first, and a parent of two.
async function bullmq(name, connection) {
  let runs = 0;
  const work = async (job) => {
    runs++;
    if (job.name === "flaky" && job.attemptsMade === 0) throw new Error("declined");
    return job.name === "bill" ? Object.values(await job.getChildrenValues()).reduce((a, b) => a + b) : job.data.amount;
  };
  const parts = [new Queue(name, { connection }), new QueueEvents(name, { connection, lastEventId: "0" }), new FlowProducer({ connection })];
  parts.push(new Worker(name, work, { connection, concurrency: 2 }));
  await Promise.all(parts.map((part) => part.on("error", assert.ifError).waitUntilReady()));
  const [queue, events, flows] = parts;
  return async (round) => {
    const data = { amount: round };
    const kinds = { plain: {}, late: { delay: 50 }, urgent: { priority: 1 }, flaky: { attempts: 2 } };
    const jobs = await queue.addBulk(Object.entries(kinds).map(([name, opts]) => ({ name, data, opts })));
    const dish = { name: "dish", queueName: name, data };
    jobs.push((await flows.add({ name: "bill", queueName: name, children: [dish, dish] })).job);
    assert.deepEqual(await Promise.all(jobs.map((job) => job.waitUntilFinished(events))), [round, round, round, round, 2 * round]);
    assert.deepEqual([runs, await queue.getCompletedCount(), await queue.getFailedCount()], [8 * round, 7 * round, 0]);
  };
}

// A browser is connected to one of two servers, and the other speaks to it.
async function socketIO(newAdapter, options = {}) {
  const newServer = async () => {
    const web = createServer().listen(0, "127.0.0.1");
    await once(web, "listening");
    return new Server(web, { ...options, adapter: await newAdapter() }).on("connection", (socket) => socket.join("order")).server;
  };
  const [near, far] = [await newServer(), await newServer()];
  const browser = openBrowser(`http://127.0.0.1:${near.httpServer.address().port}`).on("where", (round, answer) => answer(`street ${round}`));
  const inbox = on(browser, "state");
  await once(browser, "connect");
  while ((await far.of("/").adapter.serverCount()) < 2) await setTimeout(50); // no adapter says when it has subscribed
  // The sharded adapter subscribes to a room's own channel only once somebody joins it.
  let greeted = false;
  for (browser.on("hello", () => (greeted = true)); !greeted; await setTimeout(50)) far.to("order").emit("hello");
  return async (round) => {
    const states = ["placed", "paid", "cooked"].map((state) => `${round} ${state}`);
    for (const state of states) far.to("order").emit("state", state);
    for (const state of states) assert.deepEqual((await inbox.next()).value, [state]);
    assert.deepEqual(await far.timeout(60e3).emitWithAck("where", round), [`street ${round}`]);
    assert.deepEqual((await far.fetchSockets()).map((socket) => socket.id), [browser.id]);
  };
}

const connect = (url) => createClient({ url }).connect();

export const queues = {
  bullmq: (url) => bullmq("bills", { url }),
  "bullmq in cluster mode": (url) => bullmq("{orders}", new Redis.Cluster([url])),
  "socket.io": (url) => socketIO(async () => createAdapter(await connect(url), await connect(url))),
  "socket.io sharded": (url) => socketIO(async () => createShardedAdapter(await connect(url), await connect(url))),
  "socket.io streams": (url) => socketIO(async () => createStreamsAdapter(await connect(url))),
  // Each round a browser drops, and its server saves its session.
  async "socket.io with recovery"(url) {
    const web = createServer().listen(0, "127.0.0.1");
    await once(web, "listening");
    const server = new Server(web, { adapter: createStreamsAdapter(await connect(url)), connectionStateRecovery: {} });
    const browser = openBrowser(`http://127.0.0.1:${web.address().port}`, { transports: ["websocket"], reconnectionDelay: 200 });
    await once(browser, "connect");
    return async (round) => {
      server.emit("menu", round);
      assert.equal((await once(browser, "menu"))[0], round);
      browser.io.engine.close();
      await once(browser, "connect");
    };
  },
};
