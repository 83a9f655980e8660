package command_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/invariant"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
)

var (
	meterSeeds = flag.Int("meter-seeds", 1, "how many seeds TestEveryCommandKeepsToItsLimits plays for each command")
	meterSlow  = flag.Duration("meter-slow", 0, "have that test log the requests that take longer, which shows steps that are not counted")
)

// A request's cost is the bytes that it allocates and the bytes of rows that it reads. Neither depends on the machine.
// Garbage counts too, so the caps are a few times the limits of each lane.
var costCaps = map[eval.Lane]struct{ allocated, read uint64 }{
	eval.Light: {24 << 20, 16 << 20},
	eval.Long:  {640 << 20, 2 * keyspace.MaxWork * keyspace.WorkBytes},
}

// TestEveryCommandKeepsToItsLimits spells each command of the table from its syntax, with long keys, large values and
// repeated arguments. It sends that alone, in a script's loop and as a part of a transaction across shards, with the feed on and off.
func TestEveryCommandKeepsToItsLimits(t *testing.T) {
	h := newHoard(t)
	for _, spec := range command.All() {
		if !spec.OnShard() || spec.Keys.First == 0 || spec.Has(command.Wraps) {
			continue
		}
		t.Run(spec.Name, func(t *testing.T) {
			for seed := range uint64(*meterSeeds) {
				for _, shape := range shapes {
					s := speller{random: rand.New(rand.NewPCG(seed, uint64(spec.Number)<<8|uint64(shape[0]))), spec: spec, shape: shape}
					h.drive(t, s.spell(), s.random.IntN(2) == 0, []string{alone, acrossShards}[s.random.IntN(2)])
				}
			}
		})
	}
}

// A seed seldom spells these, since each needs several rare choices together.
func TestRareCommandsKeepToTheirLimits(t *testing.T) {
	h := newHoard(t)
	wide, tall := hoardKey("list", "wide"), hoardKey("list", "tall")
	for _, words := range [][]string{
		slices.Concat([]string{"sort", tall, "by", "nosort", "limit", "0", "1"}, slices.Repeat([]string{"get", "#"}, 3000), []string{"store", "{t}out"}),
		{"sort_ro", wide, "by", padded("*", 16_000), "limit", "0", "1"},
	} {
		h.drive(t, words, false, alone, acrossShards)
	}
	h.drive(t, repeat("rpush "+hoardKey("list", "long"), "1", 60_000, 0, 0), true, alone, acrossShards)
	h.drive(t, slices.Concat([]string{"xclaim", hoardKey("stream", "small"), hoardMember("tall", 0), hoardMember("tall", 1), "0"}, slices.Repeat([]string{"0-1"}, 20_000), []string{"justid"}), false)
	// Each element names a hash here, in which a long field is then looked up.
	h.do(repeat("rpush {t}names", "wide", 20_000, 0, 0)...)
	h.expect("-ERR the request exceeds the limit", "sort_ro", "{t}names", "by", padded("{t}hash:*->", largeValueBytes))
}

// shapes name the keys of each type. A wide one has many short members, and a long one also the longest name.
// A tall one has that name too, and few members that are as long as may be.
var shapes = []string{"small", "wide", "long", "tall"}

const (
	wideMembers, tallMembers = 20_000, 200
	largeValueBytes          = 400 << 10
)

func padded(start string, size int) string {
	return start + strings.Repeat("x", max(size-len(start), 0))
}

func hoardKey(group, shape string) string {
	if shape == "long" || shape == "tall" {
		return padded("{t}"+group+":"+shape, command.MaxKeyBytes)
	}
	return "{t}" + group + ":" + shape
}

func hoardMember(shape string, i int) string {
	if shape == "tall" {
		return padded(strconv.Itoa(i), command.MaxKeyBytes)
	}
	return strconv.Itoa(i)
}

// hoard is a shard with a key of each type and shape, which the requests leave as it is.
type hoard struct {
	*shard
	// state is the image of a transaction that has fetched no key.
	state []byte
	// read counts the bytes of the rows that requests have read.
	read uint64
}

