# The last runs of a cell and of the fleet

## The questions

1. Gateways and the load have always shared the nodes' boxes, so a stall that a client saw could be its own gateway's. With boxes of their own, does one cell lose a pool with no error and no stall over 2 s, with notice and without?
2. [The last runs](a-cell-in-turn.md) had bursts of errors. Which box was stopped in each such second? One machine cannot say, since it has one host.
3. If the cell passes: does the full fleet, with notice and without, and how far is it from the floor on the same boxes?
4. With the gateways apart, the boxes are half idle, and the first second, before any process ticks, had the lowest median. Do ticks and carried polls still pay there? Only real tunnels can price a packet.
