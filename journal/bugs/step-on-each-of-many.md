# A script across tags that took one step on each of many collections was never served

**Found by** a model-made test of clients and connectors (`test/faults/transactions/step_on_each_of_many.py`).

**How it showed.** One `ZPOPMIN` on each of 40 sorted sets got `NOTAPPLIED`, and took 15 s with a longer hold. Before `54dfc73` it had taken 0.3 s. A push and a trim on each of 200 lists or sorted sets had never been served.

**Cause.** A run ends at the first node of an order that its image lacks, so each collection took rounds of its own. And `54dfc73` set all the rounds so far against each collection's size, so once one had been fetched whole, every later one was.

**Fix.** Once a script has given one command to three keys and lacks a node, the run that is thrown away also tries that key's latest steps on every declared key, so one round fetches for all (`command/readahead.go`).
A collection is fetched whole by its own rounds, and its share of their cost (`command/gaps.go`). In a test, the 40 pops went from 175 calls and 385 MB to 37 calls and 0.5 MB. All three scripts take under 0.3 s.

**What else was tried.**

- Trying only the failed command. `LTRIM` without its `LPUSH` touched nothing, and took 424 calls.
- Trying only keys that the script had not used. Nine passes over 150 keys took 1,226 calls, where they now take 55.
- Never counting guesses toward a whole fetch. Ranges at other ranks in each of 40 small sets took 394 calls, where they now take 99. They count while all such collections would fit.

**Cost.** Guesses may fill half of the 12 MiB. A script on a few collections may take more calls: nine ranges in each of three sets take 54, and took 34.
Steps at other places in each of many large collections still take rounds for each, and more than before: 294 calls and 29 MB for 30 sets of 10,000, against 141 and 92 MB ([open](pops-across-tags.md)).

**Test.** `TestAStepOnEachOfManyCollectionsTakesFewRounds`, `TestSeveralPassesOverManyCollectionsTakeFewRounds`, `TestALoopThatEndsEarlyHasRoomBesideTheGuess`, and the script.
