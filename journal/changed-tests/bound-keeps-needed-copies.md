# The bound gave away copies that their shards needed

Seeds 9257114112 and 17995283278360 at `0165adb7` failed with "a shard was parked though machines, disks and links could have prevented it". Both are sieges with nearly full disks. No write was lost.

The bound's way made room by deleting a copy of another shard. It took a copy for spare if three other pools outlasted the deadline in question by 30 s, so machines with 120 s of notice counted as staying.
The product deletes a copy for a third one only beside three voters without a notice, which is what the manual says, and what the bound's own comment said.

The bound was wrong, for two reasons:

- In 9257114112 every machine has a notice. The judge of custody fails any run that gives up a copy while no other is on a machine without a notice. So no product could pass both checks.
- In 17995283278360 no shard has a fourth copy without a notice. The shard that gave up its room would need it back 90 s later, and park then, or have fewer copies when the second wave came.

The bound now takes a copy for spare only beside three pools without a notice. For a last copy, one such pool among three that outlast the deadline is enough, as the guarantees say.
The first version left that out, and so was weaker about losses. A review by another model found it. The bound is unchanged where disks have room, and wherever a fourth copy stays.
It no longer demands that one shard's parking be put off at the price of a copy that another will need.

The other way was to teach the planner that trade. It would delete data in a wave to gain service for 90 s, and data outranks service.

`TestTheBound` has the new cases. The planted bugs that the bound must find, among them "spare copies keep their room", are still found.

**Second reading, by a model that did not write it.** The first version also asked less for last copies than the guarantees promise. With the rule that depends on the goal it is as strict as before, except where the judge of custody forbids the deletion.
