# Bare acknowledgements, and what a lost packet costs

A cell of 125 nodes and 256 gateways on 16 boxes sent 11.7 packets for an operation, but only 8.0 frames. There a packet is most of the cost.
By arithmetic, an operation has 2.4 exchanges between a gateway and a node, and a pair has about three a second. So nine answers in ten find no
request within the 40 ms for which Linux lets an acknowledgement wait. That makes 2.1 of the 3.7 other packets, and 1.9 of those follow polls.

## Options

| Option | Verdict |
|---|---|
| Let the acknowledgement wait for the next request, with `TCP_DELACK_MAX_US` | No. That only lowers the limit, and the wait would have to outlast the node's retransmission timer. Not run |
| Fewer gateways, so that pairs are busy | It works, but is the operator's choice |
| Every small frame by UDP | No. A write or an append that is lost, or passed by a later one, would need timers and order of its own |
| QUIC | No. It acknowledges too |
| **A lone poll and its answer by UDP, beside the connection** | Chosen. The answer is the acknowledgement, and a poll is safe to repeat |

[An earlier entry](fan-out.md) put UDP aside because it needs encryption and congestion control. The key comes from the connection's TLS session.
One datagram in flight for a pair needs no congestion control, and all else takes the connection.

## Counts

48 spot nodes and 24 gateways on one box, as `scenarios/cell-storm.yaml` without its limit between zones. Other work overloaded the box, so only the counts mean anything.
Idle traffic is a large part of them at these rates.

| Operations a second | Packets an operation: TCP alone | With datagrams | Frames, both |
|---|--:|--:|--:|
| 1,300, in turn | 15.8 | 14.0 | 11.6 |
| 1,000, side by side | 20.0 | 18.1 | 12.1–12.2 |
| The same, again | 20.3 | 17.4 | 11.9–12.0 |

Side by side, CPU for an operation was the same within 1%: on one box a packet that wakes nobody is cheap. The gain is for networks that charge by the packet.

The first design did not send a lost datagram again, since a late poll is hedged anyway. But hedges are rationed under congestion, just when packets are lost,
so such a read could wait half its hold. It also let any answer to a poll return by UDP, and then nobody would have missed a lost one. Both were found by reading. A [second reading](socket-to-step.md#a-second-reading-of-the-datagrams) found two more.

## A lost packet

It holds its connection up for at least 200 ms. Linux 6.15 lets a socket lower that, with `TCP_RTO_MIN_US`. We left it alone, and did not measure it:

- The timer must outlast the peer's delayed acknowledgement of 40 ms, or both must fall, which makes more bare acknowledgements.
- A quiet connection's estimate of the round trip is old. When queues jump to 100 ms, as in a silent loss, a lower timer sends every frame twice. That is one more reaction to lateness.
- The cell on 16 boxes lost no packets.
