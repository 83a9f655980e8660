package audit

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	itemBytes = 9
	// A room moves on to new keys after roomFor, so that it meets every shard, and often reads keys that are absent.
	roomFor = 400 * time.Millisecond

	relayScript = `local replies = {}
for i, key in ipairs(KEYS) do
	local verb, item = ARGV[2*i-1], ARGV[2*i]
	if item == '' then replies[i] = redis.call(verb, key) else replies[i] = redis.call(verb, key, item) end
end
return replies`
)

// room is a few clients that share a few keys, through different gateways.
type room struct {
	clients, keys int
	// All start their pipelines on one beat, so that these overlap even at a low rate. With none they run flat out.
	beat       time.Duration
	writeShare float64
	// wideShare of the commands have several keys.
	wideShare float64
	// depth, unless it is zero, is the most commands in a pipeline. A quarter of the pipelines are short all the same.
	depth int
}

// The first rooms rarely make a client wait for another, and the last always do.
var usualRooms = []room{
	{clients: 2, keys: 2, beat: 15 * time.Millisecond, writeShare: 0.5, wideShare: 0.05},
	{clients: 3, keys: 4, beat: 20 * time.Millisecond, writeShare: 0.3, wideShare: 0.3},
	{clients: 5, keys: 3, beat: 20 * time.Millisecond, writeShare: 0.15, wideShare: 0.1},
	{clients: 8, keys: 4, beat: 40 * time.Millisecond, writeShare: 0.5, wideShare: 0.05},
}

var busyRooms = []room{
	{clients: 2, keys: 2, writeShare: 0.5},
	{clients: 4, keys: 3, writeShare: 0.1, wideShare: 0.3},
	{clients: 4, keys: 12, writeShare: 0.4, wideShare: 0.05},
	{clients: 12, keys: 4, writeShare: 0.3, wideShare: 0.1},
}

// The first of these rooms send no transaction, so that nothing divides their pipelines.
var deepRooms = []room{
	{clients: 6, keys: 5, beat: 60 * time.Millisecond, writeShare: 0.5, depth: 32},
	{clients: 4, keys: 60, beat: 100 * time.Millisecond, writeShare: 0.3, depth: 200},
	{clients: 3, keys: 12, beat: 80 * time.Millisecond, writeShare: 0.95, depth: 64},
	{clients: 6, keys: 8, beat: 80 * time.Millisecond, writeShare: 0.3, wideShare: 0.04, depth: 48},
}

// These send the longest pipelines that go in rounds: up to 15 commands, of which about half read, with transactions among them.
var middlingRooms = []room{
	{clients: 4, keys: 4, beat: 40 * time.Millisecond, writeShare: 0.4, wideShare: 0.1, depth: 15},
	{clients: 6, keys: 12, beat: 60 * time.Millisecond, writeShare: 0.5, depth: 15},
	{clients: 3, keys: 30, beat: 40 * time.Millisecond, writeShare: 0.25, wideShare: 0.2, depth: 17},
}

// roomKeys are the keys that a room uses for a while.
type roomKeys struct {
	prefix string
	shared []access
}

// pipelines records pipelines across tags.
type pipelines struct {
	addrs []string
	// name is what its connections call themselves.
	name    string
	began   time.Time
	serial  atomic.Int64
	stopped atomic.Bool
	running sync.WaitGroup

	mu      sync.Mutex
	history []*command
}

