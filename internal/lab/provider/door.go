package provider

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
)

// firstExtraFD is where a child finds the first of exec.Cmd's ExtraFiles.
const firstExtraFD = 3

// door is a gateway's listening socket. A socket belongs to the namespace it
// was made in, so one made on the host and handed down lets the host's clients
// reach a gateway inside the simulated network, with no proxy and no privilege.
type door struct {
	addr string
	file *os.File
}

// newDoor listens on a port of the host's loopback, or with zero on a free one.
func newDoor(port int) (*door, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return nil, fmt.Errorf("open the gateway's port: %w", err)
	}
	addr := listener.Addr().(*net.TCPAddr)
	if port == 0 {
		// A socket keeps its port while shut only if it asked for that port by number.
		listener.Close()
		d, err := newDoor(addr.Port)
		if errors.Is(err, syscall.EADDRINUSE) { // another process has taken the port in between
			return newDoor(0)
		}
		return d, err
	}
	defer listener.Close()
	file, err := listener.File()
	return &door{addr.String(), file}, err
}

func (m *machine) doors() []*door {
	return slices.DeleteFunc([]*door{m.door, m.clusterDoor}, func(d *door) bool { return d == nil })
}

// shut refuses connections, as a dead gateway's port would. Where a listening
// socket cannot be shut down, they wait for the next gateway instead.
func (d *door) shut() {
	_ = syscall.Shutdown(int(d.file.Fd()), syscall.SHUT_RD)
}

func (d *door) open() error {
	const backlog = 4096
	if err := syscall.Listen(int(d.file.Fd()), backlog); err != nil {
		return fmt.Errorf("listen on %s: %w", d.addr, err)
	}
	return nil
}
