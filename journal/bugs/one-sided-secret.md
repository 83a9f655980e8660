# A secret that only one side refused was never named

**Found by** a model-made review of the design, and then shown on real processes.

**How it showed.** A gateway that had missed the second step of a rotation logged "check the seeds". `status` said "no answer", and `init` waited for ever (`test/faults/access/one_sided_secret.py`).

**Cause.** Under TLS 1.3 the dialling side's handshake returns before the other side has judged its certificate. The alert came at the first read, and passed for an ordinary close.

**Fix.** A dialled connection that ends by the peer's alert counts as a failed dial, with the secret as its reason (`refusal` in `transport/connect.go`). So it is logged, `init` gives up, and the next dial waits its turn.

**Cost.** None.

**Test.** `TestASecretThatOnlyThePeerRefusesIsNamed`.
