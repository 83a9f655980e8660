# Tests that changed with repairs and the sweep's finds

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| `TestAWavesStandbysAreRebuiltInTheirZone` | 2.2 times the lost bytes may move. In `ce999f9` it was 1.1, with no standby built before the replacements | 1.1, besides the standbys that are back before the replacements. It also runs with little data | Stricter than 2.2 in both old cases. The test itself demands those standbys, and each must move again to fill a replacement |
| `TestPoolAndOneMoreSilently` | Four copies in 10 s. In `ce999f9` it was 5 | 5 s, or the wait and 1.5 times what the sources' links need: about 7.4 s | Stricter than 10. **Weaker than 5**, which [no schedule can meet](../bugs/teams-repair-slowly.md) with teams |
| The model's `settle` | Ends after 70 s without an order | Also waits while replacements are awaited, and counts its limit from then | It promises to outlast every wait of the planner. The checks after it are unchanged |
| The siege `rollOut` | Links that need 90 s for the first machine's replicas | For the mean machine's | A machine may hold nothing, since spread outranks balance. Links were then 728 bytes a second, and one routine copy outlasted the time to heal. The usual seed is as before |
| The simulated disk | A damaged log stayed so until a checkpoint | One without replicas begins afresh | That is the contract, and what the store does. A replica that came later was blank after the next start |
| `TestEarlyStandbyMutant` | Plants the promotion of a standby that is behind | Also takes out the muster's new rule | That rule alone now prevents the stall. The same story must catch it |
| The plant "salvage orders flood a voter" | Caught by `TestSalvagesDoNotJamTheLastVoter`, which stays | By a new test that counts the orders: 263, or 7,004 with the plant | The old story needed reports to fill the link first, and packed ones do not |
| The plant "a standby that is behind is swapped in" | On its own | Part of `TestEarlyStandbyMutant`, with both edits | Its story must still catch it |
| `TestAScatteredCellGainsTeamsAndAnchors` | Four fleets with `-large` | The two whole cells need `-full-cells` | **Weaker in CI**, for its time: each took over ten minutes on a busy machine. Both passed with the change to balance |
