# Retry storms

## The problem

9,000 callers time out after 250 ms, redial and retry (`bench/stress/storm.py`). A burst of six seconds left release 0.9 with 0 to 6% of its goodput, and it never recovered, in six runs of six.
It opened connections in turn, at about 10,000 a second, from a kernel queue of 4,096. So each was 400 ms old, and dead, when it got its goroutines and buffers.

## What was built

One run each, with the gateway on one shared core. The load had two, and was itself saturated, so only the order of the figures means much.

| Change | Goodput in the burst | Calm after, s |
|---|--:|--:|
| None, with the router's new verdicts | 3% | Never |
| Accept bare descriptors, close the dead unread, open the newest first, and no goroutines for a plain client | 12% and 20% | 2.0 and 1.5 |
| Look for the dead only at the old end | 27% | 0 |
| Hold the door while clients time out and calls wait for a window | 33% | 0.5 |

The first version looked through all 4,096 whenever the door was full, which took 38% of the gateway. A full door also left the newest in the kernel. It now holds as many as `--max-clients` has room for.
[Performance](../docs/performance.md#overload) has the figures on an idle machine.

## Why the door is held

A lone read is never refused, so 70% of the callers time out for as long as they are let in. Each then costs an opening, a command and a close. Kept at the door, it costs an accept and a close.

| Option | Verdict |
|---|---|
| Accept nothing, and let the kernel drop the dials | Free, but a dropped dial is repeated only after 1 s and 3 s, and the kernel's queue is oldest first |
| Hold it whenever the gateway is behind | A benchmark that opens its connections one by one under load would take minutes |
| Hold it whenever calls are refused | It starves patient clients that connect for each request |
| Hold it while clients give up *and* calls wait for a window | Chosen. Each round also opens the oldest, so an operator's client gets in |

A client that only ends its input looks like one that has left. So a connection is closed unread only if more than 16 wait, and its input is 100 ms old.

## A bug on the way

The door counted as holding connections until after its last one had been read. That client's own input then passed for overtaking the next, whose half-close was no longer spared:
`TestAClientThatOnlyEndsItsInputIsServed` failed 8 times in 700, and none in 600 after the fix.

## What is left

- The first second of a burst is mostly lost. All callers time out once before anything shows that they are impatient.
- With TLS, 7,000 handshakes follow the burst, which took up to 3.6 s on three cores that the nodes shared. Handshakes have no pace of their own, and TLS clients still have two goroutines each.
- To accept and close a dead connection took 30% of a gateway's one core at 14,000 a second, nearly all in the kernel.
