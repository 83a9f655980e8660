# An intersection with a large set of another shard was never served

**Found by** a model-made test of the clients.

**How it showed.** `SINTERCARD` and `SINTERSTORE` of 30,000 and 400,000 members always got `NOTAPPLIED`. The time grew with the square of the smaller set: 0.4 s at 10,000 members, and 2 s at 20,000.

**Cause.** A scan's share of the image's room was divided by the number of all misses. Those included thousands of lookups in the other set, so the scan went on by little in a round, and each round sends the whole image.

**Fix.** Beside lookups, a scan gets as much as would fill half of the room, at the rate at which its rows have brought others so far (`command/gaps.go`).

**What else was tried.** Dividing by the number of scans alone. The scan then ran so far ahead that its lookups overflowed the image, and `SINTERCARD` with `LIMIT 10000` was refused where it had been served.

The first fix also let a scan run ahead when both sets would fit whole. A model-made attempt to break it had intersections of 10 MB refused, since the lookups took the room for that. Turning it off in the frugal attempt did not help. It now applies only to collections that do not fit together.

**Cost.** None measured. A lookup takes three times its row's key in the image, so 50,000 members of 36 bytes are past the limit. That error took about 3.6 s on three cores, where the request used to time out.

**Test.** `TestLookupsInOneSetDoNotStarveTheScanOfAnother`, `TestAnIntersectionThatFitsIsNotRefusedForItsLookups`; `test/faults/transactions/intersection_of_a_large_set.py` and `intersection_under_limit_refused.py`.
