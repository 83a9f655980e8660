package topiclog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file is what a gateway asks of an exchange. The first argument of each command begins with a Tuning. A second has its Serial and Lookback.

const (
	// hearBytes is about the most that one read of messages returns, unless the first is larger.
	hearBytes = 4 << 20
	// tidyChannels is how many channels each renewal clears of listeners that are gone.
	tidyChannels = 32
)

// Tuning is a listener's place at the exchange with some hash.
type Tuning struct {
	Exchange uint64
	Listener Listener
	// Heard is the number of the last message that it has.
	Heard uint64
	// Serial is that of the News after its last write, or zero if it relies on none.
	Serial uint64
	// Lookback may be nil. It needs cluster.Format8.
	Lookback *Lookback
}

// Interest is how many of a gateway's clients subscribe to a topic.
type Interest struct {
	command.Topic
	Subscribers int
}

// News is an exchange's answer to a listener.
type News struct {
	// Whole means that the exchange knew the listener and all its writes, and that no message after Heard is known to be gone.
	Whole bool
	// Latest is the number of the listener's last message.
	Latest uint64
	// Refused are the places of the interests that there was no room for.
	Refused  []int
	Messages []Message
	// Serial rises with each of the listener's writes. Dropped changes whenever keyspace events were lost, and is zero long after.
	Serial, Dropped uint64

	// LookedBack means that the rest is set. End is the number of the exchange's last message, and Messages has all that are wanted up to Through.
	LookedBack   bool
	End, Through uint64
	Ages         []Age
}

func (t Tuning) encode() []byte {
	return codec.AppendUints(nil, t.Exchange, uint64(t.Listener), t.Heard)
}

func (t Tuning) body(name string, first []byte) []byte {
	second := codec.AppendUints(nil, t.Serial)
	if back := t.Lookback; back != nil {
		second = codec.AppendUints(second, back.After, codec.Flag(back.All), uint64(back.Within))
	}
	return command.Body(command.Args{[]byte(name), first, second})
}

// readTuning takes a reader of a command's first argument.
func readTuning(r *codec.Reader, args command.Args) Tuning {
	t := Tuning{Exchange: r.Uint(), Listener: Listener(r.Uint()), Heard: r.Uint()}
	second := codec.NewReader(slices.Concat(args[2:]...))
	t.Serial = second.Uint()
	if second.More() {
		t.Lookback = &Lookback{second.Uint(), second.Bool(), time.Duration(second.Uint())}
	}
	return t
}

// newsFor begins an answer. An exchange that was recovered from an older copy may lack a listener's last writes.
func (e *exchange) newsFor(t Tuning) News {
	b := e.bellOf(t.Listener)
	return News{
		Whole: b.Exists() && b.latest >= t.Heard && b.serial >= t.Serial, Latest: b.latest, Dropped: e.load(ofDrops).Stamp,
		LookedBack: t.Lookback != nil, End: e.latest(),
	}
}

// WatchBody returns a watch for a message after Heard.
func (t Tuning) WatchBody() []byte {
	return command.Body(command.Args{[]byte("_ready"), []byte("_rung"), t.encode()})
}

// HearBody returns a read of the messages after Heard.
func (t Tuning) HearBody() []byte { return t.body("_hear", t.encode()) }

// ListenBody returns a write that sets some interests, and renews the listener's bell or else removes it. It may be repeated.
func (t Tuning) ListenBody(interests []Interest, stays bool) []byte {
	b := codec.AppendUints(t.encode(), codec.Flag(stays))
	for _, i := range interests {
		b = codec.AppendBytes(codec.AppendUints(b, uint64(i.Subscribers), uint64(i.Kind)), []byte(i.Name))
	}
	return t.body("_listen", b)
}

// These are the flags that encoded News begins with. Release 0.9 needs hasSerial.
const isWhole, hasSerial, hasLookback = 1, 2, 4

func (n *News) encode() []byte {
	flags := isWhole*codec.Flag(n.Whole) | hasSerial | hasLookback*codec.Flag(n.LookedBack)
	b := codec.AppendUints(nil, flags, n.Latest, n.Serial, n.Dropped, uint64(len(n.Refused)))
	for _, at := range n.Refused {
		b = codec.AppendUints(b, uint64(at))
	}
	if n.LookedBack {
		b = codec.AppendUints(b, n.End, n.Through, uint64(len(n.Ages)))
		for _, a := range n.Ages {
			b = codec.AppendUints(b, a.Number, codec.Signed(int64(a.Age)))
		}
	}
	for i := range n.Messages {
		b = n.Messages[i].append(b)
		if n.LookedBack {
			b = codec.AppendUints(b, codec.Flag(n.Messages[i].Unaddressed))
		}
	}
	return b
}

