# Three small differences from Valkey

**Found by** the random comparison with Valkey, which then left the first out, and by a model tester of the gateway. Each was checked against Valkey 9.1.

| Command | Valkey | spotkv did | Test |
|---|---|---|---|
| `BITFIELD … OVERFLOW SAT SET i8 0 -9223372036854775808` | Saturates at 127. Its own check overflows for any number within the field's greatest of the least int64 | Gave -128 | `TestBitfieldSaturatesTheLowestNumbersAtTheTop`, and the comparison has those numbers again |
| `SORT` of a weight with a NUL after its number | Reads up to the NUL | Refused it | `TestSortReadsAWeightUpToANUL` |
| `MSETEX` with a time that has passed | Stores the key, so its events are `set`, `expire` and `expired` | Gave only `expired`, or none, as `SET` does in both | `TestMSETEXWithAPastTimeTellsOfAKeyThatCameAndWent` |

**Fix.** All three now follow Valkey, as the manual promises. The first is surely a slip of Valkey's, but a program that moves here must get the same answers. `MSETEX` gives its `expired` at once, where Valkey does when it finds the key.

**Cost.** None.

**What is left.** [A gateway of 0.9 in a shut cluster](readonly-blames-a-follow.md) still gives `READONLY` to a `GET` behind a refused `SET`. It compares the old words, and a node cannot tell it from a newer gateway.
The cure would be to keep the wrong words for everybody, so it stays an upgrade step.
