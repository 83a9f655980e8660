# Packets no larger than every path carries

**The problem.** A machine with jumbo frames, on a path that silently drops packets over 8,500 bytes, passed every handshake and ping.
Each connection died at its first large message and was dialled again. After 50 s the machine was `up`, and 4 of 12 shards had a standby.
If it was the planner, the status advised a recovery. A model-made review of public incident reports found it.

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Pad the greeting to a full packet, so that the machine looks dead | Connections that are open already and carry nothing large stay up, so the planner goes on choosing the machine. A fault between two zones would become a partition |
| Pad the pings of a probe too | Every alarm would send a full packet from each machine to one that may be congested. Older releases would not pad their answers |
| Count connections that time out, and have the machine declare itself ailing | The end that times out is not the one at fault, dead peers time out too, and the machine is lost though it could work |
| Dial again with small packets after a timeout | The dialler does not see the other end's timeouts. Each pair of machines would stall for 2 s once |
| The kernel's `tcp_mtu_probing` | It is a setting of the machine, not of a socket, and by default waits longer than a connection for frames lives |
| **Set the listener's `TCP_MAXSEG`** | One call, and nothing to detect. It binds both directions, and a node accepts every connection, so gateways and commands of any release follow. The machine simply works |

The default is 1280 bytes, the least that IPv6 allows, which datagrams keep to already. 1500 would save 1% more, and fail in the common tunnels.
Loopback is left alone. `--mtu` raises it for a network that is known to be sound, or lowers it.

**Result.** In `test/faults/network/large_packets_lost.py`, both as the fullest machine and as the planner, all 12 shards stay healthy with their standbys, a dead
machine is replaced, and none of 1,716 writes fails.

**Cost.** One TCP stream through a 750 Mbit/s `tbf` queue with an MTU of 9001, on a busy machine, three runs each. CPU is that of both ends, in a Python script.

| Segmentation offload | Full packets | 1280 bytes |
|---|---|---|
| On | 744 to 745 Mbit/s, 0.65 to 0.92 CPU-s a GB | 710 to 711 Mbit/s, 0.65 to 0.90 |
| Off | 743 Mbit/s, 1.9 to 2.3 | 275 to 295 Mbit/s, 20 to 21 |

So it costs 4.6% of a link with jumbo frames. Snapshots are paced to 91% of a link, which still fits. Linux has the offload on by default, in software
if need be; a real network card was not measured, and will lie between the two rows. The overlay between the simulator's boxes pays for each packet, so nodes there keep its full size.

`scenarios/bandwidth.yaml`, a wave on narrow links with the default, held all ten limits in one run.
These ran on a machine with a load of 40 to 60, where both scenarios miss their limits either way:

| Scenario | `--mtu 9001` | Default |
|---|---|---|
| `calm-packets`, packets an operation, two runs each | 8.35 and 8.32 | 8.63 and 8.59 |
| `move-large`, CPU for a MB moved, one run each | 5.0 ms | 8.9 ms |

The second row may be noise, or the kernel's smaller batches on a slow link. It should be measured again on a quiet machine.

**Limits.** A path that drops packets under 1280 bytes is still unseen, until `--mtu` is lowered. A node of `ce999f9` accepts connections with full packets until it is upgraded.
