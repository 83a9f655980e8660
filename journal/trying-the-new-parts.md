# Trying the feed, regions, compression and marks from outside

A model that wrote none of these parts read each for a likely break, and tried that on real processes. The machine's load was 50 to 145 on 32 cores, so nothing here judges latency.
[The audit's page](../test/audit/README.md#checked-by-scripts) lists the checks that stayed.

[Marks](marks.md) were mended after each of these findings, and then not kept. The checks that they failed stay, since any later design must pass them.

## What broke

| Part | Finding | How it was found |
|---|---|---|
| Marks, first version | A gateway and a node died together, and 4 of 48 pipelines kept later writes without earlier ones | The code said that a withdrawal "never breaks the order". That is true, but the manual also promises a prefix. The checker of order cannot see a hole, since a write without an answer may be absent |
| The same | While shard 0 was down, keys of other shards stalled for up to 3.3 s every 10 s, and some commands failed | A constant said for how long a gateway avoids the sequencer. So what came after it had to be a live batch |
| Marks, second version | Gateways of 0.9 failed transactions once the format had risen | The check passed, since the errors were truthful. They showed only in its count of errors by text |
| `changes` | A reader that was seconds behind failed for good when its first base was pruned | The checkpoint named the base for an hour |
| The same | It passed on its command's exit code, and a repeated file could be longer under the same name | Following the manual, and reading |
| `status` | It counts some shards twice while they move to an added cell: 27 for 21 | A line that a check printed in passing. [It is mended](counting-a-shard-once.md) |

## Guesses that were wrong

- That a shard which `recover` recreates starts at a low index, so that a reader takes its new changes for ones that its base has. All of them came.
- That a transaction which holds its locks could commit after a cut-over had ended the feed. Shutting a shard waits for locks.
- That overwriting text by noise of the same length would fill a disk. 671 MiB of text on disks of 250 MB ended in clean refusals.
- That a TLS client would hang on a record which the library had already read. 2,879 exchanges with random records, packets and slow readers were all right.
- That some write escapes `CLIENT TRACKING`, and so a cut-over's last comparison. Of about 100 forms on Valkey 9.1 and Redis 6.2, 7.2 and 8.8, two change a dump unnamed:
  a `BITFIELD` that fails past the string's end pads it with zeros, and `PFDEBUG TODENSE` changes an encoding.

## Also tried

- With MinIO, a deploy corrupted about 2,150 of 22,000 carts. `restore --until` and `--undo` each left all 22,000 right.
- Two autoscalers ran at once on `--exec "spotkv sim cloud"`, while two pools were reclaimed, stayed dry and refilled. They bought on-demand machines and gave them back, and none of 9,504 writes failed.
  A second autoscaler takes 3 s for each machine that the first has already ended, so its round can end before its removals do.
