# Hot transactions through 256 gateways collapse on an overloaded machine (open)

**Found by** `test/faults/hot_transactions_many_gateways.py`, at a load of 110 to 190 on 24 cores. It served 0 to 4 a second in three runs of four, where eight clients had got 26 to 120. `d081d96` failed three of three beside it.
On eight cores of its own it passes.

**Cause.** Not traced. By reading: each gateway needs a turn, and the queue of turns is then longer than the hold, so a request's time is over just as its turn comes.

**Left to try.** Refuse a train at once when it draws a ticket whose turn cannot come in time.
