# Two tests of what deployments pass to a node

| Test | Change | Why it is as strict |
|---|---|---|
| `gke_kills_after_15_s.py` | It reads the flags for notices from the chart. It had a copy of the chart's old flags, which no fix of the chart could change | The story and its limits are the same. With the old chart it passes no such flag, as before |
| `TestPackagedSettings` | It chooses `aws`, where it uncommented that | It asserts what it did, and that a node without a choice is refused |
