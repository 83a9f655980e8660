package wire

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
)

// A connection carries packets. Each is a prefix of varints, the CRC-32C of the prefix
// and the body, and the body. The first varint is twice the body's length, plus one for
// a piece. A packet that is no piece holds the Stream's next frame. A piece's prefix goes
// on with the number of the frame that it is part of, and that frame's size. Such a
// frame holds one message, and stands alone. A piece of frame compressedID is instead the whole
// of the Stream's next frame, compressed.
const (
	// LargeBytes is the payload from which a message travels in pieces, so that others
	// can pass it.
	LargeBytes = 32 << 10
	// PieceBytes is the most in one piece.
	PieceBytes = 16 << 10
	// compressedID is no frame's number.
	compressedID = 0
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sender turns frames into packets for one connection. Small messages leave at once,
// and large ones wait to be taken piece by piece.
//
// Two orders are kept. A shard's appends stay in order, or a follower would reject the
// later one and be sent both again. And all that concerns one request stays in order,
// so that an Inquiry or its answer never overtakes what it is about.
type Sender struct {
	stream Stream
	flows  []*flow // oldest first
	byKey  map[flowKey]*flow
	lastID uint64
	// oldestsTurn alternates: see next.
	oldestsTurn    bool
	queued, copied int
	// prefix is only for Append. On the stack it would escape through the checksum.
	prefix [3 * binary.MaxVarintLen64]byte
}

// flowKey names messages that stay in order.
type flowKey struct {
	section uint8
	// owner is a shard or a session.
	owner, seq uint64
}

type flow struct {
	key     flowKey
	waiting []outgoing
}

// outgoing is a frame that waits: its own bytes, then ones that it shares with the log.
type outgoing struct {
	id          uint64
	own, shared []byte
	sent        int
}

func (o *outgoing) size() int { return len(o.own) + len(o.shared) }
func (f *flow) left() int     { return f.waiting[0].size() - f.waiting[0].sent }

// Backlog returns the bytes of the frames that wait, and how many of them are copies
// made for this connection.
func (s *Sender) Backlog() (queued, copied int) { return s.queued, s.copied }

// Append appends a packet with a frame's small messages, and queues the others. It keeps
// only entries' data, which never changes. Before each message that would wait it asks
// hasRoom, with the bytes that it would copy, and drops the message on a no.
func (s *Sender) Append(dst []byte, f *Frame, hasRoom func(copied int) bool) []byte {
	small := Frame{Header: f.Header, Control: f.Control}
	small.Shard = divert(f.Shard, func(m *ShardMessage) bool {
		key := flowKey{shardSection, uint64(m.Shard), 0}
		if m.Kind != Append || !s.mustWait(key, m.Payload()) {
			return false
		}
		if hasRoom(m.Payload() - len(lastData(m.Entries))) {
			own := codec.AppendUints((&Frame{Header: f.Header}).Append(nil), 1<<sectionBits+shardSection)
			s.queue(key, m.appendButLastData(own), lastData(m.Entries))
		}
		return true
	})
	small.Requests = divert(f.Requests, func(q *Request) bool {
		key := flowKey{requestSection, uint64(q.Trail.Origin()), q.Seq}
		waits := s.mustWait(key, len(q.Body))
		if waits && hasRoom(len(q.Body)) {
			s.queue(key, (&Frame{Header: f.Header, Requests: []Request{*q}}).Append(nil), nil)
		}
		return waits
	})
	small.Replies = divert(f.Replies, func(p *Reply) bool {
		key := flowKey{replySection, uint64(p.Trail.Origin()), p.Seq}
		waits := s.mustWait(key, len(p.Body))
		// A request that was repeated just as its large reply set out gets that one only.
		if again := len(p.Body) >= LargeBytes && s.byKey[key] != nil; waits && !again && hasRoom(len(p.Body)) {
			s.queue(key, (&Frame{Header: f.Header, Replies: []Reply{*p}}).Append(nil), nil)
		}
		return waits
	})

	// Even with no message left the header goes, which tells whose pieces follow.
	start := len(dst)
	dst = s.stream.Append(dst, &small)
	size := uint64(len(dst) - start)
	prefix := binary.AppendUvarint(s.prefix[:0], size<<1)
	if f.CrossesZones {
		if short := compress(dst[start:]); short != nil {
			dst, prefix = dst[:start+len(short)], codec.AppendUints(prefix[:0], uint64(len(short))<<1|1, compressedID, size)
		}
	}
	return slices.Insert(dst, start, appendSum(prefix, 0, dst[start:])...)
}

// appendSum appends the checksum of dst[from:] and a body.
func appendSum(dst []byte, from int, body []byte) []byte {
	return binary.LittleEndian.AppendUint32(dst, crc32.Update(crc32.Checksum(dst[from:], castagnoli), castagnoli, body))
}

// divert offers each message to take, and returns those that it left.
func divert[T any](list []T, take func(*T) bool) []T {
	for i := range list {
		if !take(&list[i]) {
			continue
		}
		rest := slices.Clone(list[:i])
		for i++; i < len(list); i++ {
			if !take(&list[i]) {
				rest = append(rest, list[i])
			}
		}
		return rest
	}
	return list
}

func (s *Sender) mustWait(key flowKey, payload int) bool {
	return payload >= LargeBytes || (len(s.flows) > 0 && s.byKey[key] != nil)
}

func (s *Sender) queue(key flowKey, own, shared []byte) {
	f := s.byKey[key]
	if f == nil {
		if s.byKey == nil {
			s.byKey = map[flowKey]*flow{}
		}
		f = &flow{key: key}
		s.byKey[key], s.flows = f, append(s.flows, f)
	}
	s.lastID++
	f.waiting = append(f.waiting, outgoing{id: s.lastID, own: own, shared: shared})
	s.queued, s.copied = s.queued+len(own)+len(shared), s.copied+len(own)
}

// AppendPieces appends pieces until it has added so many bytes, or none is left.
func (s *Sender) AppendPieces(dst []byte, bytes int) []byte {
	for end := len(dst) + bytes; len(dst) < end && len(s.flows) > 0; {
		dst = s.AppendPiece(dst, PieceBytes)
	}
	return dst
}

// AppendPiece appends one piece of at most so many bytes, which are no more than PieceBytes. Some large message must be waiting.
func (s *Sender) AppendPiece(dst []byte, most int) []byte {
	i := s.next()
	f := s.flows[i]
	o := &f.waiting[0]
	body := o.own[min(o.sent, len(o.own)):]
	if len(body) == 0 {
		body = o.shared[o.sent-len(o.own):]
	}
	body = body[:min(len(body), most)]
	dst = append(appendSum(codec.AppendUints(dst, uint64(len(body))<<1|1, o.id, uint64(o.size())), len(dst), body), body...)
	o.sent += len(body)
	if o.sent < o.size() {
		return dst
	}
	s.queued, s.copied = s.queued-o.size(), s.copied-len(o.own)
	*o, f.waiting, s.flows = outgoing{}, f.waiting[1:], slices.Delete(s.flows, i, i+1)
	if len(f.waiting) > 0 {
		s.flows = append(s.flows, f)
	} else {
		delete(s.byKey, f.key)
	}
	return dst
}

// next picks the flow that sends a piece. The oldest, which so never starves, takes turns
// with the one nearest its end, which so never waits for a larger. Turns for all would
// have a burst of equals all finish last, and all lie half-arrived at the receiver.
func (s *Sender) next() (at int) {
	if s.oldestsTurn = !s.oldestsTurn; s.oldestsTurn {
		return 0
	}
	for i, f := range s.flows {
		if f.left() < s.flows[at].left() {
			at = i
		}
	}
	return at
}
