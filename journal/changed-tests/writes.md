# Tests that changed with the path of a write

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| The story `writers_wait_for_the_last_survivor` | Two writes are answered that the survivor lacks | They are not answered until it has them | It demands more |
| The plant "writers outrun the last survivor" | Caught by that story, and by a lost write in the simulation | Caught by the story alone | Without the lead no write is lost there any more. The gate that prevents it has its own plant, which the simulation catches |
| Stories that print a successor | Any of the equal voters, by the seed | One of the team | Only the number differs |
| `TestCampaignsTakeTurnsUnlessARequestWaits` | Of 60 shards, two campaign at once and all within 6.6 s | Of 320, two turns of a team at once, and all within 150 ms | A turn is now a team's. It still bounds the turns, and demands more speed |
| `TestPromotionsWaitForCampaigns` | The orders still wait after 200 ms | They wait in every millisecond until the last campaign has begun | Campaigns now end sooner than 200 ms |
| The story `read_at_a_deposed_leader` | The new value, by a leader read | The new value, by a quorum read | The last try now finds it. The plant that takes the deposed leader's value is still caught |