func startPipelines(t *testing.T, name string, addrs []string, rooms []room) *pipelines {
	p := &pipelines{addrs: addrs, name: name, began: time.Now()}
	for _, r := range rooms {
		var keys atomic.Pointer[roomKeys]
		keys.Store(p.newKeys(r))
		p.running.Go(func() {
			for !p.stopped.Load() {
				time.Sleep(roomFor)
				keys.Store(p.newKeys(r))
			}
		})
		connections := make([]atomic.Int64, r.clients)
		for seat := range r.clients {
			p.running.Go(func() {
				for !p.stopped.Load() {
					p.visit(r, &keys, connections, seat)
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
	}
	t.Cleanup(p.stop)
	return p
}

func (p *pipelines) stop() {
	p.stopped.Store(true)
	p.running.Wait()
}

func (p *pipelines) now() time.Duration { return time.Since(p.began) }

func (p *pipelines) anyGateway() string { return p.addrs[random.IntN(len(p.addrs))] }

func (p *pipelines) newKeys(r room) *roomKeys {
	keys := &roomKeys{prefix: fmt.Sprint(p.began.UnixNano(), ".", p.serial.Add(1))}
	// Now and then pairs of keys share a tag.
	perTag := 1 + random.IntN(5)/4
	for i := range r.keys {
		keys.shared = append(keys.shared, access{
			key:   fmt.Sprintf("{%s.%d}%d", keys.prefix, i/perTag, i),
			shape: []shape{appendedString, appendedList}[random.IntN(2)],
		})
	}
	if random.IntN(3) == 0 {
		name := fmt.Sprintf("{%s.mortal}", keys.prefix)
		lifetime := 10*time.Millisecond + below(roomFor)
		if once(p.anyGateway(), "SET", name, "alive", "PX", fmt.Sprint(lifetime.Milliseconds())).ok() {
			keys.shared = append(keys.shared, access{key: name, shape: mortal})
		}
	}
	return keys
}

// visit uses one connection for a while. The room's other clients learn its number, which names its register.
func (p *pipelines) visit(r room, keys *atomic.Pointer[roomKeys], connections []atomic.Int64, seat int) {
	c, err := dialAs(p.name, p.anyGateway())
	if err != nil {
		return
	}
	defer c.Close()
	number := p.serial.Add(1)
	connections[seat].Store(number)
	for turns := 50 + random.IntN(400); turns > 0 && !c.broken && !p.stopped.Load(); turns-- {
		if r.beat > 0 {
			time.Sleep(r.beat - p.now()%r.beat + below(2*time.Millisecond))
		}
		var sent []*command
		// A connection that callers share has several pipelines under way.
		for i := range []int{1, 1, 1, 1, 1, 1, 2, 4}[random.IntN(8)] {
			if i > 0 {
				time.Sleep(below(2 * time.Millisecond))
			}
			neighbour := connections[random.IntN(len(connections))].Load()
			sent = append(sent, p.send(c, r, keys.Load(), number, neighbour)...)
		}
		// Some clients leave without their last replies.
		c.broken = c.broken || turns == 1 && random.IntN(2) == 0
		p.receive(c, sent)
	}
}

// send writes one pipeline at once.
func (p *pipelines) send(c *conn, r room, keys *roomKeys, connection, neighbour int64) (sent []*command) {
	registerOf := func(connection int64) access {
		return access{key: fmt.Sprintf("{%s.of%d}", keys.prefix, connection), shape: ownRegister}
	}
	pick := func(write bool) access {
		a := keys.shared[random.IntN(len(keys.shared))]
		useRegister := random.IntN(5) == 0
		switch {
		case useRegister && write:
			a = registerOf(connection)
		case useRegister:
			a = registerOf(neighbour)
		}
		if write && (a.shape != mortal || random.IntN(10) == 0) {
			a.item = fmt.Sprintf("%0*d", itemBytes, p.serial.Add(1))
		}
		return a
	}
	pipeline := p.serial.Add(1)
	var all [][]string
	length := []int{1, 2, 2, 2, 3, 3, 3, 4, 4, 4, 4, 12}[random.IntN(12)]
	if r.depth > 0 && random.IntN(4) > 0 {
		length = 1 + random.IntN(r.depth)
	}
	for range length {
		x := &command{connection: connection, pipeline: pipeline, gateway: c.RemoteAddr().String()}
		width := 1
		if random.Float64() < r.wideShare {
			width = 2 + random.IntN(2)
		}
		for range width {
			a := pick(random.Float64() < r.writeShare)
			if !slices.ContainsFunc(x.accesses, func(b access) bool { return b.key == a.key }) {
				x.accesses = append(x.accesses, a)
			}
		}
		all = append(all, x.spell()...)
		sent = append(sent, x)
	}
	call := p.now()
	for _, x := range sent {
		x.call = call
	}
	_ = c.SetDeadline(time.Now().Add(replyTimeout))
	if _, err := c.Write(encode(all...)); err != nil {
		c.broken = true
	}
	return sent
}

func (p *pipelines) receive(c *conn, sent []*command) {
	for _, x := range sent {
		var r reply
		for range x.replies {
			r = c.read()
		}
		x.ret = p.now()
		x.outcome, x.problem = outcomeOf(r)
		if x.outcome != done {
			continue
		}
		answers := r.items
		if len(x.accesses) == 1 {
			answers = []reply{r}
		}
		if len(answers) != len(x.accesses) {
			x.outcome, x.problem = unexpected, fmt.Sprint(r)
			continue
		}
		for i := range x.accesses {
			x.accesses[i].take(answers[i])
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.history = append(p.history, sent...)
}

// spell chooses how the command is put: alone, or as an MGET, a script or a MULTI.
func (x *command) spell() (lines [][]string) {
	var keys, arguments []string
	for i := range x.accesses {
		words := x.accesses[i].spell()
		lines = append(lines, words)
		keys = append(keys, words[1])
		arguments = append(arguments, words[0], strings.Join(words[2:], ""))
	}
	onlyGets := !slices.ContainsFunc(lines, func(words []string) bool { return words[0] != "GET" })
	switch {
	case len(lines) == 1:
	case onlyGets:
		lines = [][]string{append(cmd("MGET"), keys...)}
	case random.IntN(3) == 0:
		lines = [][]string{slices.Concat(cmd("EVAL", relayScript, strconv.Itoa(len(keys))), keys, arguments)}
	default:
		lines = slices.Concat([][]string{cmd("MULTI")}, lines, [][]string{cmd("EXEC")})
	}
	x.verb, x.replies = lines[0][0], len(lines)
	return lines
}

func (a *access) spell() []string {
	reads := map[shape][]string{appendedString: {"GET", "STRLEN"}, appendedList: {"LLEN"}, ownRegister: {"GET"}, mortal: {"EXISTS"}}[a.shape]
	switch {
	case a.item == "":
		a.verb = reads[random.IntN(len(reads))]
		return cmd(a.verb, a.key)
	case a.shape == mortal:
		a.verb = "DEL"
		return cmd(a.verb, a.key)
	}
	a.verb = map[shape]string{appendedString: "APPEND", appendedList: "RPUSH", ownRegister: "SET"}[a.shape]
	return cmd(a.verb, a.key, a.item)
}

// take notes the version that an answer shows.
func (a *access) take(r reply) {
	switch a.verb {
	case "APPEND", "STRLEN":
		a.version = r.number() / itemBytes
	case "RPUSH", "LLEN":
		a.version = r.number()
	case "SET":
		a.version, _ = strconv.Atoi(a.item)
	case "EXISTS":
		a.version = 1 - r.number()
	case "DEL":
		a.version = 1
		if r.number() == 0 {
			a.item = "" // the key had gone, so this only read it
		}
	case "GET":
		switch {
		case r.null:
		case a.shape == ownRegister:
			a.version = r.number()
		default:
			a.version = len(r.text) / itemBytes
			a.last = r.text[max(len(r.text)-itemBytes, 0):]
		}
	}
}

// judge reads every key that the clients wrote, and checks the record. They must have stopped.
func (p *pipelines) judge(t *testing.T) findings {
	written := map[string]shape{}
	var counts [unexpected + 1]int
	problems, numbers := map[string]int{}, regexp.MustCompile(`\d[\d.]*`)
	for _, x := range p.history {
		counts[x.outcome]++
		if x.problem != "" {
			problems[numbers.ReplaceAllString(x.problem, "N")]++
		}
		for _, a := range x.accesses {
			if a.item != "" && a.shape != mortal {
				written[a.key] = a.shape
			}
		}
	}
	t.Logf("pipelines of %s: %d commands done, %d NOTAPPLIED, %d unknown: %v", p.name, counts[done], counts[notApplied], counts[unknown], problems)
	keys := slices.Collect(maps.Keys(written))
	contents := map[string][]string{}
	each(len(keys), func(i int) {
		words := cmd("GET", keys[i])
		if written[keys[i]] == appendedList {
			words = cmd("LRANGE", keys[i], "0", "-1")
		}
		final := &command{connection: p.serial.Add(1), verb: words[0], call: p.now()}
		r := patiently(p.anyGateway(), words...)
		final.ret = p.now()
		if !r.ok() {
			t.Errorf("unfinished: %s was not read back: %+v", keys[i], r)
		}
		var items []string
		for _, item := range r.items {
			items = append(items, item.text)
		}
		if r.kind == '$' && !r.null {
			for item := range slices.Chunk([]byte(r.text), itemBytes) {
				items = append(items, string(item))
			}
		}
		a := access{key: keys[i], shape: written[keys[i]], verb: words[0], version: len(items)}
		if a.shape == ownRegister {
			a.take(r)
		}
		final.accesses = []access{a}
		p.mu.Lock()
		defer p.mu.Unlock()
		contents[keys[i]] = items
		p.history = append(p.history, final)
	})
	return checkOrder(p.history, contents)
}
