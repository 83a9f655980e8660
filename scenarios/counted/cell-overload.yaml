# The limits are counts, so they hold on a machine that is somewhat slower, or shared.
extends: [../cell-overload.yaml]
limits: {client_errors: 0, refused_share: 0.7, frames_per_served: 10, majority_kept: true}
