# The limits are counts, so they hold on a machine that is somewhat slower, or shared.
extends: [../cell-overload.yaml]
# One request a round trip and no transactions, as when these limits were set. See journal/what-users-send.md.
traffic: {pipeline: 1, transactions: 0}
limits: {client_errors: 0, refused_share: 0.7, frames_per_served: 10, majority_kept: true}
