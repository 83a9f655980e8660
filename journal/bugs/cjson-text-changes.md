# `cjson.encode` gives another text than Valkey and release `16adb7a` (a term)

**Found by** a model-made test of the documented limits (`test/faults/commands/cjson_text_changes.py`).

**How it showed.** A script added `cjson.encode({sku='tea', qty=2, price=350})` to a set. Another named the fields in another order, and `SREM` missed. So did the very same script, on a member that `16adb7a` had stored.

**Cause.** Since `19472a2` a map is encoded in the order in which its keys were set.

**Fix.** None is possible that keeps stored texts matching. Releases 0.9 and 0.10 have stored them in today's order, and their manuals promise it. Call the two scripts A and B. `19472a2` and `805eb72` have stored different texts for them. For each script to find its own member again,
each must keep its text, and then B cannot find A's. Nor can A give both the text of `16adb7a` and that of `19472a2`, and a cluster may hold both.
Choosing the order by a cluster's format, or by the release that founded it, does not escape this. A text is plain bytes, and reaches a new cluster by a restore, by `RESTORE` or by a client's `SADD`. Nothing marks it as encoded.

**What else was tried.** Sorted keys were built, and run on real processes. A cluster of `805eb72` stored the line, and a new cluster was founded for each build. The figures are what `SREM` gave.

| In the new cluster | Today's order | Sorted |
|---|--:|--:|
| B removes what A has added there | 0 | 1 |
| A removes its line after `spotkv restore` | 1 | 0 |
| The same after `DUMP` and `RESTORE`, or after a client has copied the set | 1 | 0 |
| A script decodes a client's text, encodes it and removes it, as the manual allows | 1 | 0 |

So it ends one silent miss and adds others, in programs that work today. A mark in backups could mend only the second row.

Valkey does not give equal tables equal texts either: `{id=1,name=2}` and `{name=2,id=1}` differ there. Of 1,000 maps of common field names, each built forwards and backwards,
Valkey 9.1 gave one text for 523 with two fields, 298 with three, 53 with four, 187 with five and 74 with six. So B is right there only by luck.
Valkey's own order would break the same stored texts, and follows only from [its table's algorithm](../scripts.md#written-afresh).

**Cost.** A script that compares encoded maps must build them in one order, or encode lists.

**Test.** That script, which fails. `TestKeysComeInOrderOfListAndThenOfInsertion` holds the order that stored texts need.
