# Waiting for a key

## The problem

Sidekiq accepted jobs and never ran them, for want of `BRPOP`. The targets were a wake-up within two writes' time, 20,000 jobs a second on one queue, and a tenth of a core for 10,000 idle waiters.

The roofline for a job is two saved writes, the push and the pop. They need not follow each other: a pop that is behind its push in the log is saved only with it.
So the least delay is one write and one round trip. One queue's rate is bounded by its leader's loop, which evaluates both.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Gateways poll | 10,000 keys at 10 ms are a million reads a second |
| The leader keeps the pop, and runs it when a job comes | Saves the round trip. But it can give a job to a client that has left, and a write would stay open for minutes and hold back its gateway's floor |
| Waiters are rows | Each wait and each timeout is a replicated write |
| A read that the leader holds | To the router a held call is a late one. It would fill windows, be sent again, and make nodes suspect |
| **A *watch*: a read that is answered at once, and perhaps a second time** | It finds its leader as any call does, and then is in no table of calls. To renew it is to send it again, so a lost wake-up costs 2 s and needs no rule |

The leader counts at the end of its log, as it proposes the push, and wakes only as many gateways as there are jobs. A woken gateway sends its next watch right behind its pops, which frees what was kept for it.
A client that finds others waiting goes behind them without a call. It may reply nil only after a read has found its keys empty, and one such read serves all who came before it began.
In a test, 500 waits that timed out took one write and at most 20 reads.

## Results

`bench/queues`: six nodes, four gateways and the load on eight cores, three runs each. [Performance](../docs/performance.md#queues) has those with disks in memory.
On a real disk that other work kept busy, an earlier build gave:

| | Runs |
|---|--:|
| Push to job, p99, in writes' p99: one waiter; 1,000 | 1.21, 1.29, 1.37; 1.37, 1.26, 1.31 |
| `BRPOP`, jobs a second | 15,006, 24,736, 26,442 |
| `BLMOVE` on one tag | 13,997, 13,655, 19,098 |

In a profile of the leader, two thirds of its loop's time went to evaluating the list commands.

Cores that all ten processes used, on a busy host:

| Waiters | Runs |
|---|--:|
| None | 0.053, 0.029, 0.033 |
| 10,000 on one key | 0.038, 0.028, 0.029 |
| 10,000 on a key each | 0.069, 0.069, 0.072 |
| 10,000 on three keys, with a timeout of 2 s | **0.451, 0.446, 0.419** |

The last misses the target. Those clients send 5,000 commands a second, and the cost is the gateways' sockets, goroutines and timers: a gateway made 12 reads a second for them. Valkey took 0.085 in one run.

`bench/yardstick` ran the builds before and after each feature at the same moment. The CPU of a mixed operation changed by these ratios. Two copies of one build differed by up to 1.7%.

| Feature | Rounds |
|---|--:|
| Blocking | 0.99, 1.01, 0.98 |
| Pub/sub | 1.00, 0.99, 1.03 |
| Keyspace events, switched off | 1.02, 1.04, 1.02; and in the other order 1.00, 1.00, 1.02 |

`test/faults/queue_history.py` held in three runs of three with 10,000 consumers on 64 gateways, and in one more with a build whose gateways drop every wake-up.

## What went wrong

- **A pop that needed the disk woke others in vain.** The next watch passed it while it was with a worker. Eight jobs took 20 to 29 writes in the simulation, where 16 are needed. The leader now keeps those jobs until the row changes, and they take 16.
- **Watches confirmed their leader's term every 10 s,** so that nobody would wait at one that was replaced. A planted bug that removed this was not caught: gateways left that leader in time anyway. So the rule went, and its test stayed.
- **A pop on several tags is a transaction.** With 20 consumers it passed 374 jobs a second, and 500 got `NOTAPPLIED`. To read the earlier keys and then pop one would be fast, but not atomic.
  It is exact to try the first key alone, which is Celery's case, and that passed 6,635. For a later key, the batching of computed commands then brought 500 consumers from errors to 9,628.
