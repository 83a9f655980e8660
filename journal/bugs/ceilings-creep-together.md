# A cell crept up on a jump of its clocks several times as fast as promised

**Found by** the simulation, when [another fix](clocks-back-then-mended.md) made the ceiling's excess show as a long lifetime.

**How it showed.** Ten minutes after a jump, a cell of eight expired keys 2.0 s early. The manual allows 1.3 s.

**Cause.** Each node crept by a millisecond in 2 s, and also took the highest ceiling that it heard of. So one node's step was added to another's, and rounding to milliseconds could add more.

**Fix.** A node that takes a higher ceiling starts its 2 s afresh, and takes it a millisecond lower.

**Cost.** None.

**Test.** `TestACellCreepsUpOnAJumpNoFasterThanOneNode`.
