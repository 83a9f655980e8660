# Gateways as one server

Behind a load balancer, `CLIENT LIST` and `SLOWLOG` showed whichever gateway they reached. BullMQ's `getWorkers()` saw no worker, and an operator could neither find nor close a harmful client.
Gateways have no connections to each other, and most listen only beside their application.

## Options

None but the last was built, so the costs are computed, for 256 gateways.

| Option | While nobody asks | Verdict |
|---|---|---|
| A port on each gateway for the others | Nothing | Every application's firewall would need a new rule |
| Each listens on a hidden channel | 51 writes a second on one shard, to renew the listeners | A dead gateway counts for 15 s, and the commands fail just when that shard is in trouble |
| Each writes its list to a hidden key | Up to 1.5 MB from each, every few seconds | Stale, and no way to close a connection |
| **The planner passes questions on** | One more field in the report that each sends every 2 s | Chosen. It already hears from all gateways |

## What follows from it

- **The planner has more urgent work.** 256 exporters that each ask for `SLOWLOG` twice in 15 s would have it pass 17,000 messages a second. So it has a budget, and a question beyond that waits and then fails.
- **A new planner knows no gateway.** It answers nothing for its first 3 s, since a short list would look whole.
- **A repeated `CLIENT KILL` must not run again,** or its count would be wrong, and it would close clients that had just come back. A gateway keeps its last count for each asker.
- **`INFO` stays with one gateway.** Libraries send it as they connect, so it must depend on nothing.

## A wrong guess

I first drew the first id at random in every gateway. One that runs on its own needs no such thing, and a test that counted connections by their ids said so.
