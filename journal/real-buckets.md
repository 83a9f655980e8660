# The S3 client against what Amazon and Google do

Only mocks were used. They follow the clouds' documents and their users' reports, of which a model read excerpts.

| Found | Mended by |
|---|---|
| Google's front end adds to `Accept-Encoding` before it checks the signature, so every request failed | The header is sent unsigned, to every server. Telling Google by its host name would miss private endpoints |
| A policy that demands encryption refused every upload. No storage class could be chosen | Flags, whose headers the command adds as it signs |
| Keys in `~/.aws/credentials` were read once, so a run outlived them | They are read again every 10 s |
| Keys that had expired before the run were tried for all of `--patience`, since the library calls that error retryable | A refusal of keys is waited out only once the server has accepted some |
| An export whose upload was stored but answered with 500 met its own file, and failed with "exists already" | It compares the content |
| The repeated end of an upload in parts may get `NoSuchUpload` | The upload is made again |
| An archived file, or the wrong region, gave only the library's words | The message says what to do |

**Headers at signing.** The first plan put the settings in each task, and let nodes send them past the list of headers that may be signed. That needed a new format, and a node of 0.9 would have silently stored files without the key. A node already takes all its headers from the command's answer, so one wrapper of the signer serves the command and the nodes of both releases.

**Distance.** A fixed receive buffer keeps a near bucket from filling a node's link ahead of requests ([requests-beside-backups.md](requests-beside-backups.md)), but at 70 ms it allows about 1 MB/s. Sizing it by the round trip, as the report advised, would stop at `net.core.rmem_max`, which is 208 KB by default. So beyond 5 ms the buffer is left to the kernel, which sizes it by the pace of reading.

| 90 MB from 70 ms away (`far_bucket_crawls`), one run each on a busy machine | Six nodes | The command alone |
|---|--:|--:|
| 0.9 | 13.6 s | 1.4 s |
| Now | 2.9 s | 1.5 s |

What a far download costs requests on a thin link was not measured.
