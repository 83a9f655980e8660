# A review of users, the gateways' secret and following

This review is model-made, by a tester that wrote none of the code. It used real processes on one busy machine, and Valkey as the source.

## Found and fixed

| What happened | Cause | Now |
|---|---|---|
| `--compare` of a server that was never copied said that no key differs. `--cut-over` then stopped another server's writes, and opened the cluster with that one's keys | The plan's addresses outranked the one that was named, so correcting a wrong address changed nothing | The named server must be in the plan, share its stream, or point to one of its servers |
| A cut-over was killed while it opened the shards, and the source was let take writes again. A second run reported success without those writes | It never looked at the source | It requires the fence to stand, or `--writes-stopped` |
| The gateways' secret shut an empty cluster with `--follow`, and ended a follow with `--abandon` | Those were ordinary writes | They need a flag that the transport refuses from that secret |
| On a full cluster the follower showed only a rising lag | It retried in silence | It names the cause |

`test/faults/imports/follow_mistakes.py` and `granted_only.py` check the first three. Refusing the secret only in the command was rejected, since that binds no other program.

## Left as it is

- A fence that is lifted and raised again by hand between two runs is not noticed. The source's offset cannot tell, since pings and expiry move it.
- A killed cut-over leaves both sides refusing writes until it is run again, which may compare everything anew.
- `GEOSEARCHSTORE` is run again in the cluster. `STOREDIST` differed in the last digit, and `ANY` chose other places. The comparison named both keys.
- `spotkv dev` takes a minute to give up on a directory that has lost too much. With every file garbled it logs errors, and starts empty.

## What held

| Tried | Result |
|---|---|
| Commands drawn from the manual's grammar, as six kinds of user, on both ports: plain, in `MULTI`, under `ONCE` and from scripts (`rights_of_every_command.py`) | 23,300 sent and 6,877 served, with no read or write beyond a right. The control, with all rights, saw both |
| Forged lines of rights, another's `EVALSHA` and token, listings, events, `AUTH` while subscribed, a user that is off, rights lost while blocked or queued | Each refused or left out |
| 300 reloads under deep pipelines, while 2 shards became 177 | 502,200 replies, none with another's value |
| The gateways' secret with `init`, `drain`, `recover`, `growth`, `standbys`, `backup`, `export` and `node` | Refused. `status`, `wait`, `locate`, `restore` and the Go client work |
| Just after the fence: the cut-over or the follower killed, an interrupt, the master killed, a `FAILOVER` | 15 of 15 ended with equal digests |
| `FLUSHDB`, also in `MULTI`, and about 45 unusual writes | Equal, but for the two above. `SWAPDB` stops the follower by name |
| A cluster that fills, and then gets machines | No cut-over meanwhile, and equal afterwards, in 2 of 2 |
| `spotkv dev`: 7 bad flags or ports, a second process, one or two nodes' folders deleted, one garbled, a pause of 62 s | A clear error within a second, or every key |
