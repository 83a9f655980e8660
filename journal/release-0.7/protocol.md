# The cluster protocol

How nodes, gateways and commands talk. The encodings are in `internal/base/wire`, and the sockets in `internal/driver/transport`.
One TCP connection serves a pair of processes in both directions, and a poll may take a [short cut](#datagrams) beside it. [Snapshots](snapshots.md) have connections of their own.

## Versions

Each end opens with the oldest and the newest version that it speaks, and the newest that both speak holds. If there is none, both log
which side to upgrade.

| Change | How | What an older build does |
|---|---|---|
| A field of a header, `ShardMessage`, `Request` or `Reply` | Add it last in `append` and `read` | Skips it. Its own messages read as zero there |
| A `ShardKind` | Add it above `unknownShardKind` | Drops the message |
| A `Status` | Add it last | Takes it as uncertain |
| A control message, or a field of one | Add it last in `controlTypes`; fields are CBOR | Drops or skips it |
| A new list in a frame | A new section, of records | Skips it |
| Anything that must not be ignored | Raise `wire.Spoken`, or wait for the cluster's format | |

A new kind of log entry is written only once `replica.Host.Format` has reached the format that adds it. So is a new field of the manifest, a replica's state or
the node's identity. An older build refuses those as a later release's, since it would lose the field when it next writes. For the same reason no stored field is ever removed.

A snapshot's request names the receiver's range of versions, and the newest [table format](storage.md#versions) that it takes. The sender answers in the newest version that
both speak, or refuses and says why. The receiver's own messages are the same in every version. Tables that are too new for it are sent as plain rows, which costs the sender two passes over them.

`go test ./test/upgrade -upgrade` upgrades two clusters under checked load, while pools are reclaimed and snapshots cross in both directions. One goes from the last
release, built from the git history, to this tree. The other goes from this tree to a release with new fields on the wire, a new kind of entry and new snapshot versions.

A message is a *record* (`codec/record.go`): a bit for each field that is not zero, then those fields. A frame's header is written as its
difference from the last on the connection, so the cluster, sender, boot and receiver are said once. A frame costs 6 to 8 bytes beyond its
messages, four of them a checksum.

## Compression

A frame of text that a node or gateway sends to a node in another zone is compressed with a fixed Huffman code (`wire/compress.go`). JSON shrinks by about
a third. Other values are recognised from 24 of their bytes and left alone, as are replies to gateways, large messages and snapshots.
No byte's cost depends on any other, so lengths under TLS do not show whether one text repeats another.

## Large messages

A request, reply or append of 32 KiB or more travels in pieces of 16 KiB. Any request within the limits works on links
that can carry it within the gateway's `--hold`: once to the leader, and from there to four followers and the standby. It normally crosses each link once.
On links under 100 Mbit/s that takes `--link-mbit`, without which a full link can cause elections.

| Rule | Why |
|---|---|
| Small messages go before the next piece, and the kernel holds at most 32 KiB unsent | Pings and other keys do not wait |
| The oldest large message takes turns with the one nearest its end | None starves, and none waits for a larger one |
| A shard's appends stay in order | A follower would reject the later one. So writes to that shard do wait for a large write |
| A piece is a sign of life, which a node answers as it would a ping | A full link makes nobody look dead |
| Where `--link-mbit` is under 100, at either end, pieces leave at 15/16 of it | The link's queue would hold pings up for longer than anyone waits |
| A large write that did not succeed is *offered* without its body, and sent again only on the answer `Wanted` | Refusals cost no bytes, and a write that has been applied is answered at once |
| An overdue request that is large, or may have a large reply coming, is not repeated. An *inquiry* follows it, behind the request and the reply | Only the answer `NotHeld` shows that one was lost |
| A leader waits for a large write until its deadline | To give up would have it sent again |
| A probe for the end of a follower's log carries no large entry | Raft repeats probes |

A large write can still cross a link twice:

- Its first attempt carries the body, so a refusal wastes that crossing. So does a later one if the leader becomes busy between `Wanted` and the body's arrival.
- A follower that lacks an earlier entry, without its leader knowing yet, rejects the large one and is sent it again.

A write that [goes round](#partial-partitions) its leader crosses one more link, also for a moment after that partition has healed.

Large messages that wait to leave, and those that are arriving, each have a share of `--memory-mb`. One more than fits is lost, and sent again.
Small ones always pass.

## Partial partitions

No request fails while the gateway can reach a voter that can reach a majority. A link counts only if it works both ways.
There are these exceptions:

- A request that needs two voters to reach the leader finds the second by chance, and one whose only way is a voter that joined during the partition may not find it.
- Calls just after a partition heals can still fail early.

| Cut | The way round |
|---|---|
| Gateway from the leader | It asks another voter, naming the leader as suspect. If the leader answers that voter, the request is passed on. If not, there is an election |
| The same, and that voter from the leader | After 400 ms without a leader that answers it, a voter that hears a majority passes requests to another voter |
| Gateway from the planner, or planner from the leader | The gateway follows the voters' word. With no usable route it asks the cell's machines in turn ([routes](routes.md)) |
| Leader from a majority | It steps down |
| Every voter with the latest entries from a majority | One is [elected through a third](replication.md#elections), gives that its log, and makes way for it |

A request that is passed on carries its *trail*: the gateway's session, and the nodes that it went through. The reply follows the trail back, so
no node remembers anything. A node either answers an attempt or passes it to one other, so a refusal still means that the attempt never
takes effect. The session stays the same, so a write applies once (`replica/forward.go`).

## Connections

The first frame for a peer dials it. A process has at most 32 dials and handshakes under way, and a dial that gets no answer in 100 ms no longer counts.

| Trouble | What the sender does |
|---|---|
| A dial fails | It drops that peer's frames for about half as long as the peer has been failing. However many machines are dead, a process settles at two dials a second for all of them (`transport/outages.go`) |
| The peer is back | The wait ends when the peer speaks, when others bring news of it, or when another peer is back from an outage of like length |
| One connection's retransmission times out, after 200 to 400 ms | It dials a second one, once, which takes over if it is ready while the first is still stuck (`transport/stuck.go`) |
| Several time out | Nothing: that is congestion, or dead machines |
| Sent bytes go unacknowledged for 2 s | It closes the connection |

`spotkv_connections_closed_total` counts a connection that was replaced or closed so as `stuck`.

## Datagrams

A frame that holds one poll, or the answer to it, goes by UDP if it fits 1,200 bytes. Its header is the difference from the first on the connection that named a receiver. Over TCP each answer on a quiet connection would draw a bare acknowledgement.
It goes to the node's own port, and is sealed with a key from the connection's handshake (`transport/datagrams.go`). Only Linux sends datagrams.

| Rule | Why |
|---|---|
| A gateway first sends an empty datagram, and polls this way only once that is echoed. It tries again after 1 s, and then up to every minute | Where UDP is blocked, or the node is of an earlier release, all goes by TCP |
| One datagram at a time awaits its answer on a connection | A busy or congested pair has TCP's flow control |
| One that is unanswered after 200 to 400 ms is sent again by TCP | A lost packet costs little more than it would there |
| An answer goes to the connection's host, at the port that the datagram came from | A datagram that is copied and sent first from a forged address cannot aim it elsewhere |
| While a frame on the connection is unanswered, each datagram counts towards the check for a [stuck](#connections) one | The node looks well, so nothing else would try the connection again soon |

## A request under which nodes fail

If two nodes go silent in turn while they have a request, its next attempt names them. A leader to which both have gone silent too, since the request began, refuses it,
and it is not sent again. A read gets `NOTAPPLIED` at once. A write gets `UNKNOWN` once its [fence](replication.md#writes-that-were-given-up) is saved, or else at the end of its hold, since a node that was only slow could still take it. So one request cannot take a shard's majority. Other requests that
were at both nodes fail with it.
