# Bounding Lua

## Problem

Locks and rate limiters need `EVAL`, and a script runs on the thread that serves all of a node's shards. Redis scripts
are Lua 5.1, where `10 / 2` prints as `5`. That leaves gopher-lua, which can be cancelled but has no limit on memory:
`s = s .. s` reaches a gigabyte in 30 rounds, and `t[6e7] = 1` fills an array of that size in one instruction.

## Options

| Option | Verdict |
|---|---|
| A Lua 5.4 interpreter with quotas | Numbers print differently, which changes what scripts store. Not tried |
| Watch the process's heap | Counts other goroutines' allocations, and sees one large one too late |
| A timeout alone | A paused machine would fail a three-line lock script, and one instruction can still allocate any amount |
| Count before allocating | Chosen |

The interpreter asks its context before each instruction, so a context that counts gives a limit on steps. Concatenation,
table constructors and stores under computed keys are rewritten in the syntax tree into calls that count first. Library
functions that can return much more than they are given have guards. A pattern match cannot be interrupted, so its worst
case is estimated from its repetitions, which refuses some matches that would have been quick.

Counting underrates some instructions, such as comparing long strings, so a clock backs it up at 250 ms. It starts only
after 2,048 steps, which lock scripts never reach.

## Result

Each of the 23 runaway scripts in `TestRunawayScriptsAreStopped` ends in an error having allocated under 192 MiB in all.
A lock's release script takes 5 µs, against 0.6 µs for a `GET`, since one interpreter is reused and scripts can write to
none of its tables.
