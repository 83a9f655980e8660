# Teams in replication

**Problem.** Two things got worse once a node's shards share their prompt voters.
When one of those stands still, every write of the node waits to be hurried to the lazy voters, three medians later.
And when one dies, some 220 shards need a leader, while a node began one campaign at a time, over 1.6 s.

## A late voter

The first write that is hurried marks the voters that kept it waiting. All of the node's shards then take another voter, from the same zone if there is one, until the late machine acknowledges anything.
In `TestWritesGoAroundAStoppedVoterAtNoCost` a write beside a stopped voter takes the three steps that it takes in the calm, and took four.

| Option | Why not |
|---|---|
| Add the stand-in and keep sending to the late one at once | A frame more for each write, just when processors are short |
| Feed the late one through its stand-in | It serves its zone's reads, and would lack up to 250 ms of entries when it wakes. Its entries wait at the leader instead, and leave when it answers. They cross the zones twice meanwhile |
| Stay away for a while after it answers | Gateways would go on polling it for values that it lacks. A machine that stalls again and again says that it is slow, which everyone sees |

## One turn for a team

Campaigns, handovers and promotions are paced by turns, so that a lost pool does not flood the network. A turn now takes up to 64 shards of one team, and 16 for handovers, which pause writes.
Their messages are made in one step, so they share a frame for each peer and one sync. A campaign that a request starts takes its team along.
In `TestCampaignsTakeTurnsUnlessARequestWaits`, 320 shards have all campaigned within 165 ms of the verdict.

A message kind that lists shards was not built. It would save some 20 bytes a shard in a frame that is sent anyway, and need a format and a second path through every rule of voting.

## Anchors

An on-demand voter campaigns after the spot voters, succeeds a leader only if no spot voter stands as high, and is prompt only if the spot voters cannot save a write without it.

## A hot key's value stays in its zone

**Problem.** In the simulation's shop, 105 of an operation's 1,490 bytes between zones were values. While a write to a key is on its way, every voter attests to it, so only the leader's own value could settle a read.

The leader's answer already says how far it has applied. A gateway now takes any value that is no older, on the same terms as the leader's, and the leader sends its own only if the zone's voter may be behind that.
Four seeds went from 1,517, 1,474, 1,518 and 1,460 bytes to 1,439, 1,467, 1,465 and 1,451, with the same p99. The share of writes in a run moves that figure by about 25. An older gateway needs a second try for such a read.

The new timing showed an old gap. A read whose voter was waiting for its disk, and whose leader died just after attesting, asked nobody else for the value, and took 21 ms. The last try now asks every voter.
