# `import --from` dropped white space beside a comma in a file's name

**Found by** a model-made test of the operator's tools (`test/faults/imports/comma_in_file_name.py`).

**How it showed.** `--from "dump Jan 5, 2027.rdb"` looked for `dump Jan 5,2027.rdb`.

**Cause.** Tidying cut every list flag at commas and trimmed the parts, even one whose values commas do not separate.

**Fix.** It cuts only where the parser does.

**Cost.** None.

**Test.** `TestAFileNameIsNotCutAtCommas` in `cmd/spotkv`.