// ReadNews reads the reply to a HearBody or a ListenBody, and keeps parts of it.
func ReadNews(reply []byte) (News, error) {
	v, err := command.Reply(reply)
	if err != nil {
		return News{}, err
	}
	r := codec.NewReader(v.Text)
	flags := r.Uint()
	n := News{Whole: flags&isWhole != 0, LookedBack: flags&hasLookback != 0, Latest: r.Uint(), Serial: r.Uint(), Dropped: r.Uint()}
	for range r.Count(1) {
		n.Refused = append(n.Refused, int(r.Uint()))
	}
	if n.LookedBack {
		n.End, n.Through = r.Uint(), r.Uint()
		for range r.Count(2) {
			n.Ages = append(n.Ages, Age{r.Uint(), time.Duration(r.Int())})
		}
	}
	for r.More() {
		m := readMessage(&r)
		m.Unaddressed = n.LookedBack && r.Bool()
		n.Messages = append(n.Messages, m)
	}
	return n, r.Err()
}

// rung is "_rung". The bell is the only row that it reads.
func rung(x *command.Request, args command.Args) error {
	r := codec.NewReader(args[1])
	t := readTuning(&r, args)
	e := exchange{x: x, hash: t.Exchange}
	b := e.bellOf(t.Listener)
	return cmp.Or(e.err, x.Boolean(!b.Exists() || b.latest != t.Heard))
}

// hear is "_hear". It goes back from the listener's latest message, and so reads no other's, unless it looks back.
func hear(x *command.Request, args command.Args) error {
	r := codec.NewReader(args[1])
	t := readTuning(&r, args)
	e := openExchange(x, t.Exchange)
	news, size := e.newsFor(t), 0
	gone := news.End - uint64(e.log.Ordered())
	var allAfter uint64
	news.Ages, allAfter = e.lookBack(t.Lookback)
	if t.Lookback != nil && t.Lookback.All && allAfter < gone {
		news.Whole = false
	}
	// number is the listener's next message on the way back, and next is that of any kind.
	number, next := news.Latest, news.End
	wanted := func() bool {
		if next <= allAfter {
			next = min(next, number)
		}
		return next > gone && (next > allAfter || number > t.Heard)
	}
	news.Through = news.End
	for wanted() && e.log.Err() == nil {
		e.log.Each(0, int(next-gone), true, func(element []byte) bool {
			m := readLogged(element)
			if m.Number <= next {
				m.Unaddressed = m.Number != number || number <= t.Heard
				if !m.Unaddressed {
					number = m.previous.of(t.Listener)
				}
				news.Messages, size = append(news.Messages, m.Message), size+m.size()
				next = min(next, m.Number) - 1
			}
			for size > hearBytes && len(news.Messages) > 1 {
				news.Through = news.Messages[0].Number - 1
				news.Messages, size = news.Messages[1:], size-news.Messages[0].size()
			}
			return wanted() && m.Number-next <= keyspace.SeekAfter
		})
	}
	if err := cmp.Or(e.err, e.log.Err(), x.Holding(size)); err != nil {
		return err
	}
	if news.Whole = news.Whole && number == t.Heard; !news.Whole {
		news.Messages = nil
	}
	slices.Reverse(news.Messages)
	return x.Bulk(news.encode())
}

func (m *Message) size() int {
	return keyspace.SliceBytes + len(m.Channel) + len(m.Payload) + len(m.Turn)
}

