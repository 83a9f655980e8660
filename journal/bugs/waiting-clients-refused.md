# Clients that waited for their replies were refused by the million

**Found by** `overload_reads`, which release 0.9 passed.

**How it showed.** 2,000 connections each kept a pipeline of 16 going. 0.10 served 16,400 commands a second and failed 1.2 million in 20 s. 0.9 served 21,700, and failed none.

**Cause.** There were three, and a fourth part of the lost rate.

1. With over 16,384 commands in flight, a connection took only four at a time. 0.9 merged those into trains. 0.10 runs so short a pipeline in rounds, with a call for each command.
2. A job that met nobody left the yard at once, ahead of the trains that waited. Later jobs then needed new trains, each behind the last. The median pipeline took 1 s, and the slowest 4.
3. The intake went on refusing for as long as it had refused anyone, and these clients came back at once.
4. Compression takes 16% of the nodes' time here. That is [by design](../compression.md), and stays.

The first guess was a jam of trains. Switching that rule off changed nothing.

**Fix.** Long pipelines wait whole for a turn. While much waits in the yard nobody passes, and a train of 64 members is full at 2,048 requests.
A member that is nearly out of time is refused before its train leaves, and so spoils it for no other. Only [newcomers](../one-admission-control.md#who-is-refused) keep an overload going.

| One run each | Commands a second | Failed |
|---|--:|--:|
| No passing in the yard | 16,700 | 28,768 |
| That, and trains of 2,048 | 32,600 | 27,739 |
| Turns alone | 18,400 | 0 |
| All three | 31,100 | 0 |

**Cost.** A pipeline is refused later than in 0.10, after up to three quarters of its hold.

**Tests.** `TestLongPipelinesWaitWholeForTheirTurn`, `TestRefusalsDoNotKeepAnOverloadGoing`, `TestCallersThatWaitForRepliesAreServedAgainAfterAnOverload`, `TestABacklogOfPipelinesSharesItsCallsAndIsServedInTurn` and `overload_reads`.
