# A Lua interpreter for metered scripts

## Problem

Locks and rate limiters need `EVAL`, and what a script computes gets stored. The first release used gopher-lua 1.1.2, with its syntax tree
rewritten to count memory, guards around library functions, and a clock behind a count of steps. It was neither right nor bounded:

- Of 192 scripts that a model aimed at weak spots, 81 answered differently from Valkey, most with no error. `a, b = b, a` stored one value twice.
- One `EVAL` ended three nodes, through a panic in the interpreter's stack trace. Another froze five, since `#t` was one step however long it took.
- The bound on a pattern was a guess made before matching. It refused `^%s*(.-)%s*$` on 300 bytes.

## Options

| Option | Verdict |
|---|---|
| gopher-lua as released | 1,892 of 2,000 generated programs differ from Valkey 9.1, some for want of `bit` or `struct`, or by the order of keys |
| gopher-lua, mended from outside | Not built. Swaps are wrong in its compiler, closures after a caught error in its VM, and `#` and sparse keys in its table. With new string, table and JSON libraries too, little but the parser would be left |
| Shopify's go-lua (5.2), arnodel's golua (5.4), modernc's transpiled reference (5.5) | Not run: none is 5.1. From 5.3 on, `10 / 2` prints as `5.0` |
| The reference 5.1 in wazero | We found no Go module that ships it, only builds of 5.4 and 5.5. Our own build would put others' code in the repo, and C code such as the pattern matcher would still need a meter |
| cgo | The binary must stay static |
| **Write one** | 0 of 100,000 differ. About 6,000 lines with the libraries, which are ours to maintain |

Only the first and last were measured. Writing an interpreter is normally the wrong answer, but Lua 5.1 is small and frozen, and Valkey is an oracle for all of it.

## Design

**Registers, not a tree of closures.** Calls between Lua functions then use no Go stack, so recursion is paid for as memory, and a coroutine is a slice and
not a goroutine. It also gives the reference's order of evaluation for free: in `a + f()`, the local is read after the call.

**Pay first, and use no clock.** Each instruction, link of a hash chain, byte tried by a pattern and allocation is paid for before it happens. A limit is a Go panic
that no `pcall` recovers. So is a bug's: `pcall` calls `recover` only when a flag says that the panic is a Lua error. A run costs the same whatever the engine did before,
which the simulation needs in order to replay.

**Memory is what was allocated, not what is live.** Counting live memory needs a collector of our own. The cost is that a loop of `s = s .. x` reaches the limit early, as it did in the first release.

**The same table layout as Valkey's.** The language leaves the order of keys open, but `cjson.encode` stores it, and applications compare and hash the text. So hashes, collisions,
growth and the unstable sort all made the reference's choices. That was a mistake, and is [undone below](#written-afresh).

## What the comparison found

The engine answered all 33 known cases at its first run. The generator then found what reading had not:

- We assumed Lua's own string hash. Valkey 9.1 uses MurmurHash3, and about a third of the programs showed it. The order of keys is therefore not the same in every Redis and Valkey; we followed this one.
- A command's array reply is allocated at its full size, which decides `#` when it holds a nil.
- `cmsgpack` reads a 64-bit unsigned integer as signed, `struct.size` skips unknown letters, `[[` may appear inside `[[ ]]`, and error lines lose trailing line breaks.
- One program in 360,000 had no one answer. It removed a key and set it again, and Valkey ordered the table in two ways: ours, and another if a collection
  was forced at any of 198 points. The programs held off Valkey's collector, until they stopped comparing orders.
- The generator's first version was itself a fault: 41% of its programs ended in an error, which hid all that they had computed. The test now fails above 5%.

Go's `math` was not good enough: its `Log10(1000)` is under 3, so `math.floor` of it is wrong. Functions computed to about 100 bits and rounded once differ from glibc's in 2 to 18 of 10,000 results,
by two units in the last place at most. For `log10` and the hyperbolic functions, where glibc is looser, it is 905 to 2,595. Copying one C library's errors would not make us agree with the next, so these are listed instead.

## Result

