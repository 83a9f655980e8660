# A cut-over that was called off opened both regions

**Found by** a model tester, on real processes.

**How it showed.** `import --abandon` opened the first region while a slow shipper was about to end its feed. The second region's command later took that end for the last of the writes, opened without 40 of 41 confirmed ones, and exited with 0.

**Cause.** A planned end said "the cluster took no later write", and nothing kept that true. The same happened with no race, if the feed had ended before `--abandon`.

**Fix.** Two compare-and-swaps, which [calling-off.md](../calling-off.md) explains. A shipper seals its end in the cluster before it writes it. Once an end is sealed, `--abandon` and the second region's command each create one file in the feed's place, and only the first succeeds.

A tester broke the first version twice. A server that ignores conditional writes let the second region overwrite the verdict, which is now read first. And `--abandon` overlooked a forced end that no shipper had sealed, for which it now looks if the place answers.
So it does for an end that release 0.10 has written. A shipper skips a number whose end was called off and never written, which would have barred the next cut-over.

**Cost.** A planned cut-over needs `s3:PutObject` in the second region. After a sealed end, `--abandon` must reach the feed's place, or be given `--accept-data-loss`.

**Tests.** `TestAnEndIsSealedOnlyBeforeItsRetirementIsCalledOff`, `TestAnEndIsEitherTakenOverOrCalledOff`, `abandon_opens_both_regions`, `plain_s3_server_opens_both_regions`, `abandon_overlooks_a_forced_end` and `ended_feed_opens_one_region`.
