package snapshot

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/core/scheduler"
)

// Version is the version of the snapshot protocol. Every message carries it.
const Version = 2

type kind uint8

// A connection carries one copy at a time. The numbers are part of the protocol.
const (
	// From the receiver: a request has a wire.SnapshotRequest. A grant allows Count
	// more bytes of data, and Stamp is the receiver's clock.
	kindRequest kind = iota + 1
	kindGrant
	// From the sender: data is the next part of the stream, and its Stamp is the
	// last grant's plus the time since that arrived. An end counts its bytes. A
	// refusal says why there is no copy, or no whole one; busy is one kind of it.
	kindData
	kindEnd
	kindRefusal
	kindBusy
	// From either: the peer is alive, and waiting its turn.
	kindWaiting
)

const (
	headerBytes  = 2 + 4 + 8 + 8
	maxBodyBytes = scheduler.MaxChunkBytes

	// A peer that waits says so every heartbeat. A sender that says nothing for
	// senderSilence is given up. The receiver gets longer, as it writes to disk.
	heartbeat       = 400 * time.Millisecond
	senderSilence   = 2 * time.Second
	receiverSilence = 10 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type message struct {
	kind  kind
	count int64
	stamp time.Duration
	body  []byte
}

// conn carries messages. One goroutine may read while another writes.
type conn struct {
	// shortest is the least round trip that its receiving end has seen.
	shortest time.Duration
	net.Conn
	reader  *bufio.Reader
	in, out []byte
}

func newConn(c net.Conn) *conn { return &conn{Conn: c, reader: bufio.NewReaderSize(c, 8<<10)} }

func (c *conn) send(m message) error {
	le := binary.LittleEndian
	b := le.AppendUint32(append(c.out[:0], Version, byte(m.kind)), uint32(len(m.body)))
	b = append(le.AppendUint64(le.AppendUint64(b, uint64(m.count)), uint64(m.stamp)), m.body...)
	c.out = le.AppendUint32(b, crc32.Checksum(b, castagnoli))
	if err := c.SetWriteDeadline(time.Now().Add(receiverSilence)); err != nil {
		return err
	}
	_, err := c.Write(c.out)
	return err
}

// receive returns a message whose body is valid until the next call.
func (c *conn) receive(timeout time.Duration) (message, error) {
	if err := c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return message{}, err
	}
	return c.parse()
}

func (c *conn) parse() (message, error) {
	le := binary.LittleEndian
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return message{}, err
	}
	if header[0] != Version {
		return message{}, fmt.Errorf("the peer copies with protocol version %d and this build with %d: run the same release on both", header[0], Version)
	}
	size := le.Uint32(header[2:])
	if size > maxBodyBytes {
		return message{}, fmt.Errorf("a message of %d bytes, over the limit of %d", size, maxBodyBytes)
	}
	end := headerBytes + int(size)
	b := slices.Grow(c.in[:0], end+4)[:end+4]
	c.in = b
	if _, err := io.ReadFull(c.reader, b); err != nil {
		return message{}, err
	}
	if le.Uint32(b[end:]) != crc32.Checksum(b[:end], castagnoli) {
		return message{}, errors.New("a message failed its checksum")
	}
	return message{kind(b[1]), int64(le.Uint64(b[6:])), time.Duration(le.Uint64(b[14:])), b[headerBytes:end]}, nil
}
