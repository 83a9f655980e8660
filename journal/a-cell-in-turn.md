# One cell, with the builds in turn

## The question

Every earlier figure of a cell is from other hosts, whose stolen time differed threefold. On the same 16 boxes, minutes apart, what do release 0.9 and this release each give, beside the floor?
And do the remedies for [the churn of leaders and the stalls](where-the-time-goes.md#what-stands-in-the-way), which were found in the simulation, hold with 256 gateways, real hops and real disks?
One machine cannot say, since all its processes are slow at the same moment.