func newHoard(t *testing.T) *hoard {
	h := &hoard{shard: newShard(t)}
	must := func(words ...string) {
		if reply := h.do(words...); reply[0] == '-' {
			t.Fatalf("%.20q: %s", words[:2], reply)
		}
	}
	for _, shape := range shapes {
		members := map[string]int{"small": 3, "wide": wideMembers, "long": wideMembers, "tall": tallMembers}[shape]
		value := map[string]string{"small": "1", "wide": "10", "long": "10", "tall": padded("", largeValueBytes)}[shape]
		var names, pairs, scored, places []string
		for i := range members {
			name := hoardMember(shape, i)
			names = append(names, name)
			pairs = append(pairs, name, "1")
			scored = append(scored, strconv.Itoa(i), name)
			places = append(places, fmt.Sprint(float64(i)/wideMembers), "1", name)
		}
		stream, name := hoardKey("stream", shape), hoardMember(shape, 0)
		must("set", hoardKey("string", shape), value)
		must("pfadd", hoardKey("hyperloglog", shape), name)
		must(slices.Concat([]string{"hset", hoardKey("hash", shape)}, pairs, []string{name, value})...)
		must(slices.Concat([]string{"hexpire", hoardKey("hash", shape), "1000", "fields", strconv.Itoa(members / 2)}, names[:members/2])...)
		must(slices.Concat([]string{"sadd", hoardKey("set", shape)}, names)...)
		must(slices.Concat([]string{"zadd", hoardKey("sorted-set", shape)}, scored)...)
		must(slices.Concat([]string{"geoadd", hoardKey("geo", shape)}, places)...)
		must(slices.Concat([]string{"rpush", hoardKey("list", shape), value}, names)...)
		must("xadd", stream, "0-1", name, value)
		for chunk := range slices.Chunk(names, 100) {
			must(append([]string{"eval", "for _, name in ipairs(ARGV) do redis.call('xadd', KEYS[1], '0-*', name, 1) end", "1", stream}, chunk...)...)
		}
		for _, group := range []string{"g", hoardMember("tall", 0)} {
			must("xgroup", "create", stream, group, "0")
			must("xreadgroup", "group", group, name, "count", strconv.Itoa(min(members/2, 1+20_000/len(group))), "streams", stream, ">")
		}
	}
	var share command.Share
	share.Fetch(nil, 0)
	replies, _, _ := share.Replies(h.Evaluate(h.now, false, share.ReadBody(resp.RESP2)))
	fetched, _ := command.Reply(replies[0])
	h.state = command.EndDeclared(fetched.Text)
	return h
}

// Get implements rows.Reader.
func (h *hoard) Get(key []byte) ([]byte, bool) {
	row, found := h.Rows.Get(key)
	h.read += uint64(len(key) + len(row.Value))
	return row.Value, found && row.Value != nil
}

// Scan implements rows.Reader.
func (h *hoard) Scan(span rows.Span, visit func(key, value []byte) bool) {
	all := rows.Overlay{Top: h.Rows, Base: rows.Empty{}}
	all.Scan(span, func(key, value []byte) bool {
		h.read += uint64(len(key) + len(value))
		return visit(key, value)
	})
}

// The ways in which a command is sent.
const alone, acrossShards, inALoop = "alone", "across shards", "in a loop"

// drive sends a command in each way, in a lane that many requests share. If it needs more, some ways get the last lane too.
func (h *hoard) drive(t *testing.T, words []string, feeding bool, inFull ...string) {
	var share command.Share
	share.Add(0, command.Words(words...))
	ways := map[string][]byte{
		alone:        command.Body(words),
		acrossShards: share.RunBody(&command.Run{Proto: resp.RESP2, Write: true, Image: h.state, Allowance: command.MaxComputedBytes}),
		inALoop:      command.Body(append([]string{"eval", "for i = 1, 300 do redis.pcall(unpack(ARGV)) end", "1", "{t}"}, words...)),
	}
	for way, body := range ways {
		if h.meter(t, way, words, body, eval.Light, feeding) && slices.Contains(inFull, way) {
			h.meter(t, way, words, body, eval.Long, feeding)
		}
	}
}

