// Usage: node order.js HOST:PORT. Measures what order and atomicity across hash tags cost
// node-redis, on one connection. bench/one-redis runs it.
import { setTimeout } from "node:timers/promises";

import { createClient } from "redis";

const url = `redis://${process.argv[2]}`;
const seconds = Number(process.env.SECONDS_EACH ?? 5);
const value = "v".repeat(100);
const anyKey = () => `order:${Math.floor(Math.random() * 100_000)}`;

async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

// Each returns the times of its operations, in ms.
const inTurn = (work) => async (client) => {
  const times = [];
  for (const end = performance.now() + 1000 * seconds; performance.now() < end; ) times.push(await timed(() => work(client)));
  return times;
};

// Requests arrive at random, whether or not earlier ones are answered. Those due within one tick of the timer go together.
const atRate = (rate) => async (client) => {
  const times = [];
  for (let due = performance.now(), n = 0; n < rate * seconds; n++) {
    due -= (Math.log(1 - Math.random()) * 1000) / rate;
    const wait = due - performance.now();
    if (wait > 0) await setTimeout(wait);
    times.push(timed(() => (Math.random() < 0.7 ? client.get(anyKey()) : client.set(anyKey(), value))));
  }
  return Promise.all(times);
};

const pipeline = inTurn((client) => Promise.all(Array.from({ length: 1000 }, () => client.set(anyKey(), value))));
const measures = [
  ["one write", "ordered", inTurn((client) => client.set(anyKey(), value))],
  ["a transaction on two tags", "ordered", inTurn((client) => client.multi().set(anyKey(), value).set(anyKey(), value).exec())],
  ["one read", "ordered", inTurn((client) => client.get(anyKey()))],
  ["MGET of two tags", "ordered", inTurn((client) => client.mGet([anyKey(), anyKey()]))],
  ["a pipeline of 1,000 writes", "ordered", pipeline],
  ["a pipeline of 1,000 writes", "unordered", pipeline],
  ["1,000 a second, 70% reads", "ordered", atRate(1000)],
  ["1,000 a second, 70% reads", "unordered", atRate(1000)],
];

for (const [what, name, measure] of measures) {
  const client = await createClient({ url, name }).connect();
  const times = (await measure(client)).sort((a, b) => a - b);
  const at = (share) => times[Math.floor(share * times.length)].toFixed(2);
  console.log(`${what}, ${name}: p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, of ${times.length}`);
  await client.close();
}
