package credentials

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// handshakeLogInterval keeps a client that retries in a loop from filling the log.
const handshakeLogInterval = time.Minute

// HandshakeLog tells of a port's failed TLS handshakes. They are all that a server sees of a
// client without TLS, or of one that refuses the certificate.
type HandshakeLog struct {
	log       *slog.Logger
	sometimes rate.Sometimes
}

// NewHandshakeLog returns the log of a port with some name.
func NewHandshakeLog(log *slog.Logger, port string) *HandshakeLog {
	return &HandshakeLog{log.With("port", port), rate.Sometimes{Interval: handshakeLogInterval}}
}

// Note ignores a client that only connects and leaves, as a load balancer's check does.
func (h *HandshakeLog) Note(client net.Addr, err error) {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, net.ErrClosed) {
		h.sometimes.Do(func() { h.log.Warn("a TLS handshake failed", "client", client.String(), "error", err) })
	}
}