// meter evaluates a request, checks its cost, and reports whether it needs a later lane.
func (h *hoard) meter(t *testing.T, way string, words []string, body []byte, lane eval.Lane, feeding bool) bool {
	call, _ := callOn(h, lane)
	call.Now, call.Stamp, call.Format = h.now, 1<<40, h.Format
	call.Feeding, call.Clock = feeding, new(eval.Clock)
	if feeding { // keyspace events, too, repeat a key
		kinds, _ := command.ParseEventKinds([]byte("KEA"))
		call.Notify = uint16(kinds)
	}
	h.read = 0
	before, began := allocated(), time.Now()
	reply := command.NewEvaluator(script.New).Evaluate(call, body)
	spent, took := allocated()-before, time.Since(began)
	if invariant.Costly { // which copies each key that is scanned, twice across shards
		spent -= min(spent, 2*h.read)
	}

	name := fmt.Sprintf("%s %s, in lane %d, feed %t", outline(words), way, lane, feeding)
	if most := costCaps[lane]; spent > most.allocated || h.read > most.read {
		t.Errorf("%s: allocated %d MiB and read %d MiB, and gave %.60q", name, spent>>20, h.read>>20, reply)
	}
	if call.Panic != "" {
		t.Errorf("%s: %s", name, call.Panic)
	}
	if changes := len(call.Tx.Changes()); changes > 0 && !call.Unfinished && reply[0] == '-' {
		t.Errorf("%s: changed %d rows, and gave %.60q", name, changes, reply)
	}
	if *meterSlow > 0 && took > *meterSlow {
		t.Logf("%s: took %v, and gave %.60q", name, took, reply)
	}
	return call.Unfinished
}

// outline shortens a command for a message.
func outline(words []string) string {
	var short []string
	for _, word := range words[:min(len(words), 10)] {
		if len(word) > 24 {
			word = fmt.Sprintf("%s<%d bytes>", strings.TrimRight(word[:24], "x"), len(word))
		}
		short = append(short, word)
	}
	return fmt.Sprintf("%s (%d words)", strings.Join(short, " "), len(words))
}

// speller makes one command from its syntax. It chooses each operand once, so that a repeated one is either the same or numbered.
type speller struct {
	random *rand.Rand
	spec   *command.Spec
	shape  string
	// repeats is how often each part that may repeat comes, and round which of those is being spelled.
	repeats, round int
	distinct       bool
	chosen         map[string]int
	words          []string
	bytes          int
}

func (s *speller) spell() []string {
	syntax := strings.Fields(strings.NewReplacer("[", " [ ", "]", " ] ", "(", " ( ", ")", " ) ").Replace(s.spec.Syntax))
	s.repeats = []int{1, 25, 800, 20_000}[s.random.IntN(4)]
	s.distinct = s.random.IntN(2) == 0
	s.chosen = map[string]int{}
	for ; ; s.repeats /= 2 {
		s.words, s.bytes = []string{s.spec.Name}, 0
		s.choice(syntax)
		if s.fits() {
			return s.words
		}
	}
}

func (s *speller) fits() bool {
	return s.bytes < command.MaxComputedBytes/2 && len(s.words) <= command.MaxArgs
}

// pick returns a number below n, which is the same each time for one name.
func (s *speller) pick(name string, n int) int {
	if _, known := s.chosen[name]; !known {
		s.chosen[name] = s.random.IntN(n)
	}
	return s.chosen[name]
}

// parts divides syntax into words and bracketed groups.
func parts(syntax []string) (all [][]string) {
	depth, start := 0, 0
	for i, word := range syntax {
		switch word {
		case "[", "(":
			depth++
		case "]", ")":
			depth--
		}
		if depth == 0 {
			all, start = append(all, syntax[start:i+1]), i+1
		}
	}
	return all
}

// choice spells one of some alternatives.
func (s *speller) choice(syntax []string) {
	alternatives := [][][]string{nil}
	for _, part := range parts(syntax) {
		if last := len(alternatives) - 1; part[0] == "|" {
			alternatives = append(alternatives, nil)
		} else {
			alternatives[last] = append(alternatives[last], part)
		}
	}
	s.sequence(alternatives[s.pick(strings.Join(syntax, " "), len(alternatives))])
}

