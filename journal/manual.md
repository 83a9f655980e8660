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

## A second rewrite, for a newcomer

**The problem.** The cut above had gone too far. A model-made trial of release 0.9 found the steps right, but needed several readings for the holding of commands and for a cut-over.
Links to bugs broke into sentences, old releases were named throughout, and the pages used the code's own words without explaining them. Short pages had been reached by packing three or four rules into a sentence.

| Option | Why not, or why |
|---|---|
| Drop the rare rules | Each is a limit that somebody will meet, and many are what a fault check holds the product to |
| Move them to a reference page | A reader who is in the middle of a cut-over or a recovery would need two pages |
| Explain every rule in prose | It would about double the pages |
| **Give each rule its own sentence, step or row** | Most of the density was procedures and case lists written as paragraphs. As steps and tables they take 2 to 23% more words a page, and the usual case comes first |

- Each page starts with what it is for, and has at most one note on known issues. The note names the kind of bug and links to a section, so a fixed bug seldom changes a page.
- Every heading was kept, since messages, checks and other pages name them. Long sections got subheadings.
- The manual uses the field's word: quorum read, merged transaction, topic log, synchronous. `architecture.md` and `replication.md` give the code's name in parentheses, since their readers go on to the code.
  In `replication.md` most sections now start with their problem. It keeps the terms that a proof must define, such as *incarnation* and *seal*.
  *Hold*, *patient*, *tick*, *shipper* and *base* stayed, since flags, metrics and messages have them. They are in the glossary.
- What holds only while release 0.9 still runs went to the changelog.

The trial's corrections went in: the data models and commands that are missing, that `CLIENT TRACKING ON OPTIN` caches nothing, that restoring deleted carts also brings back those that were checked out, and the package's name.
The cost of keyspace events is now the trial's figure, about two more writes. It was not measured again.

The tutorial and the examples of modelling, streams, backups, exports and a live move out were run on real processes. Every flag, metric and source file that a page names was looked up in `--help` or the code.
Most rules were only reworded, and not tested again. The risk of this kind of rewrite is a reworded rule that says a little more than the old one: one such sentence about late writes was caught on a second reading.

## A second reader

This is a model-made review, by a model that had written none of the manual. It read the README and nine pages, and no code. It wrote down what happens in a write, a wave and a restart, and then checked that against the code and on real processes.
Those pages included `architecture.md` and `replication.md`, so this does not show that `concepts.md` alone is enough.

| Account | Right | Wrong, or not found in the pages |
|---|---|---|
| A write | Routing, the three synced copies, relaying within zones, the roll call, repeats, and the two errors | Nothing was wrong. But `concepts.md` said that a late leader is always replaced, and only `replication.md` that one which answers stays |
| A wave | The standby's promotion, the exchange with a silent voter, rescues and parking | It took the handover of leads to be spread over the whole notice, and the diagram to mean seconds. It takes half |
| One node's restart | The marker, the stop record, admission, copies, and an empty disk | It could not tell what a reboot does, or whether a node that left by `SIGTERM` may start again. It may, and is filled anew |
| A whole cluster's | An orderly stop, and that five agreeing voters elect | **It believed that four of five voters elect after a wait. They never do.** It also could not tell what `SIGTERM` everywhere does |

The wrong belief came from two sentences. `concepts.md` said "once enough of them are back", and `replication.md` gave a second rule "after a wait" that is only for processes that have run since the founding.
The right answer could be derived from a row of `guarantees.md`, but no page stated it. Five real nodes were killed, and their markers erased. With four back, all six shards were still unavailable after 80 s. With the fifth they were healthy within 8 s.
It is what an operator most needs to know after a power cut, so `concepts.md` now has a table of the four ways in which every node can restart.

It could not follow the paragraph on a start without a reboot until it had read `stopwitnesses.go`. That is now a table. The glossary lacked *doubtful*, *witness*, *fenced*, *reverted* and *running time*.

**The rewording.** It compared the reworded pages with their earlier versions. No rule of the protocol had been changed or lost. These had drifted:

- A region that is cut off was said to stop once "it" reaches the bucket. Only its shipper does that, and none may be running.
- The rescue rules were said to get every write to a survivor "in time", without the need for time and room.
- A process was said to listen "only on loopback" without a secret. It refuses any other address.
- A hot key's locks beside a live gateway, `growth on` for an old cluster, and the reason against resharding during an import had gone.
- "Before the upgrade to this release" would have become false with the next one.

**The examples.** A live import, a live move out, TLS with users and both rotations worked as written, on loopback. The first example of `regions.md` did not: pasted whole, its follower exits at once, since the shipper has yet to create the feed.
The page now says to wait, and so does `changes.md`. A follower that waited would be kinder, but would also wait in silence on a mistyped place. After that, both cut-overs, the way back and the saved changes worked, against a mock of S3.
Calling a cut-over off lacked its last step, `--afresh`. On the first cluster, `import --abandon` then warns that keys may lack the source's writes, though it had no source.
An import over `rediss://` with a user worked. `--events`, `--writes-stopped` and a Redis cluster as the source were not run.
