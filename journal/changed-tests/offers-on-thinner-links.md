# A test that depended on a seed's course

**`TestOffersDoNotJamTheRescue` also runs on thinner links.** Its plant lost 78 of 400 shards at 200 kB/s until 96f293ea, and none after.
That commit is about former selves, so it seems only to have shifted the run; that was not traced. The pacing of orders does not stand in for that of offers: without both, none is lost either.
The plant still loses 33 shards at 150 kB/s and 134 at 100 kB/s, and the true code none. The test now requires all three rates.
