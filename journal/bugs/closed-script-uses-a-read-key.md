# A closed connection's script overwrote a confirmed write

**Found by** a model tester of the gateway. Clients with random timeouts first showed it, five times in 2,000,000 commands.

**How it showed.** A script wrote a key that it had not declared, and another command of its batch or train read that key. Its client closed unanswered, and set the key on another connection.
The script then applied, and the confirmed value was gone. `closed_script_overwrites_a_read_key` showed it in up to 150 of 150 tries. Release 0.9 did the same.

**Cause.** A closed connection's batch goes on for 100 ms, behind a fence on the tags that its writes name. It was given up only if it had to *fetch* an undeclared key. This key was in the image already, for the read's sake.

Two more decisions went by what was fetched, and both were shown wrong by a test:

- A connection whose close may be hidden was not asked about the tag (`isBarred`).
- The script was confirmed before the undeclared key's shard had applied its part (`duesOf`).

**Fix.** A run on an image reports the tags of the keys that each command has read or changed. Before it stages, the gateway compares those with the tags that each request names. All three decisions use the difference.
The list follows the replies, where 0.10 reads nothing, so it needs no format. If an older node has made the run, every tag of the attempt is assumed.

| Option | Why not |
|---|---|
| Read the changed tags from the staged rows | They do not say whose change each is. Every script in a train would seem to stray, and a streaming client would soon fence all tags |
| Report only the changed tags | A closed script could then copy a later write of the key that it reads. Its reply also rests on that key's shard |

**A second way, found by reading.** A script that held locks in a shard fetched a further tag there as an exempt call, which passes the router's fence. So an earlier write to that tag, which had been given up, could land after the script.
The leader's stamps hide that unless the earlier write has leeway, as a large or repeated one has. Such a fetch now waits at the fence. It was not seen on real processes.

**Cost.** About nine bytes for each tag of each computed command, in the reply of its run. A closed client's straying script is now given up after its run, and no longer at its first fetch.

**Tests.** `TestAClosedScriptDoesNotOverwriteAKeyThatItsBatchReads`, `TestACallerIsToldOfTheUndeclaredTagsThatItsScriptUses`, `TestAScriptIsNotConfirmedBeforeTheShardOfAnUndeclaredKey` and `TestAScriptThatHoldsLocksWaitsAtTheFenceOfAFurtherTag` each failed without the fix.

## The late write that the tester did not trace

The tester saw five late writes in 255,000 closes, of which four were scripts' as above. Its load and its logs were not kept, so the fifth cannot be named for sure.
`random_timeouts` was written to find it. It mixes nine forms of write on plain connections, and checks the order of every key.
On 0.10 it showed one late write in 22,720 closes, a script's on an undeclared key. With these fixes it showed none in 62,480.

Two causes fit a write that is no straying script's. One is the second way above, in which the *later* command is the script. The other is a close over TLS, which that tester's load had, and which another tester has since shown to be missed (`tls_close_goes_unseen`).
