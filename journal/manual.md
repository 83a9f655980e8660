# A manual for its readers

**The problem.** The manual had 31 pages and 67,000 words, and known issues were 58% of the README. A model-made trial as a new user found its steps accurate, and many of its sentences riddles.
It described every rule with its constants, so each fix made it longer, and 61 of the last 277 commits touched the README.

| Option | Why not, or why |
|---|---|
| Shorten each page in place | The pages were cut by the code's parts, not by what a reader wants to do. Most words were rules that no user acts on |
| Delete the rules | Their reasons are what keeps a later change from undoing a fix |
| Move them into the packages' comments | They would be right beside the code, but most of that code was being moved at the same time |
| **Write anew by task, and keep the old rules here** | The manual says what a user sees and does. [`release-0.7/`](release-0.7) keeps the tables of rules as a record, which nobody has to keep current |

The argument for safety stayed in the manual, since every change of protocol must extend it. The reference for scenario files went beside those files.
Metrics are no longer listed one by one, since each has its help text. A test follows every link.

A test that every journal file is in the index was written and dropped: it failed for whoever landed next after a new entry, and guarded nothing that a user sees.

## A first reader

A model that had seen nothing else followed the manual on real processes. It founded a cluster, lost a pool under writes, restored into another cluster, used tokens, recovered a majority, and explained rightly why a write is safe.
No flag, metric or path was wrong. The faults were in the examples, none of which had been run:

- The checkout renamed a cart that had a lifetime, so the order's items expired with it. A repeat also reset a paid order.
- Comments after Redis commands were stored as fields, since the command line has none.
- The first cluster was restarted before its nodes had stopped, which takes five seconds.

Those, and eleven sentences that it had to read twice, were rewritten.
