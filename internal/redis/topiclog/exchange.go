package topiclog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// Messages pass through exchanges. An exchange is some hidden heads at one hash, which are locked, moved and swept as keys are.
// So PUBLISH is an ordinary write, wherever it stands. Flushes and backups pass them over. journal/pubsub.md has the options.
//
//	channels   a hash from each channel to its audience: the gateways that listen, with their counts of subscribers
//	patterns   the same for patterns, in one row
//	log        a list of the latest messages, also those that had no audience
//	bells      one for each Listener, with the number of its latest message. Each message names the one before, for each of its listeners
//	sources    one for each shard that sends its keyspace events here, with how far those have come
//	drops      a row that is written whenever one of those shards had to drop events
//
// So a message costs in proportion to the gateways that want it, a gateway watches one row, and a gap always shows.
const ofChannels, ofPatterns, ofLog, ofSource, ofDrops = 'c', 'p', 'l', 's', 'd'

const (
	// countedLife is how long a gateway's subscribers count after it has renewed its bell.
	countedLife = 3 * command.ListenEvery

	// MessageLife is how long an exchange keeps a message.
	MessageLife = time.Minute
	// MaxLogBytes bounds those that it keeps.
	MaxLogBytes = 32 << 20
	// MaxPatternsBytes bounds the patterns of all subscribers, with their audiences.
	MaxPatternsBytes = 256 << 10
	// trimEvery is how many messages pass between two looks at the oldest, which may need the disk.
	trimEvery = 1024
)

// Listener is a gateway's name at the exchanges.
type Listener uint64

// ListenerOf shortens a random number, since each message names its listeners.
func ListenerOf(session uint64) Listener { return Listener(session%(1<<48) + 1) }

// audience is listeners, each with a number: its subscribers, or in a message, its previous one.
type audience []byte

func (a audience) all(yield func(Listener, uint64) bool) {
	for r := codec.NewReader(a); r.More() && yield(Listener(r.Uint()), r.Uint()); {
		continue
	}
}

// of returns a listener's number, or zero.
func (a audience) of(listener Listener) uint64 {
	for l, n := range a.all {
		if l == listener {
			return n
		}
	}
	return 0
}

func (a audience) with(l Listener, n uint64) audience { return codec.AppendUints(a, uint64(l), n) }

// Message is one that was published. They are numbered from one in each exchange.
type Message struct {
	Number uint64
	// Kind is Channel or ShardChannel.
	Kind             command.TopicKind
	Channel, Payload []byte
	// Turn may be empty.
	Turn command.Turn
	// Unaddressed means that a listener gets it only for a Lookback.
	Unaddressed bool
}

func (m *Message) append(dst []byte) []byte {
	dst = codec.AppendUints(dst, m.Number, uint64(m.Kind))
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, m.Channel), m.Payload), m.Turn)
}

// readMessage allows for an element of a log that an earlier release has written without a Turn.
func readMessage(r *codec.Reader) Message {
	m := Message{Number: r.Uint(), Kind: command.TopicKind(r.Uint()), Channel: r.Bytes(), Payload: r.Bytes()}
	if r.More() {
		m.Turn = r.Bytes()
	}
	return m
}

// logged is an element of a log.
type logged struct {
	at       cluster.Millis
	previous audience
	Message
	// entry is the first of the shard's log that can have published it, or zero. It needs cluster.Format9.
	entry uint64
}

func readLogged(element []byte) logged {
	r := codec.NewReader(element)
	m := logged{at: cluster.Millis(r.Uint()), previous: r.Bytes(), Message: readMessage(&r)}
	if r.More() {
		m.entry = r.Uint()
	}
	return m
}

// exchange is one that a command has opened. Its changes count once commit is called.
type exchange struct {
	x             *command.Request
	hash          uint64
	channels, log *keyspace.Collection
	patterns      keyspace.Head
	// bells are those that have been read, in the order of their listeners.
	bells []*bell
	err   error
}

// bell is absent if its listener has left, or has not renewed it.
type bell struct {
	keyspace.Head
	listener       Listener
	latest, serial uint64
	// dead means that a write has found its gateway so, since its last renewal.
	dead, changed bool
}

func bellIn(h keyspace.Head) *bell {
	b, r := &bell{Head: h}, codec.NewReader(h.Payload)
	if b.latest = r.Uint(); r.More() {
		b.serial = r.Uint()
	}
	b.dead = r.More()
	return b
}

func openExchange(x *command.Request, hash uint64) *exchange {
	e := &exchange{x: x, hash: hash}
	e.channels, e.log, e.patterns = x.CollectionOf(new(e.load(ofChannels)), keyspace.HashKind), x.CollectionOf(new(e.load(ofLog)), keyspace.ListKind), e.load(ofPatterns)
	return e
}

