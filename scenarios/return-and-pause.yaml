description: Machines come back at the same address with an empty or an old disk, and others freeze.
extends: [wave-pipelined.yaml]
duration: 90s
events:
  - {at: 15s, do: crash, count: 1, disk: empty, for: 2s}
  - {at: 40s, do: crash, count: 1, disk: old, for: 2s}
  - {at: 55s, do: pause, count: 1, for: 5s}
  - {at: 65s, do: pause, count: 1, for: 10s}
  - {at: 78s, do: pause, role: planner, for: 10s}
