# Commands of many short words took a gateway past its memory

**Found by** a model's reading of the gateway's count of memory, and then measured (`test/faults/memory/short_words.py`).

**How it showed.** At `--memory-mb 256`, 1,500 clients with unfinished commands of 60,000 empty words took a gateway to 1,018 MiB. Finished ones of 10,000 words took it to 676.

**Cause.** A command counted by its bytes, six for such a word. The reader also kept 16 for its place, and 24 in the list of words, and it held on to both for the next command.

**Fix.** The reader notes the places of 64 words, and finds the others again when the command is whole. It keeps no long list. That list counts from the command's first line until it has been handled. The peaks are then 113 and 219 MiB.

**What else was tried.** The change to the reader alone left 462 MiB for finished commands. Counting the list only once it existed left 378, since all had been let in by then.

**Cost.** The lengths of a command's words beyond the 64th are parsed twice.

**Test.** `TestShortWordsTakeNoMoreMemoryThanAReaderSays` in `internal/redis/resp`, and `TestTheWordsOfACommandThatWaitsCountAsMemory` in `internal/driver/gateway`.
