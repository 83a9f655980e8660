# Tests that changed with the path of a write

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| The story `writers_wait_for_the_last_survivor` | Two writes are answered that the survivor lacks | They are not answered until it has them | It demands more |
| The plant "writers outrun the last survivor" | Caught by that story, and by a lost write in the simulation | Caught by the story alone | Without the lead no write is lost there any more. The gate that prevents it has its own plant, which the simulation catches |
| Stories that print a successor | Any of the equal voters, by the seed | One of the team | Only the number differs |
