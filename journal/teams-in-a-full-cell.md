# Teams, ticks and carried polls in a full cell

## The questions

One box cannot hold 131 nodes and 256 gateways at their true rate, and its packets cost far less than those between machines.

1. How many packets, and bytes between zones, does an operation cost at 37,500 a second? The targets are 4.2 and 1,400.
2. Does the tick come on by itself there?
3. At 90,000 a second, does the silent loss of a pool cost no error, and under 0.1% refused?
