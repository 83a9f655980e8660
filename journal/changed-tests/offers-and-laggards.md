# Two tests that depended on a seed's course

**`TestOffersDoNotJamTheRescue` also runs on thinner links.** Its plant lost 78 of 400 shards at 200 kB/s until 96f293ea, and none after.
That commit is about former selves, so it seems only to have shifted the run; that was not traced. The pacing of orders does not stand in for that of offers: without both, none is lost either.
The plant still loses 33 shards at 150 kB/s and 134 at 100 kB/s, and the true code none. The test now requires all three rates.

**`TestSeeds` need no longer reach "a standby that is behind is ordered to replace a voter that is needed".** It became rarer, but not unreachable.
Of the 1,368 seeds, 212 tell stories and begin with standbys on. At 54543f47 five of those reached it (141, 381, 850, 1116 and 1269). Now the first three no longer tell its story.
The other two are in the last round, which a failure in an earlier one skips.

`TestStandbyStories` tells that story directly, and already fails unless each of its seeds reaches the hazard, as for the standby that is outrun. The drawn seeds still tell it too.
