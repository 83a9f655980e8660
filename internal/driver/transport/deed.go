package transport

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Replies go to whichever connection last spoke under an id, and all gateways share a key. So an id is the digest
// of a deed: random text that a process shows only in its certificate, and so only to nodes.

func idOfDeed(deed []byte) cluster.NodeID {
	digest := sha256.Sum256(deed)
	return cluster.NewOwnedID(binary.BigEndian.Uint64(digest[:]))
}

// VisitorID returns an id for the one session that uses the transport. No other holder of the gateways' secret can speak under it.
func (t *Transport) VisitorID() cluster.NodeID {
	if t.keys == nil {
		return idOfDeed([]byte(rand.Text()))
	}
	return idOfDeed([]byte(t.keys.deed))
}

// check returns an ErrForbidden if the peer may not send a frame.
func (c *conn) check(f *wire.Frame) error {
	if c.lesser && f.From.IsOwned() && f.From != c.owned {
		return fmt.Errorf("sending under another's id: %w", ErrForbidden)
	}
	return checkFrame(c.lesser, f)
}
