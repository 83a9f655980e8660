# Planted bugs share one build

## The problem

CI had to fit in 15 minutes. Each of 146 planted bugs compiled its package and all that import it, for 10 to 25 CPU-seconds, and a sweep
of seeds ran on every core, so it played up to 31 seeds after the one that caught the bug. Plain `go test` of the simulation took 220 CPU-seconds.

## Options

| Option | Result |
|---|---|
| Switches in the product's source | Not tried: the product would carry its own bugs |
| Remember the seed that catches each | Not tried: any change of a message redraws every seed |
| Generate the switches (`test/overlay/switch.go`) | Chosen. 163 plants needed 13 builds, 130 CPU-seconds together, and 930 with their runs |
| A heap of events without `container/heap` | 60 seeds took 18.1 and 18.0 s, against 20.0 and 18.2. Within the noise, so it was dropped |
| Keep a disk's size instead of summing it at each question | Chosen. That was 13% of a siege's profile |
| Make seeds cheaper in other ways | The profile is flat: 70% is the product's steps, 16% allocation, 16% CBOR, and 9% the checks |

A plant is still an edit of text. Each function that it changes gets the edited body as a closure, behind a test of a variable. An edit outside
a function, such as of a constant, gets its own build. Each plant runs on three cores, and a directed test tries its sample before all its seeds.

Plain `go test` now leaves the measurements of cost and delay, and the second mode without standbys, to `-all-seeds` or `-run`. It takes 88 CPU-seconds.

## A wrong guess

The first plant to escape was blamed on the shared build. It escaped when built alone too: a change to the router had blunted its test.
