# A lesser secret for gateways

**Problem.** Every gateway and Go client held the secret that can drain, fence and rebuild. Those run beside applications, where a secret leaks most easily.

## The key

| Option | Outcome |
|---|---|
| A second secret, in a second file on nodes | Not built. There would be two things to hand out and rotate, and its holder could not tell a node from another holder |
| Certificates with a role, signed by the cluster's key | Not built. Each gateway could have its own, but revoking one needs a list on every node |
| **A second key derived from each line, with the public half of the first** | Chosen. Nodes need no setting, and a rotation keeps its three steps |

The cost is that the gateways' secret cannot be revoked without rotating the cluster's.

## What its holder can do

The transport judges each frame and datagram before it makes a route or delivers anything, so no state machine knows of roles.

- **Kinds of message are allowed by a list,** and for two of them the fields. `Describe` can pledge a machine to a founding, and `Ping` can carry a clock or an address to dial.
- **It cannot speak as a node.** A connection becomes the route to whichever id its frames name, so even a ping would have taken over a node's traffic. Asking the roster was rejected: it does not know other cells, or nodes yet to join. Nodes' ids were always odd, so all others now take even ones.
- **It cannot reach another gateway.** It may send no reply, and no request with a trail. Whoever dials takes only the cluster's key, and a datagram's key comes from such a connection.
- **It cannot shut or open a shard.** The transport reads no body, so such a request carries a flag that it judges, and without which the shard refuses.
- **It opens no connection for copies,** which also carry the tasks of backups.

ce999f9 does not know the key, and refuses it. An old program takes the line for an ordinary secret, which nobody accepts. Both were tried on real processes.
A gateway with this secret then made 4,915 calls in two runs, through a frozen node and a killed one, with no error and no refused message.

## Limits

It can change all of clients' data, restore a backup, and overload nodes. It [once could do more](bugs/gateways-secret-reached-too-far.md).
`test/mutants/access_test.go` plants the bugs, and `test/faults/access/granted_only.py` runs the commands. The simulation has no handshake, so it covers none of this.
