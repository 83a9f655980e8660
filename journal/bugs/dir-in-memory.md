# A data directory in memory was taken without a word

**Found by** a model-made review of the defaults.

**How it showed.** A node ran on a tmpfs, where a sync means nothing, and said nothing. Some distributions put `/tmp` there.

**Fix.** The node warns at its start, and sets `spotkv_node_dir_in_memory`.

**What else was tried.** Nothing. Refusing it would stop the demo on such a distribution, and any node that runs so today at its upgrade.
One such node is no worse than a spot machine without notice. The danger is in several that lose power together.

**Test.** `TestADirectoryInMemoryIsNoticed`.
