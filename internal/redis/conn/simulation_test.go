package conn

import (
	"flag"
	"fmt"
	"hash/fnv"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var (
	seeds     = flag.Uint64("seeds", 60, "how many seeds TestSimulation plays")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
)

// longestPause is how long the gateway may leave a socket unread.
const longestPause = 200 * ms

// caller is an application's thread. It pushes rising numbers on lists of its own, so each list shows the order in
// which its writes have landed. It sends one batch of commands at a time, and often gives up and closes its connection.
type caller struct {
	w    *world
	keys []string
	line *sharedLine
	// varied lets it choose unordered connections, and send scripts that also push on a list which they have not declared.
	varied bool
	// cramped means that others hold so much memory that a pipeline cannot wait.
	cramped bool
	// mixed means that only some of its keys are patient.
	mixed bool
	// rounds is how many more batches it sends.
	rounds int
	// batch is what is under way, since sent.
	batch []*request
	sent  time.Duration
	// pushes are all that it has sent, by number less one.
	pushes []*request
}

// sharedLine is the connection of some callers.
type sharedLine struct {
	*socket
	callers   []*caller
	impatient bool
	// takers are those of the replies to come.
	takers []func(resp.Value)
}

// strayingScript has no space, at which a socket would split it.
const strayingScript = "redis.call('rpush',ARGV[2],ARGV[1]);return(redis.call('rpush',KEYS[1],ARGV[1]))"

// undeclared names the list on which that script repeats a key's pushes.
func undeclared(key string) string { return "copy:" + key }

type request struct {
	text string
	// keys are those that it pushes number on, or reads the last number of.
	keys   []string
	number int
	write  bool
	strays bool
	resent bool
	batch  []*request
	// reply is empty if the caller did not wait for it.
	reply string
}

func (r *request) failed() bool { return strings.HasPrefix(r.reply, "-") }

func (r *request) patient() bool {
	return slices.ContainsFunc(r.keys, func(key string) bool { return strings.HasPrefix(key, "rq:") })
}

func (r *request) confirmed() bool { return r.reply != "" && !r.failed() }

// dial opens a new connection, and sends some requests again, if any are given.
func (c *caller) dial(again ...*request) {
	l, s := c.line, c.w.dial()
	l.socket, l.takers = s, nil
	s.onReply = func() {
		if len(l.takers) == 0 {
			c.w.t.Fatal("a reply came for no command")
		}
		take, reply := l.takers[0], s.replies[0]
		l.takers, s.replies = l.takers[1:], nil
		take(reply)
	}
	for _, other := range l.callers {
		if other.batch != nil { // which was lost with the last connection
			other.batch = nil
			c.w.after(0, other.next)
		}
	}
	switch l.impatient = again == nil && c.w.random.IntN(4) == 0; {
	case again != nil:
		c.play(again...)
	case l.impatient:
		c.play(&request{text: "client setname " + []string{"impatient", "impatient:unordered"}[c.w.random.IntN(2)]})
	case c.varied && c.w.random.IntN(2) == 0:
		c.play(&request{text: "client setname unordered"})
	case c.w.random.IntN(2) == 0: // at once, on any key that it has just given up
		c.play(slices.Concat(c.push(0, c.keys[0]), c.push(0, c.keys[1]), c.push(0, c.keys[2]))...)
	default:
		c.next()
	}
}

func (c *caller) push(padding int, keys ...string) (requests []*request) {
	r := &request{keys: keys, number: len(c.pushes) + 1, write: true}
	c.pushes = append(c.pushes, r)
	for _, key := range keys {
		requests = append(requests, &request{text: fmt.Sprintf("rpush %s %d:%s", key, r.number, strings.Repeat("v", padding))})
	}
	if len(keys) == 1 {
		r.text = requests[0].text
		return []*request{r}
	}
	r.text = "exec"
	return slices.Concat([]*request{{text: "multi"}}, requests, []*request{r})
}

// pushByScript may put the script in a MULTI.
func (c *caller) pushByScript(key string) []*request {
	r := c.push(0, key)[0]
	r.strays, r.text = true, fmt.Sprintf("eval %s 1 %s %d: %s", strayingScript, key, r.number, undeclared(key))
	if c.w.random.IntN(4) > 0 {
		return []*request{r}
	}
	queued := &request{text: r.text}
	r.text = "exec"
	return []*request{{text: "multi"}, queued, r}
}

func (c *caller) next() {
	if c.rounds--; c.rounds < 0 {
		return
	}
	random := c.w.random
	length, padding := []int{1, 1, 1, 4, 30, 300, 300}[random.IntN(7)], []int{0, 600}[random.IntN(2)]
	if length == 1 {
		padding *= 200
	}
	var batch []*request
	for range length {
		key := c.keys[random.IntN(len(c.keys))]
		switch draw := random.IntN(100); {
		case c.varied && draw < max(40/length, 2):
			batch = append(batch, c.pushByScript(key)...)
		case draw < 55:
			batch = append(batch, c.push(padding, key)...)
		case draw < 60:
			batch = append(batch, c.push(padding, c.keys[:2]...)...)
		case draw < 90:
			batch = append(batch, &request{text: "lindex " + key + " -1", keys: []string{key}, number: len(c.pushes)})
		default:
			others := []string{"echo " + strconv.Itoa(draw), "exists " + strings.Join(c.keys, " "), "dbsize", "scan 0 count 1"}
			batch = append(batch, &request{text: others[random.IntN(len(others))]})
		}
	}
	s := c.line.socket
	if random.IntN(2) == 0 { // its reader gets no processor for a while
		s.pauseReader(true)
		c.w.after(c.w.upTo(longestPause), func() { s.pauseReader(false) })
	}
	if c.play(batch...); length == 1 && padding == 0 && batch[len(batch)-1].patient() && !c.line.impatient && random.IntN(2) == 0 {
		c.w.after(time.Second+c.w.upTo(4*time.Second), func() { c.resend(batch) })
	} else if random.IntN(2) == 0 {
		c.w.after(c.w.upTo([]time.Duration{0, ms, 5 * ms, 100 * ms, 3 * time.Second}[random.IntN(5)]), func() {
			if len(c.batch) > 0 && c.batch[0] == batch[0] {
				c.batch = nil
				s.close()
				c.dial()
			}
		})
	}
}

// resend is a library's timeout. No gateway could know of a reply that crosses the close, so that is left out.
func (c *caller) resend(batch []*request) {
	if len(c.batch) > 0 && c.batch[0] == batch[0] && c.line.conn.pipe.retries.watching() {
		c.batch = nil
		batch[len(batch)-1].resent = true
		c.line.close()
		c.dial(batch...)
	}
}

func (c *caller) play(batch ...*request) {
	s := c.line.socket
	c.batch, c.sent = batch, c.w.Mono()
	for _, r := range batch {
		r.batch = batch
	}
	// Behind a read, the rest may come much later, as from another user of the connection.
	if len(batch) > 1 && !batch[0].write && batch[0].keys != nil {
		c.send(batch[:1])
		c.w.after(c.w.upTo(6*time.Second), func() {
			if !s.closed {
				c.send(batch[1:])
			}
		})
	} else {
		c.send(batch)
	}
}

func (c *caller) send(requests []*request) {
	var texts []string
	for _, r := range requests {
		texts = append(texts, r.text)
		c.line.takers = append(c.line.takers, func(reply resp.Value) {
			if c.judge(r, reply); r == r.batch[len(r.batch)-1] {
				c.batch = nil
				c.w.after(c.w.upTo(300*ms), c.next)
			}
		})
	}
	c.line.send(texts...)
}

func numberOf(v resp.Value) int {
	digits, _, _ := strings.Cut(string(v.Text), ":")
	n, _ := strconv.Atoi(digits)
	return n
}

func (c *caller) judge(r *request, reply resp.Value) {
	t, took := c.w.t, c.w.Mono()-c.sent
	r.reply = fmt.Sprintf("%.60s", strings.ReplaceAll(reply.String(), `"`, ""))
	word, echoes := strings.CutPrefix(r.text, "echo ")
	switch alone := len(r.batch) == 1 && len(c.line.callers) == 1; {
	case echoes && string(reply.Text) != word:
		t.Fatalf("a reply is out of its place: %s got %s", r.text, r.reply)
	case alone && !r.write && !c.line.impatient && r.failed():
		t.Fatalf("a lone read has failed: %s got %s after %v", r.text, r.reply, took)
	case r.resent && r.write && strings.HasPrefix(r.reply, "-UNKNOWN"):
		return
	// In a mixed pipeline, a write may be behind a failed one.
	case r.patient() && r.failed() && !c.line.impatient && !c.cramped && (!c.mixed || !r.write):
		t.Fatalf("a worker's command has failed: %.10s got %s after %v", r.text, r.reply, took)
	case alone && r.write && !c.line.impatient && r.patient():
		// A large one may find no memory to wait in, and an earlier pipeline may have left a ban.
		if r.failed() && len(r.text) < leastBytes && r.reply != fmt.Sprintf("%.60s", "-"+errBehind) {
			t.Fatalf("a worker's write has failed: it got %s after %v", r.reply, took)
		}
		return
	case alone && r.write && took > writeHold+time.Second/2+longestPause:
		t.Fatalf("a lone write has outlasted its hold: %.10s got %s after %v", r.text, r.reply, took)
	case r.keys == nil || r.write || r.failed():
		return
	}
	// A read has every push that was confirmed before it, and none that was sent after it.
	seen := numberOf(reply)
	missed := func(p *request) bool { return p.confirmed() && slices.Contains(p.keys, r.keys[0]) }
	if seen > r.number || slices.ContainsFunc(c.pushes[seen:r.number], missed) {
		t.Fatalf("a read is out of order: %s gave %d after push %d", r.text, seen, r.number)
	}
}

// check compares one of a caller's lists with what it was told.
func (c *caller) check(key string, landed []int) {
	for i := 1; i < len(landed); i++ {
		if landed[i] == landed[i-1] {
			c.w.t.Fatalf("a write has landed twice: %d on %s", landed[i], key)
		} else if landed[i] < landed[i-1] {
			c.w.t.Fatalf("a write has landed after a later one: %s has %d after %d", key, landed[i], landed[i-1])
		}
	}
	has := func(p *request) bool { _, there := slices.BinarySearch(landed, p.number); return there }
	var failure *request
	for _, p := range c.pushes {
		if !slices.Contains(p.keys, key) {
			continue
		}
		switch {
		case has(p) && strings.HasPrefix(p.reply, "-NOTAPPLIED"), !has(p) && p.confirmed():
			c.w.t.Fatalf("a reply is untrue: push %d on %s got %s", p.number, key, p.reply)
		// Writes that travel together may share an UNKNOWN, and all land.
		case has(p) && failure != nil && failure.batch[0] == p.batch[0] && (p.confirmed() || !has(failure)):
			c.w.t.Fatalf("a write has landed behind a failed one: %s has %d, though %d got %s", key, p.number, failure.number, failure.reply)
		case p.failed():
			failure = p
		}
	}
}

// checkCopies requires that each script has pushed once on both its lists, or on neither.
func (c *caller) checkCopies(key string, landed, copies []int) {
	byScript := slices.DeleteFunc(slices.Clone(landed), func(number int) bool { return !c.pushes[number-1].strays })
	if slices.Sort(copies); !slices.Equal(byScript, copies) {
		c.w.t.Fatalf("a script was not atomic: %s has %v, and its copy %v", key, byScript, copies)
	}
}

// A crowd is a kind of callers.
type crowd struct {
	name string
	// perLine is how many share a connection.
	perLine int
	varied  bool
	// keys start the names of each caller's.
	keys [3]string
}

var crowds = []crowd{
	{"plain", 1, false, [3]string{"a", "b", "c"}},
	{"varied", 1, true, [3]string{"a", "b", "c"}},
	{"shared", 2, true, [3]string{"a", "b", "c"}},
	{"workers", 1, true, [3]string{"rq:a", "rq:b", "rq:c"}},
	{"mixed", 1, true, [3]string{"rq:a", "b", "c"}},
}

// simulate plays a seed, and returns a digest of all that the callers were told.
func simulate(t *testing.T, seed uint64, kind crowd) (digest uint64) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, seed, Options{Memory: budget.Gateway{Heap: 1 << 30, Connections: 2 << 20, Commands: 64 << 20}})
		w.refusals, w.losesSteps = []float64{0, 0.01, 0.1}[w.random.IntN(3)], kind.varied
		for range w.random.IntN(10) {
			w.after(w.upTo(10*time.Second), func() { w.awayUntil[w.random.IntN(shards)] = w.Mono() + w.upTo(8*time.Second) })
		}
		// Others may hold so much memory that no input is read ahead.
		ballast := int64(w.random.IntN(2)) * int64(w.shared.Memory.Commands) * 3 / 8
		w.shared.held.Add(ballast)
		callers := make([]*caller, 4)
		var line *sharedLine
		for i := range callers {
			if i%kind.perLine == 0 {
				line = &sharedLine{}
			}
			callers[i] = &caller{w: w, line: line, varied: kind.varied, cramped: ballast > 0, mixed: kind.name == "mixed", rounds: 20}
			for _, key := range kind.keys {
				callers[i].keys = append(callers[i].keys, fmt.Sprint(key, i))
			}
			if line.callers = append(line.callers, callers[i]); line.socket == nil {
				callers[i].dial()
			} else {
				callers[i].next()
			}
		}
		if !w.runUntil(10*time.Minute, func() bool { return !slices.ContainsFunc(callers, func(c *caller) bool { return c.rounds >= 0 }) }) {
			t.Fatal("a command was never answered")
		}
		w.shared.held.Add(-ballast)
		w.finish()
		hash, s := fnv.New64a(), w.dial()
		read := func(key string) (landed []int) {
			s.replies = nil
			s.send("lrange " + key + " 0 -1")
			w.runUntil(time.Minute, func() bool { return len(s.replies) > 0 })
			for _, item := range s.replies[0].Items {
				landed = append(landed, numberOf(item))
			}
			return landed
		}
		for _, c := range callers {
			for _, key := range c.keys {
				landed := read(key)
				c.check(key, landed)
				c.checkCopies(key, landed, read(undeclared(key)))
			}
			for _, p := range c.pushes {
				fmt.Fprint(hash, p.reply)
			}
		}
		digest = hash.Sum64()
	})
	return digest
}

func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for _, kind := range crowds {
			t.Run(fmt.Sprint("seed ", seed, " ", kind.name), func(t *testing.T) {
				t.Parallel()
				simulate(t, seed, kind)
			})
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	for seed := range uint64(5) {
		for _, kind := range crowds {
			if first := simulate(t, seed, kind); simulate(t, seed, kind) != first {
				t.Errorf("seed %d went two ways with %s callers", seed, kind.name)
			}
		}
	}
}
