package snapshot

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/scheduler"
	"github.com/spotkv/spotkv/internal/driver/table"
)

// spoken is the range of the snapshot protocol's versions that this build speaks. A request
// names the receiver's, and the sender answers in the newest of both. Every message carries
// its version. The receiver's messages and a refusal are the same in all versions.
var spoken = wire.Versions{Oldest: 2, Newest: 2}

// unnamed is the range of a receiver whose request names none.
var unnamed = wire.Versions{Oldest: 2, Newest: 2}

// request is the body of a kindRequest, in CBOR.
type request struct {
	wire.SnapshotRequest
	Versions wire.Versions
	// Format is the newest that the receiver takes. Zero means table.WholeKeys.
	Format table.Format
}

type kind uint8

// A connection carries one snapshot at a time. The numbers are part of the protocol.
const (
	// From the receiver: a request asks for a snapshot. A grant allows Count
	// more bytes of data, and Stamp is the receiver's clock.
	kindRequest kind = iota + 1
	kindGrant
	// From the sender: data is the next part of the stream, and its Stamp is the
	// last grant's plus the time since that arrived. An end counts its bytes. A
	// refusal says why there is no snapshot, or no whole one; busy is one kind of it.
	kindData
	kindEnd
	kindRefusal
	kindBusy
	// From either: the peer is alive, and waiting its turn.
	kindWaiting
	// From the receiver: the snapshot has become more urgent. A sender that does not know
	// this kind closes the connection, and the receiver starts again in the new class.
	kindHurry
)

// hurry is the body of a kindHurry, in CBOR.
type hurry struct {
	Class   wire.Class
	Urgency wire.Urgency
}

// versioned reports whether a message's meaning may depend on its version.
func (k kind) versioned() bool {
	return k != kindRequest && k != kindGrant && k != kindWaiting && k != kindRefusal && k != kindHurry
}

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
	// version is what messages are sent in. Only the goroutine that sends a snapshot changes it.
	version uint8
	net.Conn
	reader  *bufio.Reader
	in, out []byte
}

func newConn(c net.Conn) *conn {
	return &conn{Conn: c, version: spoken.Oldest, reader: bufio.NewReaderSize(c, 8<<10)}
}

func (c *conn) sendRequest(wanted wire.SnapshotRequest, newest table.Format) error {
	return c.send(message{kind: kindRequest, body: codec.Marshal(request{wanted, spoken, newest})})
}

// agree has a sender go on in the newest version that its receiver speaks too.
func (c *conn) agree(receiver wire.Versions) error {
	receiver = cmp.Or(receiver, unnamed)
	version, err := spoken.Agree(receiver)
	if err != nil {
		return fmt.Errorf("the source speaks versions %d to %d of the snapshot protocol, and the receiver %d to %d: upgrade the older",
			spoken.Oldest, spoken.Newest, receiver.Oldest, receiver.Newest)
	}
	c.version = version
	return nil
}

// chunkBuffers has room for the largest message. A snapshot holds one at each end while it moves.
var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

type chunkBuffer [headerBytes + maxBodyBytes + crc32.Size]byte

func (c *conn) send(m message) error {
	c.out = append(append(c.out[:0], make([]byte, headerBytes)...), m.body...)
	c.out = slices.Grow(c.out, crc32.Size)
	return c.sendInPlace(m, c.out)
}

// sendInPlace sends a message whose body is in b already, behind room for the header.
func (c *conn) sendInPlace(m message, b []byte) error {
	le := binary.LittleEndian
	b[0], b[1] = c.version, byte(m.kind)
	le.PutUint32(b[2:], uint32(len(b)-headerBytes))
	le.PutUint64(b[6:], uint64(m.count))
	le.PutUint64(b[14:], uint64(m.stamp))
	if err := c.SetWriteDeadline(time.Now().Add(receiverSilence)); err != nil {
		return err
	}
	_, err := c.Write(le.AppendUint32(b, crc32.Checksum(b, castagnoli)))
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
	if version := header[0]; kind(header[1]).versioned() && (version < spoken.Oldest || version > spoken.Newest) {
		return message{}, fmt.Errorf("the source sends version %d of the snapshot protocol, and this build speaks %d to %d", version, spoken.Oldest, spoken.Newest)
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
