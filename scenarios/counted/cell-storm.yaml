# The limits are counts, so they hold on a machine that is somewhat slower, or shared.
extends: [../cell-storm.yaml]
heal_within: 20s
# One request a round trip and no transactions, as when these limits were set. See journal/what-users-send.md.
traffic: {pipeline: 1, transactions: 0}
limits: {client_errors: 0, refused_share: 0.05, frames_over_calm: 2, frames_per_served: 10.5, false_verdicts: 1500, healthy_at_end: true, majority_kept: true}
