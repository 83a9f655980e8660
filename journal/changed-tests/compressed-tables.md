# Tests that counted on a value's taking its size

Tables are now [compressed](../compression.md), and the store's tests run with that on.

- Those that filled rows with one repeated byte, and then counted the files' bytes or waited for a merge of some size, now use noise of the same length.
- `TestLongKeysThatDifferAtTheirEndsStayOutOfTheLayout` compares the layout with the table's size before compression, which is what it compared with before.
- `TestSmallMembersShareTheirPrefix` names format 2, so that compression cannot pass it.

A model that did not write the change checked them, and found them as strict.
