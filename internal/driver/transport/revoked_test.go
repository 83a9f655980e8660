package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

// keeper returns a secret file with an old secret and a new one, and a function that deletes the old one.
func keeper(t *testing.T) (stale, rotating string, deleteOld func()) {
	old, fresh := strings.Repeat("O", 52)+"\n", strings.Repeat("N", 52)+"\n"
	stale, rotating = secretFile(t), secretFile(t)
	writeFile(t, stale, old+fresh)
	writeFile(t, rotating, fresh+old)
	return stale, rotating, func() { writeFile(t, rotating, fresh) }
}

func echo(c net.Conn) error {
	_ = c.SetDeadline(time.Now().Add(testTimeout))
	_, err := c.Write([]byte{1})
	if err == nil {
		_, err = io.ReadFull(c, make([]byte, 1))
	}
	return err
}

func TestACopyEndsWithItsSecret(t *testing.T) {
	stale, rotating, deleteOld := keeper(t)
	node, stranger, friend := newEnd(t, 1, "127.0.0.1:0", rotating), newEnd(t, 2, "127.0.0.1:0", stale), newEnd(t, 3, "", rotating)
	dial := func(from, to *end) net.Conn {
		c, err := from.DialBulk(t.Context(), to.contact.Addr)
		if err == nil {
			t.Cleanup(func() { c.Close() })
			err = echo(c)
		}
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	accepted, dialled, kept := dial(stranger, node), dial(node, stranger), dial(friend, node)
	deleteOld()
	node.sweep()
	for name, c := range map[string]net.Conn{"accepted": accepted, "dialled": dialled} {
		if err := echo(c); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the connection that the node %s is open: %v", name, err)
		}
	}
	if err := echo(kept); err != nil {
		t.Errorf("a connection with the new secret: %v", err)
	}
}
