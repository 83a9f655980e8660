# Offers

| Old | New | Why it is as strict |
|---|---|---|
| `TestOffersDoNotJamTheRescue` caught the plant that offers every replica to a busy machine | `TestAMachineThatTakesNoOfferGetsFew` does | Paced offers lose no shard with that plant, so the new test counts them: 1,894, and 5,916 with the plant. The old test is unchanged |
| `TestOrdersDoNotJamTheSalvage` ran at 100 kB/s | Also at 60, 40 and 25 | It has more cases |
| Its plant repeated every order | The plant also leaves them unpaced, and a second does only that | It is the same behaviour as the old plant's |
