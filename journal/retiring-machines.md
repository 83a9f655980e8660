# Retiring a machine before it is ended

## The problem

The autoscaler [ended machines that held replicas](bugs/autoscaler-ends-filled-machines.md). Seconds pass between its look and the cloud's act. In those, a dead machine can return, a drain can be called off, or a wave can send a rescue to a draining machine.

## Options

These were weighed by argument. Nothing was timed.

| Option | Verdict |
|---|---|
| Look again just before the cloud's call | The call itself may take seconds, and AWS's driver makes two |
| Fence the machine, as `recover` does | The tester's advice, and my first plan. But a fenced node sets its data aside and joins again as a new one, on the very machine that is being ended. Fenced ids also stay in the atlas for good, and a wave has 500 |
| Make the drain final, on the node's own disk | It cannot reach a dead machine. A draining machine also takes rescues, by design |
| Retire the node's id | A machine that was dead since it rebooted often returns with an empty disk, and so with a new id |
| **Retire the name, in the cell's row of the atlas** | Chosen. Every planner, leader and seed has the atlas |

## How it works

The planner adds the name to its row, and tells every cell. Each node marks its records of that name `Retired`, which nothing clears. Such a machine has no horizon, so no planner or leader picks it, and it refuses any copy itself.
A seed lets in no new node of that name. Only then does the autoscaler get a new status, and ask the node.
The planner leaves out a live machine that has a replica, and every live one while a shard wants a rescue.

The row drops the name 15 minutes after the last order. A node that has heard stays retired, since that is on its disk.

**What remains.** An autoscaler whose whole machine is frozen for 15 minutes between its check and its call could end a machine that has returned since. A pause of only the process ends the round instead.
Names that stay for good would close that, but the atlas is on every node and would grow without bound.

## Wrong guesses

- At first a new node of a retired name was to be let in, and retired at once. With a cloud that reuses names, each successor would be ended, renew the entry, and so doom the next.
- The simulation then showed the same loop at the entry's end. The seed had the new row and let the node in, and a peer with the old row marked it. Marking now ends a minute before the door opens.
- I took the order to be safe whatever the machine held, since at worst it would be drained. A model tester showed otherwise. The autoscaler retired a drained machine on a status that was 9 s old, and a wave had begun to send it rescues.
  It refused the rest, and 4 of 8 shards were lost, where 0.10 lost none (`retirement_stops_a_rescue`). So the planner now decides, in the same step as it retires (`TestAMachineThatAWaveNeedsIsNotRetired`).