// load returns an absent head after any error.
func (e *exchange) load(name ...byte) keyspace.Head {
	h := keyspace.Head{Hash: e.hash, Class: keyspace.StagedRows, Name: append([]byte{keyspace.OfExchange}, name...)}
	if e.err == nil {
		h, e.err = e.x.LoadHead(h)
	}
	return h
}

func (e *exchange) bellOf(l Listener) *bell {
	at, known := slices.BinarySearchFunc(e.bells, l, func(b *bell, l Listener) int { return cmp.Compare(b.listener, l) })
	if !known {
		b := bellIn(e.load(binary.BigEndian.AppendUint64([]byte{command.OfBell}, uint64(l))...))
		b.listener = l
		b.noteDeath(e.x)
		e.bells = slices.Insert(e.bells, at, b)
	}
	return e.bells[at]
}

func (e *exchange) eachPattern(yield func(pattern []byte, a audience) bool) {
	for r := codec.NewReader(e.patterns.Payload); r.More() && yield(r.Bytes(), r.Bytes()); {
		continue
	}
}

// publish returns how many subscribers a message has. With none, it is stored only if it is to be kept for a later one.
func (e *exchange) publish(m Message, keep bool) (subscribers int64) {
	direct, _ := e.channels.Get(append([]byte{byte(m.Kind)}, m.Channel...))
	to := audience(slices.Clip(direct))
	e.x.Work += len(e.patterns.Payload) / keyspace.WorkBytes
	for pattern, a := range e.eachPattern {
		if m.Kind == command.Channel && e.x.Match(pattern, m.Channel) {
			to = append(to, a...)
		}
	}
	if len(to) == 0 && !keep {
		return 0
	}
	m.Number, e.x.Work = e.latest()+1, e.x.Work+len(to)/keyspace.SliceBytes
	var previous audience
	for l := range to.all {
		if b := e.bellOf(l); b.Exists() && b.latest != m.Number {
			previous, b.latest, b.changed = previous.with(l, b.latest), m.Number, true
		}
	}
	if previous != nil || keep {
		if m.Number%trimEvery == 0 || e.log.Bytes > MaxLogBytes {
			e.trim(e.x.Now.Add(-MessageLife))
		}
		element := m.append(codec.AppendBytes(codec.AppendUints(nil, uint64(e.x.Now)), previous))
		if e.x.Format >= cluster.Format9 {
			element = codec.AppendUints(element, e.x.Entry)
		}
		e.log.Push(element, keyspace.Right)
	}
	subscribers, _, _ = e.count(to)
	return subscribers
}

// latest returns the number of the last message. Trimming leaves that one, and the log outlives every bell that names a message.
func (e *exchange) latest() uint64 {
	if e.log.Ordered() == 0 {
		return 0
	}
	return readLogged(e.log.At(e.log.Ordered() - 1)).Number
}

// trim removes some of the messages that are from before a time, or past the limit.
func (e *exchange) trim(before cluster.Millis) {
	n, excess := 0, 0
	if e.log.Bytes > MaxLogBytes {
		excess = e.log.Bytes - MaxLogBytes + keyspace.LightBytes/2
	}
	e.log.Each(0, min(e.log.Ordered()-1, 4*trimEvery), false, func(element []byte) bool {
		if excess <= 0 && readLogged(element).at >= before {
			return false
		}
		n, excess = n+1, excess-len(element)
		return true
	})
	if n > 0 {
		e.log.Cut(0, n)
	}
}

// outlast reports whether a head had to be given more time, to outlive the bells. A message without an audience has met none.
func (e *exchange) outlast(h *keyspace.Head) bool {
	life := command.BellLife
	if len(e.bells) == 0 {
		life = MessageLife / 2
	}
	short := h.Expiry <= e.x.Now.Add(life)
	if short {
		h.Expiry = e.x.Now.Add(2 * life)
	}
	return short
}

func (e *exchange) commit() error {
	if e.err != nil {
		return e.err
	}
	e.saveBells()
	switch p := &e.patterns; {
	case len(p.Payload) > 0 && (e.outlast(p) || !bytes.Equal(p.Payload, p.Stored.Payload)):
		p.Kind = keyspace.StringKind
		e.x.Save(p)
	case len(p.Payload) == 0 && p.Exists():
		e.x.Remove(p)
	}
	for _, c := range [...]*keyspace.Collection{e.channels, e.log} {
		if c.Changed || c.Exists() {
			c.Changed = e.outlast(&c.Head) || c.Changed
		}
		if err := c.Commit(); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) saveBells() {
	for _, b := range e.bells {
		if b.changed {
			if b.Kind, b.Payload = keyspace.StringKind, codec.AppendUints(nil, b.latest); b.dead {
				b.Payload = codec.AppendUints(b.Payload, b.serial, 1)
			} else if b.serial != 0 {
				b.Payload = codec.AppendUints(b.Payload, b.serial)
			}
			e.x.SaveUntil(&b.Head, b.Expiry)
		}
	}
}
