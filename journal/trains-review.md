# An attempt to break trains and scripts across tags

This is a model-made review, by a model that wrote neither. It ran real processes on a busy machine, at about 1,000 requests a second, and judged answers and stuck keys.
**It found no lost, doubled, torn or misordered write, and no key that stayed locked.** It did find two ways in which healthy work failed.

## Finds

| What happened | State |
|---|---|
| In an upgrade, old gateways starved new ones: 208 commands failed in 15 s, against none with either release alone | [Mended](bugs/old-gateways-starve-trains.md). On four hot keys, one old gateway among four still cuts the total to a fifth or a seventh. That is about the old release's speed |
| A script whose undeclared key was in a silent shard held its other keys. Other clients got 518 calls through in 12 s, and 4 failed | Mended: 6,318 and none. The check is `stray_to_an_away_shard` |
| `TIME` did not rise in 3 of 1,200 scripts that declared no key | The manual now limits that order to the shards in `KEYS` |
| A dead gateway's script on 300 kB kept its keys for 2.1 s, against 0.5 s for an `MSET` | It is the patience for large images, which `ce999f9` has too. The manual now says so |
| By reasoning only: a backup could count on a try in a parked shard, which was recalled after the backup had ended | The backup now waits until that try is frozen or settled. A unit test covers the rule. No run showed the bug, which needs the home's probes to be lost for a whole backup |

For the last, refusing every copy with such a try would have been simpler. But a parked shard would then be missing from a partial backup whenever the train's home was.

## What held

`test/faults/transfers_in_trouble.py` moves money by `MULTI`, `WATCH`, `ONCE` and seven scripts, beside `LMOVE`, expiring keys and plain pipelines, through 4 to 12 gateways.
Each write adds its name to its accounts' lists. One order must then fit those lists, every reply, each connection's order and real time.

Twenty runs held, with about 740,000 answered requests, 2,100 pipelines that a gateway's death cut short, and 192 restored backups. In all but two, gateways were killed or frozen for 0.3 to 10 s throughout.

| Other faults | Runs |
|---|--:|
| Leaders killed or paused | 3 |
| Waves, with notice and without | 2 |
| A shard away, and a gateway killed at that moment | 2 |
| Parking, of the only cell or one of two | 5 |
| Full disks, once with leaders killed too | 3 |
| An upgrade from `ce999f9`, with gateways of both releases | 3 |
| Every node killed at once, 11 times | 1 |
| Only backups | 1 |

Ten more runs ended on mistakes of the check itself, such as using `ONCE` before a gateway knew of the new format.
It caught each of three planted bugs in its first run: a shard that vouches for a try it lacks, unchecked reads, and a backup that trusts the home's try alone.

`batches_as_valkey.py` compared 140,000 replies of random pipelines and scripts with Valkey's, and none differed.
Single trials found nothing in: write skew through undeclared keys, leases, one token through two gateways, `PUBLISH` and `BLPOP` behind a dying gateway, late writes of closed connections, and settings that might leak between a batch's scripts.

Cut networks, power losses and wrong clocks were not tried. Prefixes were not judged while shards were parked or full, where a refused command may leave a gap.
