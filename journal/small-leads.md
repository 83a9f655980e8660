# Small leads on commands and scripts

Model-made tests and readings left these leads. Those that showed a bug have a file in `bugs/`. This page has the rest.

## Tried on real processes, and did not show

| Lead | Trial | Result |
|---|---|---|
| An `MGET` across tags goes on fetching after its reply is over the limit | 3,000 names of values of 4 MiB | The limit's error, in 0.11 s |
| `RANDOMKEY` in a nearly empty database walks the others' keys | One key, beside 200,000 in database 0 | The key, in 0.19 s |
| A script over keys that expire one after another never ends | 3,000 keys, of which one expired every 5 ms, beside other writes | Four of four, in 0.09 s each |
| Scripts with undeclared keys in several tags never end | A sum of 2,000 keys in four tags, also while two were being written | 0.11 to 0.14 s. A chain of keys showed [a bug](bugs/guess-forgets-a-tag.md) |
| `SCAN` of an empty database asks every shard in one call | `test/faults/commands/scan_empty_database.py` | Eight calls |
| A second restore or import with `--existing overwrite` takes the sweep's work for a change | 2,120 keys, with 120 strings and hashes that expire whole or in part, and 50 s between the runs | Both second runs finished, with the right count |
| `DBSIZE` differs from Valkey's | About 460 random pipelines in three databases, with keys and fields that expire | The same, once Valkey had reclaimed its expired fields. It is refused in `MULTI` and in scripts |
| A sorted set's members count twice toward a script's 12 MiB | `ZRANGE` of all members, of 100 bytes each | 7 MB are served and 8 refused. Over ten sets or more they [do count twice](bugs/pops-across-tags.md) |

## Read, and left

| Lead | Why |
|---|---|
| `RENAME` is refused on a full machine | It is taken unless the shard would grow, as by a longer name or by a copy from another shard, or the machine takes only removals |
| A panic's error goes to the first command of a pipeline's run, and `SCRIPT EXISTS` compiles with no `recover` | No input that panics is known. Such a run has changed nothing |
| A script may not call `DBSIZE` | It would have to ask every shard. The error is clear |
| `SPOP` and `SRANDMEMBER` favour a refilled set's new members | [Measured](random-picks.md), and in the manual. An exact draw needs a counted tree, which existing sets lack |

## Not tried

Small requests that waited 3.3 s beside floods of large ones on starved processors, a slow read that is evaluated twice, and collections of 2,000,000 members under faults.