| On a busy machine, medians of three | First release | Second |
|---|---|---|
| A lock's renewal | 5.9 µs | 5.0 µs |
| A token bucket | 17.2 µs | 13.5 µs |

The new figures include the pass on the event loop that hands a script to a worker.

Ten clients sent ten kinds of runaway script for 20 s to one shard of nodes with `--memory-mb 256`. All 360 got an error of their own. The largest node reached 274 MiB,
and the longest read of another key took 0.2 s.

A process-wide lock for scripts that hold over 4 MiB was written and dropped before it was used: the lanes of [evaluating off the loop](evaluating-off-the-loop.md) do that job without blocking a worker.

## Written afresh

A model-made review compared the engine with the reference implementation's published source. The sort and the table's placing and growth followed it step for step
under other names, and it judged the pattern matcher and the compiler to follow it more loosely. This page had called the result our own. The aim of giving Valkey's order of keys
and ties led there, since only the same algorithm gives the same order. But this project must be its own writing, and the manual promises none of those orders.
So the four parts were replaced. The manual gave the rules, and running Valkey and the old engine gave the corner cases.

| Part | Now | What a script can notice |
|---|---|---|
| Table | A list that grows at its end, and a dictionary in order of insertion. `#` is the list's last item, with no search | The order of `pairs` and of encoded maps. `#` of some tables with holes |
| Sort | A merge sort | Ties keep their order. No "invalid order function" |
| Patterns | Compiled to a flat list of items with sets of bits, cached, and matched by a loop with a stack of retries | No "pattern too complex". A pattern of over a megabyte passes the limit on memory |
| Compiler | A parser makes a syntax tree with names resolved, and a generator walks it. The instructions are the same | No limit of 250 registers |

Options that were not taken:

- **Go's `sort.Stable`** was built first. By a Lua function it took 682,000 steps for 4,096 items, against 600,000 before and 420,000 for the merge sort.
  Go's unstable sort would tie stored results to a version of Go.
- **Go's map** was not built. It would hash a long key at each use, and its memory cannot be paid for ahead. The dictionary's hash has a random seed, so no script
  can make keys collide. A search then has a flat price, and a run's steps still replay.
- **Sorted keys in `cjson`** would give equal tables equal texts. Order of insertion costs nothing, agrees with `pairs`, and keeps the order of a document that is decoded and encoded again.
- **Closures in place of instructions** would put Lua's calls on Go's stack; see the design above.

| µs on a busy machine, the least of 20 alternating runs | Before | After |
|---|--:|--:|
| A lock's renewal | 3.3 | 3.4 |
| A token bucket | 9.4 | 10.1 |
| Sort 4,096 numbers | 995 | 705 |
| The same, by a function | 3,315 | 2,638 |
| 100 short sorts | 273 | 264 |
| A list | 848 | 449 |
| A large map | 1,181 | 971 |
| Small records | 379 | 340 |
| JSON | 325 | 304 |
| Short matches | 191 | 137 |
| Splitting a string | 106 | 66 |
| Calls | 191 | 190 |
| Branches | 262 | 215 |
| Compiling 3 KB | 148 | 132 |

The first two rows are within the noise: other sets of runs had them from 8% quicker to 2% slower.

The comparison with Valkey now sorts what a traversal shows, and the bytes of an encoded map. For a table with several borders it checks only that `#` is one of them.
That is weaker, so the orders have tests of their own, and tables are checked against a model. None of 100,000 programs differs. In 60,000 fragments, a third with added
line breaks and a third damaged, the old compiler and the new give the same replies and errors, lines included.

- We expected `#` of a constructor that ends in a value to be its length in Valkey, holes or not. For one of 61 items it was 59, so only short ones are compared.
- `cjson.encode` dropped a key of 2^32 or not, by the order of the keys. Such a table is now always an object.
- One program ran out of steps, because `%.17g` was priced as if Go took its slow path. It does so only from 19 digits.

The rest was read for the same fault: the lexer, `format`, `struct`, `cmsgpack`, `cjson` and `bit`. We found no borrowed structure there, though with no source beside it to compare.
Three one-line formulas are the C libraries' on purpose, since their results for odd input get stored: how `bit` rounds a huge number, and `struct`'s padding and sign for odd sizes.
