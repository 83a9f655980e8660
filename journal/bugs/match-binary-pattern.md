# A pattern or key that is not UTF-8 was misread

**Found by** a model-made test of backups, imports and upgrades (`test/faults/commands/match_binary_pattern.py`).

**How it showed.** `restore --match $'\xac\xed*'`, for keys from Java's serializer, restored no key and exited with 0. So did `import`. `locate --key` named one shard for eight different keys.

**Cause.** The flag parser passes each string through JSON, which replaces such bytes by U+FFFD. Paths were changed in the same way.

**Fix.** Every string flag keeps its bytes (`settings.WholeStrings`). Only `--dir` does not, since a node that was given such a name has its data under the changed one.

**What else was tried.** Nothing.

**Cost.** A backup that an earlier release made to such a path lies under the changed name.

**Test.** `TestValuesNeedNotBeUTF8` in `cmd/spotkv`.
