# A broken link to the planner

One link was cut, between the planner and a spot machine. That machine took the next in line for planner, which dropped its reports. Its shards served, but the status
called them unavailable and advised `recover`, and nothing repaired them: three losses, 15 s apart, took one's majority.

| Option | Verdict |
|---|---|
| Whoever gets a report passes it on | Fails when the node is itself next in line. It then plans alone, and has no destination that reports to it |
| Hand leadership to a voter that reaches the planner | The node cannot tell a cut from a dead planner, and the planner would still take it for dead and recopy it |
| **Probe the silent planner through a third machine, and keep it while that works** | Chosen. Both ends count a relayed machine as answering, so nothing moves. A dead planner costs each node two or three probes a second until it is marked gone |

Only the last was built. The simulated test of it found two more faults.

- With a cut one way, the node still heard the planner's pings, and so never suspected it. It now checks a planner that has left a query of the atlas unanswered.
  That takes up to 6 s, in which the planner may already have replaced the node's voters.
- The planner chose a destination that the leader could not reach, and repeated that order for ever. Any cut between a leader and a destination did that. It now tries others first.

A node that reaches only a few machines would look well by relay, and keep replicas that serve nobody. So one that hears half of its cell or less does not use a relay.
