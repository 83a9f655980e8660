# More pairs of fast counters

The plant "a time that two peers move" was caught by `TestTwoFastCountersEndNoLifetimeEarly` in only 4 deals of 6, and an unrelated change of timing let it pass.
The bug shows only if some node asks both fast machines for the time. The test still plays its pair as before, and now seven more. Three or four of the eight then catch the plant.
