package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

// control runs f on the socket of every connection that an end has now.
func (e *end) control(t *testing.T, f func(fd int) error) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	for c := range e.conns {
		if err := c.socket.direct.raw.Control(func(fd uintptr) {
			if err := f(int(fd)); err != nil {
				t.Error(err)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
}

// dropAll has the kernel discard every packet that arrives for a socket, unanswered. It asks for a
// time to live that no sender uses, which unlike a filter needs no privilege.
func dropAll(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255) }

func TestAStuckConnectionIsBypassed(t *testing.T) {
	plainAndSecured(t, func(t *testing.T, secret string) {
		a, b := newEnd(t, 1, "127.0.0.1:0", secret), newEnd(t, 2, "127.0.0.1:0", secret)
		a.say(b.contact, 0, nil)
		b.hear(t)
		b.say(a.contact, 0, nil)
		a.hear(t)
		// This one flow loses every packet, and the kernel does not give up on it.
		for _, e := range []*end{a, b} {
			e.control(t, dropAll)
			e.control(t, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0) })
		}
		eventually(t, "a frame gets through", func() bool {
			a.say(b.contact, 0, nil)
			return len(b.frames) > 0
		})
		b.say(a.contact, 7, nil)
		if got := a.hear(t); got.Seq != 7 {
			t.Errorf("got %+v", got)
		}
		eventually(t, "the close is counted", func() bool { return a.Closes()["stuck"] == 1 })
	})
}
