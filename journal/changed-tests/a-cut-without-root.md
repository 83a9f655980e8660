# A cut without root

`TestASoundedClientIsHeardOrLost` made its client deaf with a socket filter. Linux 7.3 lets only a privileged process put one on a TCP socket, so `go test ./...` failed for an ordinary user. CI runs as root, and never saw that.

The client now demands a TTL of 255, which no packet has. What the test asserts is unchanged. It passes as an ordinary user, and fails if the gateway lets 100 probes go unanswered in place of two.

**A second reading,** by a model that did not write it: as strict. Only the way of dropping packets has changed. Loopback sends with a TTL of 64, and if it sent 255 the test would fail rather than pass.
