package gateway

import (
	"encoding/binary"
	"net"
	"sync/atomic"

	"github.com/spotkv/spotkv/internal/driver/poller"
	"github.com/spotkv/spotkv/internal/redis/conn"
)

// meter watches the bytes that are read from a socket, below any TLS. Only one goroutine at a time reads.
type meter struct {
	net.Conn
	// polled, unless nil, is the same socket. A read then does not wait, and may bring nothing.
	polled *poller.Conn
	// segment is the payload of a full packet, or zero if that is unknown.
	segment int
	// records is nil without TLS.
	records *records
	// from and to are the places in the stream of the latest read that returned any, counted as the kernel does.
	from, to atomic.Uint64
	// burst is the bytes that have come without a gap, and flowing means that the socket had more.
	burst   int
	flowing bool
}

func (m *meter) Read(b []byte) (n int, err error) {
	if m.polled != nil {
		n, err = m.polled.TryRead(b)
	} else {
		n, err = m.Conn.Read(b)
	}
	if n <= 0 {
		return n, err
	}
	m.from.Store(m.to.Add(uint64(n)) - uint64(n))
	if !m.flowing {
		m.burst = 0
	}
	m.burst, m.flowing = m.burst+n, n == len(b) && unreadBytes(m.Conn) > 0
	if m.records != nil {
		m.records.pass(b[:n])
	}
	return n, err
}

// readFrom reads a connection that is over the meter, or is it.
func (m *meter) readFrom(stream net.Conn, b []byte) (n int, a conn.Arrival, err error) {
	before, emptied := m.to.Load(), !m.flowing
	cut := m.inRecord() || m.afterFullPacket()
	n, err = stream.Read(b)
	return n, conn.Arrival{From: m.from.Load(), Gap: emptied && m.to.Load() > before, Cut: cut, Filled: m.afterFullPacket() && !m.inRecord()}, err
}

func (m *meter) inRecord() bool { return m.records != nil && m.records.midway() }

func (m *meter) afterFullPacket() bool {
	return m.segment > 0 && m.burst != 0 && m.burst%m.segment == 0
}

// records follows the framing of TLS. Its library does not say whether it holds part of a record.
type records struct {
	header       [5]byte
	filled, left int
}

func (r *records) midway() bool { return r.filled+r.left > 0 }

func (r *records) pass(b []byte) {
	for len(b) > 0 {
		n := min(r.left, len(b))
		if r.left -= n; n == 0 {
			n = copy(r.header[r.filled:], b)
			if r.filled += n; r.filled == len(r.header) {
				r.filled, r.left = 0, int(binary.BigEndian.Uint16(r.header[3:]))
			}
		}
		b = b[n:]
	}
}
