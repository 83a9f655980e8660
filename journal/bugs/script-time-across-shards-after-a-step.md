# `TIME` fell by 1.8 s in a script on two shards

**Found by** a model tester of the clients.

**How it showed.** The wall clocks were set back by 2 s, under the same leaders. A script on one shard was told rising times, as promised. One on two shards was not (`time_goes_back_across_shards`).

**Cause.** A shard's clock leaps when the date is set back, so that `TIME` keeps rising. It did so only when a *write* was evaluated. A script across shards takes its time from reads at the leaders, which came first.
The same held for the last time that an earlier leader had logged.

**Fix.** The clock is brought forward for every request.

**Cost.** One atomic load for each read.

**What is left.** [A large step, a change of leader during a step, and cells whose dates differ](script-time-goes-back.md). Scripts that share no key were [mended later](script-time-repeats-without-a-common-key.md).

**Tests.** `TestAReadAtTheLeaderSeesTimeRiseWhenTheDateIsSetBack`, and the script.