func (s *speller) sequence(all [][]string) {
	last := len(all) - 1
	if last < 0 || all[last][0] != "..." {
		for i, part := range all {
			s.part(part, all[:i])
		}
		return
	}
	// The words before these come once, and all else before an ellipsis repeats.
	once := map[string]int{"WEIGHTS": 1, "BYPOLYGON": 2}[all[0][0]]
	if len(all[last-1]) > 1 {
		once = last - 1
	}
	s.sequence(all[:once])
	first := 1
	if once > 0 {
		first = 0
	}
	for s.round = first; s.round <= s.repeats && s.fits(); s.round++ {
		s.sequence(all[once:last])
	}
	s.round = 0
}

func (s *speller) part(part []string, before [][]string) {
	inner := part[min(1, len(part)-1) : len(part)-1]
	counted := len(before) > 0 && slices.Contains([]string{"FIELDS", "BYPOLYGON"}, before[len(before)-1][0])
	switch word := part[0]; {
	case word == "(", word == "[" && (slices.Contains(inner, "...") || s.pick(strings.Join(part, " "), 2) == 0):
		s.choice(inner)
	case word == "[":
	case word == "numkeys" || (word == "n" && counted):
		s.add(strconv.Itoa(s.repeats + 1))
	case word == strings.ToUpper(word):
		s.add(word)
	default:
		s.add(s.operand(word))
	}
}

func (s *speller) add(word string) {
	s.words = append(s.words, word)
	s.bytes += len(word)
}

func (s *speller) operand(name string) string {
	oneOf := func(choices ...string) string { return choices[s.pick(name, len(choices))] }
	number := 0
	if s.distinct {
		number = s.round
	}
	switch name {
	case "key", "source":
		group := strings.Replace(s.spec.Group, "bitmap", "string", 1)
		if group == "generic" || group == "server" {
			group = oneOf("list", "set", "sorted-set", "hash", "stream")
		}
		return hoardKey(group, s.shape)
	case "destination", "newkey":
		return hoardKey("new", s.shape)
	case "member", "field", "pivot":
		return hoardMember(oneOf(s.shape, s.shape, "tall"), number)
	case "group":
		return oneOf("g", hoardMember("tall", 0))
	case "consumer":
		return oneOf(hoardMember(s.shape, 0), hoardMember("tall", 1), padded("", largeValueBytes))
	case "value", "element", "old", "payload", "channel", "message":
		return oneOf(hoardMember(s.shape, number), hoardMember("tall", number), padded("", largeValueBytes))
	case "pattern":
		if s.spec.Group != "generic" {
			return oneOf("*", strings.Repeat("*x", 120)+"y")
		}
		return oneOf("#", padded("{t}*", 16_000), padded("*", 16_000), padded("*", largeValueBytes), padded("{t}hash:wide*->", largeValueBytes), "{t}*")
	case "id":
		if s.spec.Name == "xreadgroup" {
			return oneOf(">", "0")
		}
		return "0-" + strconv.Itoa(number+1)
	case "start", "min", "threshold":
		return s.bound("0", "-inf", "-")
	case "stop", "end", "max":
		return s.bound("-1", "+inf", "+")
	case "count":
		return oneOf("1000000", "1000000", "-500000")
	case "offset":
		return oneOf("0", "4000000")
	case "type":
		return "i64"
	case "min-idle-ms", "cursor", "index":
		return "0"
	case "longitude", "latitude":
		return fmt.Sprint(1 + float64(s.round%7)/10)
	case "score", "weight", "db":
		return strconv.Itoa(1 + s.round)
	case "unix-seconds", "unix-ms":
		return "2000000000000"
	}
	return "1000000"
}

// bound returns the form of a range's end that the command takes.
func (s *speller) bound(rank, score, name string) string {
	switch {
	case s.spec.Group == "stream" && s.spec.Name != "xtrim" && s.spec.Name != "xadd", strings.Contains(s.spec.Name, "lex"):
		return name
	case strings.Contains(s.spec.Name, "score"), s.spec.Name == "zcount":
		return score
	}
	return rank
}
