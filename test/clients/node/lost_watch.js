// Usage: node lost_watch.js HOST:PORT. Cuts the connection in the middle of a transaction, which must then fail
// and change nothing: with the manual's function for ioredis, and with node-redis as it comes.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import net from "node:net";
import { setTimeout } from "node:timers/promises";

import Redis from "ioredis";
import { createClient } from "redis";

const manual = readFileSync(new URL("../../../docs/clients.md", import.meta.url), "utf8");
const transaction = eval(`(${manual.match(/```js\n(async function transaction.*?)```/s)[1]})`);

const [host, port] = process.argv[2].split(":");
const sockets = [];
const proxy = net.createServer((near) => {
  const far = net.connect(port, host);
  for (const socket of [near, far]) sockets.push(socket.on("error", () => {}));
  near.pipe(far).pipe(near);
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const url = `redis://127.0.0.1:${proxy.address().port}`;
const direct = new Redis(+port, host);

// Each pause has the next command find the connection in another state: lost unnoticed, lost, or back.
for (const pause of [0, 20, 500]) {
  const cut = async () => {
    for (const socket of sockets.splice(0)) socket.destroy();
    if (pause) await setTimeout(pause);
  };
  const overtaken = (kv) => async () => {
    const value = Number(await kv.get("lost-watch"));
    await direct.set("lost-watch", 10);
    await cut();
    return kv.multi().set("lost-watch", `${value + 1}`).exec();
  };
  const io = new Redis(url).on("error", () => {});

  await direct.set("lost-watch", 1);
  await assert.rejects(transaction(io, (own) => overtaken(own)(), "lost-watch"));
  assert.equal(await direct.get("lost-watch"), "10");

  await direct.del("lost-multi");
  await assert.rejects(
    transaction(io, async (own) => {
      await own.multi({ pipeline: false });
      await own.incr("lost-multi");
      await cut();
      await own.incr("lost-multi");
      return own.exec();
    }),
  );
  assert.equal(await direct.get("lost-multi"), null);

  const conflictOnce = async (own) => {
    const value = Number(await own.get("lost-watch"));
    if (value === 10) await direct.set("lost-watch", 20);
    return own.multi().set("lost-watch", value + 1).exec();
  };
  await transaction(io, conflictOnce, "lost-watch");
  assert.equal(await direct.get("lost-watch"), "21");
  io.disconnect();

  const other = await createClient({ url }).on("error", () => {}).connect();
  await other.watch("lost-watch");
  await assert.rejects(overtaken(other));
  assert.equal(await direct.get("lost-watch"), "10");
  other.destroy();
}
console.log("nothing was overwritten or torn");
process.exit();
