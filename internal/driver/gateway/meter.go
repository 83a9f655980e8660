package gateway

import (
	"encoding/binary"
	"errors"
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
	// burst is the bytes that have come without a gap, and left how many more the socket had.
	burst, left int
	start       readStart
	// While it is keeping, what TLS writes is only added to kept. See secured.go.
	keeping bool
	kept    []byte
}

// readStart is how things stood when a read of the stream began. Over TLS that read may take several tries.
type readStart struct {
	begun        bool
	place        uint64
	emptied, cut bool
}

func (m *meter) Read(b []byte) (n int, err error) {
	if m.polled != nil {
		n, err = m.polled.TryRead(b)
	} else {
		n, err = m.Conn.Read(b)
	}
	if n == 0 && err == nil && m.keeping {
		return 0, errNoInput
	}
	if n <= 0 {
		return n, err
	}
	m.from.Store(m.to.Add(uint64(n)) - uint64(n))
	if m.left == 0 {
		m.burst = 0
	}
	m.burst += n
	m.left = 0
	if n == len(b) {
		m.left = unreadBytes(m.Conn)
	}
	if m.records != nil {
		m.records.pass(b[:n])
	}
	return n, err
}

func (m *meter) Write(b []byte) (int, error) {
	if m.keeping {
		m.kept = append(m.kept, b...)
		return len(b), nil
	}
	if len(m.kept) > 0 {
		_, _ = m.Conn.Write(m.kept) // on failure, so will the next
		m.kept = nil
	}
	return m.Conn.Write(b)
}

func (m *meter) beginRead() {
	if !m.start.begun {
		m.start = readStart{begun: true, place: m.to.Load(), emptied: m.left == 0, cut: m.inRecord() || m.afterFullPacket()}
	}
}

// readFrom reads a connection that is over the meter, or is it.
func (m *meter) readFrom(stream net.Conn, b []byte) (n int, a conn.Arrival, err error) {
	m.beginRead()
	n, err = stream.Read(b)
	if m.keeping {
		err = m.followRecords(n, len(b), err)
	}
	m.start.begun = n == 0
	gap := m.start.emptied && m.to.Load() > m.start.place
	return n, conn.Arrival{From: m.from.Load(), Gap: gap, Cut: m.start.cut, Filled: m.afterFullPacket() && !m.inRecord()}, err
}

// followRecords takes in a read of TLS, which gives at most one record. It returns the error that ends the input, or nil.
func (m *meter) followRecords(n, wanted int, err error) error {
	switch {
	case len(m.kept) > maxUnsentRecords:
		return errUnsentRecords
	case errors.Is(err, errNoInput):
		m.records.unread = 0
		return nil
	case err == nil && n < wanted:
		m.records.unread--
	}
	return err
}

// hasInput reports whether a read that does not wait may bring anything. Only the turn's holder may call it over TLS.
func (m *meter) hasInput() bool { return m.polled.HasInput() || m.holdsRecords() }

func (m *meter) holdsRecords() bool { return m.records != nil && m.records.unread > 0 }

// deciphered returns a place in the stream before which TLS has handed out every whole record. It reads the socket only when it has none left.
func (m *meter) deciphered() uint64 {
	if m.holdsRecords() {
		return m.from.Load()
	}
	return m.to.Load()
}

func (m *meter) inRecord() bool { return m.records != nil && m.records.midway() }

func (m *meter) afterFullPacket() bool {
	return m.segment > 0 && m.burst != 0 && m.burst%m.segment == 0
}

// records follows the framing of TLS. Its library does not say whether it holds a record, or part of one.
type records struct {
	header       [5]byte
	filled, left int
	// unread is at least the number of whole ones that the library has yet to give up.
	unread int
}

func (r *records) midway() bool { return r.filled+r.left > 0 }

// endsLikeAlert reports whether the last record so far is whole, and may be an alert.
func (r *records) endsLikeAlert() bool {
	return !r.midway() && (r.header[0] == alertType || binary.BigEndian.Uint16(r.header[3:]) == sealedAlertBytes)
}

func (r *records) pass(b []byte) {
	for len(b) > 0 {
		n := min(r.left, len(b))
		if r.left -= n; n == 0 {
			n = copy(r.header[r.filled:], b)
			if r.filled += n; r.filled == len(r.header) {
				r.filled, r.left = 0, int(binary.BigEndian.Uint16(r.header[3:]))
			}
		}
		if !r.midway() {
			r.unread++
		}
		b = b[n:]
	}
}
