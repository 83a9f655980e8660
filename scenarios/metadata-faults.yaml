description: The metadata service misbehaves in every known way while its machine is reclaimed.
extends: [wave-pipelined.yaml]
duration: 130s
events:
  - {at: 10s, do: metadata, count: 1, fault: expired-tokens}
  - {at: 13s, do: reclaim, same: true, notice: 30s}
  - {at: 22s, do: metadata, count: 1, fault: throttled}
  - {at: 25s, do: reclaim, same: true, notice: 30s}
  - {at: 34s, do: metadata, count: 1, fault: hangs}
  - {at: 37s, do: reclaim, same: true, notice: 30s}
  - {at: 46s, do: metadata, count: 1, fault: malformed-time}
  - {at: 49s, do: reclaim, same: true, notice: 30s}
  - {at: 58s, do: metadata, count: 1, fault: past-time}
  - {at: 61s, do: reclaim, same: true, notice: 30s}
  - {at: 70s, do: metadata, count: 1, fault: clock-ahead}
  - {at: 73s, do: reclaim, same: true, notice: 30s}
  - {at: 82s, do: metadata, count: 1, fault: clock-behind}
  - {at: 85s, do: reclaim, same: true, notice: 30s}
  - {at: 95s, do: reclaim, count: 1, notice: 30s, sigterm: true}
