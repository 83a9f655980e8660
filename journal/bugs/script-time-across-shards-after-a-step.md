# `TIME` fell by 1.8 s in a script on two shards

**Found by** a model tester of the clients.

**How it showed.** The wall clocks were set back by 2 s, under the same leaders. A script on one shard was told rising times, as promised. One on two shards was not (`time_goes_back_across_shards`).

**Cause.** A shard's clock leaps when the date is set back, so that `TIME` keeps rising. It did so only when a *write* was evaluated. A script across shards takes its time from reads at the leaders, which came first.
The same held for the last time that an earlier leader had logged.

**Fix.** The clock is brought forward for every request.

**Cost.** One atomic load for each read.

**What is left.** [A large step, a change of leader during a step, and cells whose dates differ](script-time-goes-back.md). So are two scripts that run at once and share no key, if one spans shards: they can be told the same time.
No fix was built for that. Such a script's time is one shard's reading, and the other shards hear of it only when it commits. To keep them from giving it meanwhile, all their scripts would have to wait for that commit.
A rate limiter is safe, since its calls share a key.

**Tests.** `TestAReadAtTheLeaderSeesTimeRiseWhenTheDateIsSetBack`, and the script.
