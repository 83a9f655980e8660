# CI

| Was | Is | Why it is as strict |
|---|---|---|
| CI ran the checks of open bugs for up to ten minutes | It does not. `test/faults/run --open` does | They were expected to fail, and could fail nothing |
| CI ran each `TestOpenBug…` a second time, to print it | Once, with its package | The same test, with the same flags |
| `scenarios`, `detsim`, `mutants` and `upgrade` ran twice: plainly, and with their long tests on | Once, with the long tests on | The second run included the first |
| A plain `go test` ran nine long tests of backups, import and standbys on real clusters | They need `SPOTKV_SCENARIOS=1` | CI sets it, and the tests are unchanged |
| The gateway's tests on a fake clock had many threads under the race detector | One there, and many in a plain run | The detector goes by the order of events, not by their overlap. With many it [crashed by itself](../ci.md) |
