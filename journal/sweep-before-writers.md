# The sweep goes before writers once its debt refuses writes

## The problem

`TestTheSweepKeepsUpWithABusyHashAndRefusesNoWrite` began to fail after a change to the clock that only redrew its seed. The first guess was the new `admit`.
But on other seeds `ce999f9` fails it too, 4 times in 60.

A trace showed why. The sweep and four writers take turns on one hash. The sweep joined the back of the line, and its turn ended after 50 ms. With slow
workers that was two or three steps, which paid 8 KB of debt, while the writers' turn added 15 KB. The debt climbed to its limit, and a write was refused.

## Options

Each ran on seeds 1 to 200 of that test.

| Option | Seeds with a refusal | Writes in 3 s |
|---|--:|--:|
| As it was | 11 | 156 |
| Past half of the limit, the sweep's turn has no time limit | 2 | 157 |
| **That, and it then joins the head of the line** | 0 | 155 |
| That, and it joins the head whenever it is in debt | 0 | 147 |

Half of the limit is where large writes are already refused, so from there on a writer gains nothing by going first. Below it nothing has changed.
The turn still ends when the debt is back under half, or when the garbage that was found is gone.
