# The gateway

`spotkv gateway` serves a cluster to Redis clients. It keeps no durable state, so run as many as you
like: beside each application, or on on-demand machines. Do not run one on a spot machine.

```
spotkv gateway --listen 127.0.0.1:6379 --seed 10.0.0.1:7000,10.0.0.2:7000 --secret-file cluster.secret
```

| Flag | Default | Meaning |
|---|---|---|
| `--listen`, `--listen-fd` | `127.0.0.1:6379` | Where clients connect: an address, or an inherited listening socket |
| `--seed`, `--secret-file` | | Any nodes, and the cluster's secret. The gateway waits until one answers |
| `--zone` | the nearest | Where [reads are served](#reads-and-zones). Spell it as the nodes' `--zone` |
| `--cloud`, `--metadata-url` | | `aws`, `gcp` or `azure`: takes the zone from that cloud's metadata service, unless `--zone` is given |
| `--password-file` | `$SPOTKV_PASSWORD` | The clients' passwords, one a line, reloaded on `SIGHUP`. Required off loopback |
| `--slowlog-over` | 20ms | How long a command must take to enter `SLOWLOG` |
| `--tls-cert`, `--tls-key` | | Serve clients over TLS. Without it the password crosses the network in the clear |
| `--hold` | 4 s for a read, 2.5 s for a write | How long a command is retried. A value given here is for both. Keep it under the clients' timeouts: go-redis sends a write again after 3 s |
| `--unordered` | off | Lets each connection's commands on different hash tags take effect in any order |
| `--split-mset` | off | Matters only [during an upgrade](#during-an-upgrade) |
| `--allow-flush` | off | Turns on `FLUSHALL`, `FLUSHDB` and `KEYS` |
| `--successor` | | See [Stopping](#stopping) |
| `--max-clients` | 10,000 | Connections, or as many as [memory allows](memory.md#a-gateway); one more replaces the oldest that has given no password, or else gets an error and is closed |
| `--memory-mb` | 1,024 | The process's [budget](memory.md). A quarter is for requests and unread replies |

`INFO` shows connections, that quarter's use (`mem_clients_normal`), and counts of commands and of `NOTAPPLIED` and `UNKNOWN` replies.

## During an upgrade

Transactions across tags need cluster format 3, which comes seconds after the last node is upgraded.
Gateways notice that by themselves, and `INFO` then shows a `cluster_format` of 3 or more. Until then they behave as the third release's do:

| Across hash tags | Below format 3 |
|---|---|
| `MGET`, `DEL`, `UNLINK`, `EXISTS`, `TOUCH` | Run key by key. One failed key fails the command, and a `DEL` that gets `UNKNOWN` may have happened in part |
| `MSET` | `CROSSSLOT`. With `--split-mset` it runs key by key, so others can see half of it, and a failure can leave half |
| Other commands, scripts, `MULTI` and `WATCH` | `CROSSSLOT` |
| A pipeline | In order within each tag only |

## Reads and zones

A write goes to its shard's leader. A read [polls three voters](replication.md#quorum-reads) and takes the value from one in the gateway's zone, so it
is linearizable and the value is seldom paid for as traffic between zones. Without `--zone` or `--cloud`, the gateway takes the zone whose
nodes answer soonest, and changes it only for one that is a quarter nearer. `spotkv_gateway_quorum_reads_total` shows how reads go.

## When a node fails

A gateway connects to every node before it takes clients, and follows the nodes' word on [where each shard is](routes.md) and who leads it.

| Event | Response |
|---|---|
| A voter keeps a read waiting for three times the median, and 2 ms at least, while others answer | Other voters are asked. |
| A node that owes an answer sends nothing for 25 ms | It is pinged. |
| The same for 80 ms while others answer, or for 600 ms, or its deadline has passed | Its requests go to another voter, which checks it, and [passes them on](protocol.md#partial-partitions) if it still leads. Requests of 32 KiB or more stay for 600 ms. It is trusted again once it answers. |
| A node talks, but leaves a request unanswered for 300 ms, and for three times the median or half a write's hold | The request is sent again, and later to another voter. A [large](protocol.md#large-messages) one is sent again only once it is known to be lost. |
| Two nodes go silent in turn while they have a request | It fails, [if they are silent to the next leader too](protocol.md#a-request-under-which-nodes-fail). |
| The median round trip is over 8 ms, or two nodes have taken over 40 ms | The 80 ms stretch to ten times the one or twice the other, and to 600 at most. The 25 and the 300 ms grow with them. All shrink again within 10 s. |
| A request has not succeeded within `--hold` | `UNKNOWN` for a write that some attempt may have applied, otherwise `NOTAPPLIED`. No leader takes the write after that. |
| An attempt at a write is [overtaken](#through-another-gateway), or is 12 s old when its leader comes to it | It is refused and sent again, so even a long `--hold` needs a link that carries the write in 12 s. |
| A write gets `UNKNOWN`, or its client closes the connection | It is not sent again, and later commands on its hash tag wait for a [fence](replication.md#writes-that-were-given-up). |
| A client closes the connection during a batch across tags | The batch has 100 ms to end, and is then given up unless it is decided. Later commands on the tags that it writes wait for that. |
| A shard is parked, or has failed for a whole hold | Requests that it refuses get `NOTAPPLIED` at once. For want of a leader, that takes a refusal from every voter that answers, and they and the planner are asked afresh after a second's pause. |
| A shard fails in that way while a command waits behind others of its connection | The command gets `NOTAPPLIED` when its turn comes, with no hold of its own. The connection's commands on other shards go on. |
| A command fails after a long wait, and others of its connection are queued behind it | Their holds count from when they came. Each still has 250 ms for its shard to answer, which halves at each further such failure, down to 62 ms. |
| A call of up to 64 KiB succeeds after 0.4 s or more, and the connection has had no other so slow for a hold | The holds of the commands behind it count from when they came, until those have passed, also through further stalls. A second slow call ends that if it may go through a whole collection, as `ZUNIONSTORE` or `HGETALL` does. Each still has 250 ms. |
| A read follows a write, and the connection has had a command unanswered ever since | It has a write's hold, so that no library sends the pipeline again. |
| A command takes several calls: across tags, or an `EVALSHA` of a script that the gateway must look up | They share one hold, though the last has 250 ms in any case. |
| A shard has a replica on a [full machine](storage.md#a-full-machine) | Writes that would grow it get `NOTAPPLIED` at once. |
| 65,536 requests or 256 MiB are in flight | Further requests get `NOTAPPLIED` at once. |

## Overload and slow clients

| Condition | What happens |
|---|---|
| A cell is offered more than it can answer | Requests wait, and are then [refused without being sent](overload.md) |
| A connection has 1,024 commands unanswered, or holds 64 MiB | Its further commands wait until that falls, and 4 MiB of them are [read ahead](#closed-connections). If it is replies that wait, as for a client that writes a whole pipeline before reading, more is read ahead, until three thirty-seconds of `--memory-mb` are held |
| The same, no more can be read ahead, and for 5 s no command is run and the client reads no reply | It is disconnected and logged. Split the pipeline, or read while writing |
| 16 commands such as `DBSIZE`, `RANDOMKEY` or `FLUSHDB` are asking every shard | Others wait for a read's hold, and then get `NOTAPPLIED` |
| 16,384 requests are in flight for all connections | Each may have only 4 commands unanswered. Beyond 65,536 requests, commands get `NOTAPPLIED` |
| An eighth of `--memory-mb` is held | Connections that hold over 64 KiB wait, and new commands over 64 KiB get `NOTAPPLIED`, as do all but one `SCAN` or `KEYS` of those that have gathered as much |
| The same, and a client has left over 64 KiB waiting for 2 s, as unread replies, an unfinished command or an open transaction | Such clients are disconnected and logged, the largest first, until under an eighth is held |
| Three sixteenths are held | Commands whose request or reply is large get `NOTAPPLIED`, and ordered pipelines go tag by tag |
| A quarter is held | Every command on keys gets `NOTAPPLIED`. A write whose reply of over 256 bytes arrives then gets `UNKNOWN` |
| A shard's leader is [holding writes back](storage.md#compaction) for its disk | They are tried again until `--hold` has passed |
| A client stops for 30 s while it has replies to read, a large command to finish, or a password to give | It is disconnected |
| A command is over a limit, or over 8 KiB before `AUTH` | It gets an error at once, and the rest of it is discarded |
| Input is not RESP, looks like HTTP, or is a line of over 4 KiB before `AUTH` | It gets an error, and the connection is closed |

## Closed connections

A write whose connection has closed never lands after the gateway's later command on its key. A close travels behind all that the client has sent,
so it may be hidden from when a socket has a backlog of 16 KiB until it is empty, and its input has been calm for two round trips and 1 ms. For that time:

- Other connections' commands wait for this one's writes on their tags: those in flight, and those that are next.
- Its next writes start only once the client has shown that it is still there: its latest replies have reached it and drawn no reset, its input has become calm, or 5 MiB more have come than a closed socket could hold.
- The gateway reads ahead of the commands that it is running: up to 4 MiB, while under a sixteenth of `--memory-mb` is held, and as far as that sign needs, while under three thirty-seconds are.
- The last three bytes of its latest reply wait for the next reply, for calm, or until they are needed to draw that sign.
- With no room to read ahead and no reply to send, its first command goes alone. If that is a write, and another connection may have used its tags meanwhile, it waits for a place in a [reserve](memory.md#a-gateway) instead.
  It gets `NOTAPPLIED` if the reserve stands still for a write's hold, or after 30 s.

So a large write or a deep pipeline starts about a millisecond and two round trips later, and long streams of writes to one key take turns.

A client that ends its input but waits for the replies, as `nc -N` does, looks like one that has closed. Its writes get `NOTAPPLIED` if another connection is heard before they are read,
if they take more than one read (16 KiB), or if they have not started within 100 ms.

A write can still land after a later command where the gateway's kernel has no sign of the close:

| Case | How long |
|---|---|
| The close is on its way, is held back by a proxy, or waits behind packets that were lost or are on a link of under 3 MB/s | That delay |
| A reset is lost, or takes over two round trips and 1 ms | Until one arrives |
| Behind a backlog, the client shuts down only its sending side, which draws no reset, or its send buffer is set to over 5 MiB | Until the gateway has read that far |

## Through another gateway

Another gateway, or the same one after a restart, knows nothing of a write that was given up. But no leader takes a write after its hold, by the cluster's clock, and one that a later write on its tag has overtaken
is [sent back](replication.md#writes-that-were-given-up) to its gateway, which repeats it only for a client that still waits.

| The first client | Its write can still overwrite one that another gateway confirms |
|---|---|
| Got `UNKNOWN` | No. The write's deadline has passed by then, with 50 ms to spare for clocks, unless most of them go back meanwhile. `lost two nodes in turn` comes once its fence is saved, which does as well, and a [stopping](#stopping) gateway's once its attempts have lapsed. Only a reply after the client has ended its input comes sooner |
| Closed its connection, and the gateway had not started the write, however long it stood still | No, from 100 ms after the close has reached the gateway's machine |
| Closed its connection after the write had started, or lost its gateway | Only in the cases below, and for a hold and 0.35 s (2.85 s) from when it started. Wait that out, or write with `IFEQ` |
| Stopped waiting, but its close has not arrived | Yes. Only a write that has waited in the socket of a stalled gateway for a whole hold is refused |

A write that had started is not sent back, or is repeated, if:

- The later write was sent within its leeway, by the two gateways' agreed times. That is 1 ms, plus 0.25 ms for each KiB. Over 16 KiB, or from a gateway of `3913ea9`, it starts from 10 ms or one and a half times the median round trip instead. Once it has been overtaken, twice that delay is added.
- It is a slow script or a large command that is running, and the later write changes nothing, like a `DEL` of a missing key.
- Its gateway has yet to notice the close, as after a stall of its own, or it is in a batch across tags, which has 100 ms more.
- Either gateway, or a node on the way, is of `54dfc73` or earlier. Or the leader is of `3913ea9`, and the write waits there for a lock, the disk or a worker.

A read overtakes nothing. Through another gateway it can miss a write that lands within those 2.85 s, or one in the log of a leader that is cut off, which appears when the cut heals.

## Stopping

On SIGTERM or SIGINT a gateway stops accepting and reading, answers the commands it has read, and exits, within 15 s. Commands that are still held after 13 s get `NOTAPPLIED` or `UNKNOWN`,
except that one across tags may just lose its connection.

With `--successor HOST:PORT`, it first sends that address to the clients that asked for `CLIENT MAINT_NOTIFICATIONS` and give their library's name as go-redis or redis-py,
and serves them for 5 s more.

Any other client sees its connection close, and reconnects. That includes node-redis and ioredis, which ask but cannot move safely. Both would cut a `MULTI` in two. node-redis would lose a `WATCH` or a `SELECT`,
and ioredis would never return to the address that it was given. At any reconnection ioredis loses a `WATCH` or an open `MULTI`, unless it is used as the manual says.

## Speed

[Benchmarks](benchmarks.md) has the whole cluster's figures. Pipelining is what makes a gateway cheap, above all if unordered: without it, most of its
CPU time is in the kernel. At light load it runs on [one processor](storage.md#processors).

One router decides for all connections. When it falls behind, and there are over two cores, the others encrypt and write its frames.

`bench/gateway-cores` gives one gateway 2 cores and then 8, in front of 12 nodes with disks in memory. The load is an open loop without pipelining, of 70% reads of 1 KiB.
These are three runs with `--keys 50000 --duration 3s` and `RATES_8="50000 70000"`, on a virtual machine of 32 cores (AMD EPYC), in ms:

| Cores | Operations a second | Reads' p50 | p99 | Writes' p50 | p99 |
|--:|--:|--:|--:|--:|--:|
| 2 | 15,000 | 1.7 to 1.8 | 11 to 13 | 2.1 to 2.2 | 12 to 13 |
| 8 | 50,000 | 1.4 to 1.6 | 4.7 to 5.7 | 2.1 to 2.4 | 6.8 to 7.8 |
| 8 | 70,000 | 1.7 to 1.9 | 6.3 to 7.5 | 2.7 to 2.9 | 8.7 to 9.6 |

The next command measures a running gateway with 32 connections and pipelines of 1, 32 and 512 commands: 70% `GET` and 30% `SET` of 128 bytes,
on 100,000 Zipf keys, which it overwrites.

```
go test ./internal/driver/gateway -run '^$' -bench Pipeline -cpu 4 -gateway 127.0.0.1:6379
```
