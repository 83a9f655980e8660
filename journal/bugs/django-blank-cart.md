# Django started an empty session when a read failed

**Found by** a model-made reading of the project's records. A later model-made review found that overload alone did it.

**How it showed.** Django's cache sessions take any exception from a read for a missing session. So a cart went blank if its shard was away for over the 4 s of a read's hold. Under overload it went blank after 150 to 800 ms, whatever `--hold` said.

**Cause.** The gateway answered `NOTAPPLIED`, never a nil, and the library drops the difference. Without a majority, the only other answers are a value that may be stale, and none.

**Fix.** None it is: [a read that is alone on its connection waits](../lone-reads-wait.md) for as long as its client does.

**What is left.** The library does the same with its own timeout, or with a gateway that dies. It does so on Valkey too (`test/faults/libraries/libraries_as_on_valkey.py`).

**Test.** `TestALoneReadOutlastsAnOutageOrOverload`; `test/faults/libraries/django_blank_cart.py` and `django_blank_in_overload.py`.
