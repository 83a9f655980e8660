# Small changes of tests, with takeover and the sweep's queues

Each was checked by a model that did not write it, and is as strict as before.

| Test | The change | Why |
|---|---|---|
| `TestASlowMachineIsFoundSoonAfterASharedTrouble` | The machine must lead nothing and call itself slow, both within the same 2 s. It had to call itself slow by the moment that it lost its last lead | A takeover now removes the leads sooner |
| The story `job_for_a_large_row` | It counts one job before the large row is read | The sweep's first look has moved to the upkeep |
| The model in `router/admission_test.go` | Only the hot shard's leader takes its writes | Other nodes served them too, which no follower does |

Not checked by another: `TestAResultSaysHowLongItsCallWaitedForTheWindow` went with the field that it tested.
