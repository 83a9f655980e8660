// Usage: node outbox.js HOST:PORT
// 32 callers each change an order and append an event, in four ways, on one connection and on one each.
import Redis from "ioredis";

const [host, port] = process.argv[2].split(":");
const callers = 32, lasts = 1000 * Number(process.env.SECONDS_EACH ?? 4);
const lua = "if redis.call('HGET', KEYS[1], 's') then return 0 end redis.call('HSET', KEYS[1], 's', 'paid') return redis.call('RPUSH', KEYS[2], KEYS[1])";

// Each returns the length of its list.
const ways = {
  "script, one tag": (kv, id) => kv.pay(`o:{${id}}`, `ev:{${id}}`),
  "script, two tags": (kv, id) => kv.pay(`o:${id}`, `ev:${id}`),
  "script, one shared list": (kv, id, run) => kv.pay(`o:${id}`, `outbox:${run}`),
  "MULTI, one shared list": async (kv, id, run) => (await kv.multi().hset(`o:${id}`, "s", "paid").rpush(`outbox:${run}`, id).exec())[1][1],
};

async function measure(connections, name, way) {
  const began = Date.now(), lengths = [];
  let sent = 0, errors = 0;
  await Promise.all(Array.from({ length: callers }, async (_, caller) => {
    while (Date.now() < began + lasts) {
      await way(connections[caller % connections.length], `${began}:${sent++}`, began).then(n => lengths.push(n), () => errors++);
    }
  }));
  const rate = Math.round(lengths.length / (Date.now() - began) * 1000);
  const wrong = lengths.sort((a, b) => a - b).filter((n, i) => n !== (name.includes("shared") ? i + 1 : 1)).length;
  console.log(`${connections.length} connections, ${name}: ${rate}/s, ${errors} errors, ${wrong} wrong`);
}

(async () => {
  for (const count of [1, callers]) {
    const connections = Array.from({ length: count }, () => new Redis(port, host, { scripts: { pay: { numberOfKeys: 2, lua } } }));
    for (const [name, way] of Object.entries(ways)) await measure(connections, name, way);
    for (const kv of connections) kv.disconnect();
  }
})();
