# Checking histories across keys

## Problem

Each key's history was checked alone. That cannot see half of an `MSET`, write skew or a pipeline out of order.

## Two checkers

| | The simulation (`check/serial.go`) | The audit (`appends_test.go`, `bank_test.go`) |
|---|---|---|
| Method | Searches for one order that explains every reply | Reads the order of writes from lists that only grow, and looks for a cycle. Reconciles accounts with receipts |
| Takes | Any command with a model: deletes, renames, blind writes, expiry, `WATCH` | Appends and reads; transfers |
| Costs | Exponential in the calls whose outcome is unknown | Quadratic |

Deletes, absent keys and moved collections are where locks go wrong, and a list that only grows has none of them. So the simulation searches, and keeps each history short by moving to new keys.
The audit shares no code with the product, and a second method is a check on the first.

## What went wrong

- **The search had no bound.** One sweep grew to 16 GB and was stopped. The likely cause is that, after one wrong choice among answered calls, it tried every order of the unknown ones before going back.
  It now allows first none, then one, then more of the unknown calls that no reply shows. With longer pipelines than before, 3,500 seeds on 8 threads peak at 1.9 GB, and none was inconclusive.
- **The model was wrong once.** It took a `SET` whose expiry had passed for a change to a watched, absent key. That failed 2 of 22,882 seeds.
- **The limit of 2 s was first counted from the start of a pipeline.** Seven contended transactions in a row passed it in 4 of 34,522 seeds, none taking over 0.8 s. Each call now has it from its turn.
- **A lock outlived its gateway in 1 of those seeds.** An errand for another cell went to any machine in the atlas, which goes on listing the dead. With half of each cell dead, 17 of 100 runs failed.
  Choosing among the machines that the row counts as staying left 1, and among its first eight left 2, since the row can be stale. Sending one copy to the row's writer as well left none.
- **No pipelines were ever merged,** with two connections on each gateway. A story now has six.
- **Random faults hardly meet a decision.** A leader that sent commits from a record that was not yet saved got past a reading of the code, and showed in 1 of those 22,882 seeds.
  So a story now waits for a step to leave its gateway, and then holds back requests, replies, errands or appends, each by chance.

| Planted bug | Seeds of a sweep until it is caught | Runs of the story that catch it, of 60 |
|---|--:|--:|
| Commits from a record that is not saved | Over 1,000 | 29 |
| A release after a decision that got no answer | Over 1,000 | 12 |
| No horizon | About 700 | 9 |
| A commit record that is forgotten early | About 700 | 23 |
| Locks that a checkpoint forgets | About 700 | 8 |
| `NOTAPPLIED` for a decision that got no answer | About 360 | 32 |
| *Release* from a home that may still decide | About 180 | 14 |

Bugs in locking need no such aim: in two runs each was caught within 400 seeds, and most within 30, because the clients start in volleys.
The audit was shown to bite once, with the second round of reads taken out: 326 reads of the accounts had the wrong sum, and 31 rounds of lists had a cycle.

## Reading the protocol

A model-made review of the written protocol, before the code, found no counterexample to locks, decisions, the horizon or forgetting. It did find what lies beside them: the shard's row of counts, which
no lock covers; stamps from the home that could collide in another shard; replies that change nothing and still need a decision; and steps that would wait behind a fence that waits for their locks.
