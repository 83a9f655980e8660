# A restart keeps the replicas

## The problem

A node had two ways to stop. SIGTERM is a reclamation notice, so it moves every replica away; and systemd sends SIGTERM
for a restart too. A rolling upgrade would have copied the whole store twice, off each machine and back: 80 TB for
2,000 nodes of 20 GB. SIGKILL moves nothing, but the node's shards wait for an election.

## Options

Seven nodes on loopback, 64 shards, about 22 MB and 42 replicas a node, 1,000 checked operations a second. One node was
stopped and started again at once. The box was busy with other work, so single figures are noisy.

| Signal | Time to stop | Slowest request in each run, ms | Replicas on it a few seconds later |
|---|---|---|---|
| SIGTERM: empty it | 0.7 s | 30, 19 | 23, 25 |
| SIGKILL | At once | 89, 206, 307, 120, 159 | 44, 42 |
| SIGUSR1: hand over leadership only | 0.3 s | 146, 16, 13, 12, 12, 29 | 44, 42 |

No run had an error. The one run at 146 ms is not explained. Emptying looks cheap here only because the node is small and
its link unlimited. Its cost grows with the data, and that of a leadership transfer does not.

## The choice

SIGUSR1, which the unit names as `RestartKillSignal`. `systemctl restart` then keeps the replicas, while `stop` and a
shutdown, which is how Google Cloud preempts, still empty the node. Nobody has to remember a flag.

It needed no new state in the protocol. The node announces itself *at risk*, as it does on a cloud's hint, which already
means "lead nothing, take nothing new, keep what you have". It stops 250 ms after its last leadership has gone.

A *restarting* state, for which the planner would wait longer than its usual 5 s, was left out. A node that failed to come
back would leave its shards short for that long, and a slow restart costs only a few needless copies.

`spotkv wait` asks for 3 s of unbroken health, not one good status, because a status may be 2 s old and so describe the
node's previous run.
