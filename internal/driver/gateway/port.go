package gateway

import (
	"net"
	"os"
)

// port is one of a gateway's listening sockets.
type port struct {
	net.Listener
	// clustered means that its clients are in cluster mode.
	clustered bool
	// file is a copy of the socket, or nil. A net.Listener cannot wait for a connection without accepting it.
	file     *os.File
	arrivals arrivals
	// queued is whether the look under way has found connections waiting to be accepted.
	queued bool
}

// close ends awaitArrival and Accept.
func (p *port) close() {
	p.Close()
	p.file.Close()
}
