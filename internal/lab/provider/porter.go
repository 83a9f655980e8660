package provider

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
)

// porter gets listening sockets on the host's loopback for processes inside the
// simulated network, as a door does, but at any time. The process that launched
// the provider makes them, and passes them down a socket pair.
type porter struct {
	mu   sync.Mutex
	conn *net.UnixConn
}

func newPorter(end *os.File) (*porter, error) {
	defer end.Close()
	conn, err := net.FileConn(end)
	if err != nil {
		return nil, fmt.Errorf("open the socket to the host: %w", err)
	}
	return &porter{conn: conn.(*net.UnixConn)}, nil
}

// servePorts runs on the host. It answers on one end of a new socket pair until
// every copy of the other end, which it returns, is closed.
func servePorts() (*os.File, error) {
	syscall.ForkLock.RLock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(ends[0])
		syscall.CloseOnExec(ends[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, fmt.Errorf("make a socket pair: %w", err)
	}
	far := os.NewFile(uintptr(ends[1]), "porter")
	p, err := newPorter(os.NewFile(uintptr(ends[0]), "porter"))
	if err != nil {
		return nil, errors.Join(err, far.Close())
	}
	go func() {
		defer p.conn.Close()
		for p.answer() == nil { //nolint:revive // the work is in the condition
		}
	}()
	return far, nil
}

func (p *porter) answer() error {
	if _, err := p.conn.Read(make([]byte, 1)); err != nil {
		return err
	}
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return err
	}
	defer file.Close()
	_, _, err = p.conn.WriteMsgUnix([]byte(listener.Addr().String()), syscall.UnixRights(int(file.Fd())), nil)
	return err
}

// listen returns a new listening socket and its address.
func (p *porter) listen() (*os.File, string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := p.conn.Write([]byte{0}); err != nil {
		return nil, "", err
	}
	addr, rights := make([]byte, 64), make([]byte, syscall.CmsgSpace(4))
	n, rightsLen, _, _, err := p.conn.ReadMsgUnix(addr, rights)
	if err != nil {
		return nil, "", err
	}
	messages, err := syscall.ParseSocketControlMessage(rights[:rightsLen])
	if err != nil || len(messages) != 1 {
		return nil, "", errors.Join(errors.New("the host sent no socket"), err)
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, "", err
	}
	return os.NewFile(uintptr(fds[0]), "http"), string(addr[:n]), nil
}