// listen is "_listen".
func listen(x *command.Request, args command.Args) error {
	r := codec.NewReader(args[1])
	t, stays := readTuning(&r, args), r.Bool()
	e := openExchange(x, t.Exchange)
	b := e.bellOf(t.Listener)
	news := e.newsFor(t)
	if news.Whole || t.Serial == 0 { // otherwise the gap shows again, in case this reply is lost
		news.Serial = b.serial + 1
	}
	if x.IsRetired() { // its messages are now published in another store, so the subscribers are cut off, as by a gap
		news.Whole = false
	}
	b.serial, b.dead = news.Serial, false
	if b.Exists() && (!r.More() || x.Random().IntN(tidyChannels) == 0) {
		e.trim(b.Expiry.Add(-command.BellLife - MessageLife)) // by the last renewal, so that an outage of the shard ages no message
		e.tidy()
	}
	expiry := x.Now
	if stays {
		expiry = x.Now.Add(command.BellLife)
	}
	b.moveAlarm(x, expiry)
	b.Kind, b.Expiry, b.changed = keyspace.StringKind, expiry, true
	patterns := patternTable{e: e}
	for at := 0; r.More() && x.Exceeded() == nil; at++ {
		var fits bool
		if subscribers, kind, name := r.Uint(), command.TopicKind(r.Uint()), r.Bytes(); kind == command.Pattern {
			fits = patterns.listen(name, t.Listener, subscribers)
		} else {
			fits = e.listenToChannel(append([]byte{byte(kind)}, name...), t.Listener, subscribers)
		}
		if !fits {
			news.Refused = append(news.Refused, at)
		}
	}
	patterns.store()
	return cmp.Or(command.MalformedIf(r.Err()), x.Bulk(news.encode()), e.commit())
}

// revised returns an audience with a listener's new count, and without those that are gone.
func (e *exchange) revised(old audience, listener Listener, subscribers uint64) (a audience) {
	e.x.Work += 1 + len(old)/keyspace.SliceBytes
	for l, n := range old.all {
		if l != listener && e.bellOf(l).Exists() {
			a = a.with(l, n)
		}
	}
	if subscribers > 0 {
		a = a.with(listener, subscribers)
	}
	return a
}

// listenToChannel reports false if the listener is new to the channel, and the exchange is full.
func (e *exchange) listenToChannel(field []byte, listener Listener, subscribers uint64) bool {
	old, _ := e.channels.Get(field)
	if subscribers > 0 && audience(old).of(listener) == 0 && (e.channels.Values() >= command.MaxMembers/2 || e.channels.Bytes >= command.MaxCollectionBytes/2) {
		return false
	}
	e.setChannel(field, e.revised(old, listener, subscribers))
	return true
}

// patternTable is an exchange's patterns while they are being changed.
type patternTable struct {
	e         *exchange
	audiences map[string]audience
	bytes     int
}

// listen is listenToChannel for a pattern.
func (t *patternTable) listen(pattern []byte, listener Listener, subscribers uint64) bool {
	if t.audiences == nil {
		t.audiences = map[string]audience{}
		for pattern, a := range t.e.eachPattern {
			t.set(pattern, t.e.revised(a, 0, 0))
		}
	}
	old := t.audiences[string(pattern)]
	if subscribers > 0 && old.of(listener) == 0 && t.bytes+len(pattern) > MaxPatternsBytes {
		return false
	}
	t.set(pattern, t.e.revised(old, listener, subscribers))
	return true
}

func (t *patternTable) set(pattern []byte, a audience) {
	if old, known := t.audiences[string(pattern)]; known {
		t.bytes -= len(pattern) + len(old)
	}
	if delete(t.audiences, string(pattern)); len(a) > 0 {
		t.audiences[string(pattern)], t.bytes = a, t.bytes+len(pattern)+len(a)
	}
}

// store brings the exchange's row up to date, if any pattern was named.
func (t *patternTable) store() {
	if t.audiences == nil {
		return
	}
	var row []byte
	for _, pattern := range slices.Sorted(maps.Keys(t.audiences)) {
		row = codec.AppendBytes(codec.AppendBytes(row, []byte(pattern)), t.audiences[pattern])
	}
	t.e.patterns.Payload = row
}

func (e *exchange) setChannel(field []byte, a audience) {
	if len(a) == 0 {
		e.channels.Unset(field)
	} else if _, err := e.channels.Set(field, a); err != nil {
		e.err = cmp.Or(e.err, err)
	}
}

// tidy removes some of what dead gateways have left.
func (e *exchange) tidy() {
	for _, m := range e.channels.Sample(e.x.Random(), tidyChannels) {
		if a := e.revised(m.Value, 0, 0); len(a) != len(m.Value) {
			e.setChannel(m.Name, a)
		}
	}
}
