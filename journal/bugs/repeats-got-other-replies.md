# The repeat of an order did not get its first reply

**Found by** a model tester of clients, on real processes.

## Shifted replies

**How it showed.** `MULTI; ONCE t; DECR; INCRBY; EXEC` gave `[OK 99 500]`. Its repeat by the Go client gave `[OK 99]`.

**Cause.** The Go client puts its `ONCE` last. The digest leaves that command out, but the recorded reply has its `OK` in the first request's place.

**Fix.** A replay moves the `OK` (`command/onceplace.go`). If the reply has several runs of `OK`s, a second record says which it is.

**What else was tried.** Storing the `OK` first, under a marked digest, from format 7. It passed its test, and was dropped: a gateway of 0.8 works transactions across tags out by itself, and would have answered a repeat with `TOKENUSED`.

**What is left.** 0.8 writes no second record. So such a reply that it has recorded is replayed as it is.

**Cost.** One more small row for such a transaction, and one more lock for each that spans shards. Speed was not measured.

**Test.** `TestARepeatHasItsTokensReplyInItsOwnPlace`; `test/faults/libraries/go_repeat_shifts_replies.py`.

## A limit's error

**How it showed.** A `MULTI` with a token set 7 MB across tags. Its repeat was refused as over 12 MiB, which says that nothing applied.

**Cause.** All named keys were fetched before the token was looked at, so the repeat paid for its values twice.

**Fix.** A request with a token that is refused for that size is tried once more, and fetches its keys only if its tokens are unused.

**Cost.** One that is really too large is refused after two attempts.

**Test.** `TestTheRepeatOfALargeOrderGetsItsFirstReply`; `test/faults/transactions/repeat_of_large_order_refused.py`.
