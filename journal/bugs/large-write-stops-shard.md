# One large write on thin links stopped its shard for minutes

**Found by** a model-made test of replication and membership.

**How it showed.** After one `SET` of 4 MB on links of 25 Mbit/s, the shard refused small writes two minutes later, and its machines had sent 366 MB (`test/faults/network/one_large_write_stops_shard.py`).

**Cause.** A leader steps down when nothing has committed for 3 s. A large entry excused it only while a gateway waited. It was elected again, the copies on their way were of an old term, and it sent them anew.

**Fix.** The entries that must commit next have the time that the links need for them, on top of the 3 s, whoever waits. That time doubles with each term that ends so, for links that are shared or thinner than stated.

**What else was tried.** Nothing.

**Cost.** A leader that is really stuck behind a large entry stays longer: by 0.64 s a MB where no `--link-mbit` is stated.

**Test.** The story `large_write_on_thin_links`.
