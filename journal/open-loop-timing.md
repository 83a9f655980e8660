# Sending requests on time

## Problem

Latency counts from when a request was due, so any lateness of the generator is charged to the cluster. The targets are
a few milliseconds, and Go's timers can wake a millisecond late in an idle process.

## Options

Lag from due to send at 5,500 requests a second, against Valkey on loopback, on an idle box of 32 cores. One run each.

| Pacer | p50 | p99 | p99.9 |
|---|---|---|---|
| Sleep in `select(2)`, then wake a connection's goroutine | 118 µs | 204 µs | 300 µs |
| The same, asking for 50 µs less and yielding before each sleep | 41 µs | 134 µs | 212 µs |

Linux adds 50 µs of slack to every sleep. And a goroutine that the pacer has just woken sits in the pacer's own run
queue until another thread wakes to steal it; yielding runs it at once. Spinning was not tried: it would take a core
from the cluster, and tests must run on two.

## What failed

At 150,000 a second with 128 connections opened beforehand, one hiccup made the pool dial hundreds more at once. That
overflowed the server's listen queue: 511 dials timed out, and p99 was 113 ms. The generator now opens 50 ms of
traffic's worth of connections before the run. A minute at the same rate then had no error, and a p99 of 11 ms on a
busy box, with the generator's lag at 4.5 ms. That run recorded ten million operations, as many as half an hour at
5,000 a second, in 1.1 GB of memory, and read back and checked them in one second.
