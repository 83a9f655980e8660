package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	hotEvery      = 4 * time.Millisecond // for each gateway
	hotPerGateway = 400                  // requests in flight
	focusFor      = 1500 * time.Millisecond
	// fillStep is how many entries one command adds to a queue. All at once can cost a starved leader its lead.
	fillStep = 1000
)

// hotKey is one key, or a few on one tag, that every gateway reads and writes.
type hotKey struct {
	kind
	tag        int
	writeShare float64
	highest    atomic.Int64 // the highest version that any client has seen

	mu      sync.Mutex
	history []step
}

// door is a gateway, with the connections and the requests in flight that the hot traffic has there.
type door struct {
	name, addr string
	idle       chan *conn
	slots      chan struct{}
}

// hot sends requests for a few keys through every gateway, on a timetable. Whenever a client is
// the first to see a version, all other gateways are at once asked for it, which is when a stale read is likeliest.
type hot struct {
	tr      *traffic
	keys    []*hotKey
	doors   []*door
	running sync.WaitGroup
	stopped atomic.Bool
	unsent  atomic.Int64
}

// startHot takes the gateways' addresses by their names.
func (tr *traffic) startHot(gateways map[string]string) *hot {
	h := &hot{tr: tr}
	for name, addr := range gateways {
		h.doors = append(h.doors, &door{name, addr, make(chan *conn, hotPerGateway), make(chan struct{}, hotPerGateway)})
	}
	// A key that is rarely written is the kind that followers serve. No other traffic has these tags.
	for heat, share := range []float64{0.35, 0.05} {
		for i, k := range kinds {
			h.keys = append(h.keys, &hotKey{kind: k, tag: tags + heat*len(kinds) + max(i, 1), writeShare: share})
		}
	}
	each(len(h.keys), func(i int) { h.fill(h.keys[i]) })
	stopIfFailed(tr.t)
	for _, d := range h.doors {
		h.running.Go(func() {
			for due := time.Now(); !h.stopped.Load(); due = due.Add(hotEvery) {
				time.Sleep(time.Until(due))
				k := h.keys[random.IntN(len(h.keys))]
				if focus := h.keys[int(tr.now()/focusFor)%len(h.keys)]; random.IntN(3) == 0 && focus.name != "large" {
					k = focus
				}
				h.start(d, k, random.Float64() < k.writeShare)
			}
		})
	}
	tr.t.Cleanup(func() {
		h.stop()
		for _, d := range h.doors {
			for len(d.idle) > 0 {
				(<-d.idle).Close()
			}
		}
	})
	tr.hot = h
	return h
}

func (h *hot) stop() { h.stopped.Store(true); h.running.Wait() }

// anyTag is the tag of one of the keys.
func (h *hot) anyTag() int { return h.keys[random.IntN(len(h.keys))].tag }

func (h *hot) fill(k *hotKey) {
	if k.fill == nil {
		return
	}
	for first := 1; first <= queueLength; first += fillStep {
		words := k.spell(k.fill(strconv.Itoa(first)), "")
		for n := first + 1; n < first+fillStep; n++ {
			words = append(words, k.fill(strconv.Itoa(n))[2:]...)
		}
		if r := patiently(h.doors[0].addr, words...); !r.ok() {
			h.tr.t.Errorf("filling the %s: %+v", k.name, r)
			return
		}
	}
}

func (k *hotKey) spell(template []string, item string) (words []string) {
	for _, word := range template {
		switch word {
		case "ITEM":
			word = item
		case "LARGE":
			word = filler()[:largeBytes]
		default:
			word = strings.ReplaceAll(word, "@", key(k.tag, ""))
		}
		words = append(words, word)
	}
	return words
}

func (h *hot) start(d *door, k *hotKey, write bool) {
	select {
	case d.slots <- struct{}{}:
	default:
		h.unsent.Add(1)
		return
	}
	h.running.Go(func() {
		forms := k.reads
		if write {
			forms = k.writes
		}
		s := h.send(d, k, forms[random.IntN(len(forms))], write)
		<-d.slots
		if seen := k.highest.Load(); s.outcome == done && int64(s.version) > seen && k.highest.CompareAndSwap(seen, int64(s.version)) {
			for _, other := range h.doors {
				if other != d && !h.stopped.Load() {
					h.start(other, k, false)
				}
			}
		}
	})
}

func (h *hot) send(d *door, k *hotKey, f form, write bool) step {
	var c *conn
	var err error
	select {
	case c = <-d.idle:
	default:
		if c, err = dial(d.addr); err != nil {
			h.unsent.Add(1)
			return step{outcome: notApplied}
		}
	}
	s := step{gateway: d.name, command: f.commands[f.answer][0], write: write}
	if write {
		s.item = h.tr.unique()
	}
	var commands [][]string
	for _, template := range f.commands {
		commands = append(commands, k.spell(template, s.item))
	}
	s.call = h.tr.now()
	r := c.pipeline(commands...)[f.answer]
	s.ret = h.tr.now()
	if s.outcome, s.problem = outcomeOf(r); s.outcome == done {
		if s.version = f.version(r); s.version < 0 && write && k.expires {
			s.version, s.write = -s.version, false
		} else if s.version < 0 {
			s.problem = fmt.Sprintf("%.2000s", fmt.Sprint(r))
		}
	}
	// Only the shard can know that such a script wrote nothing.
	if s.outcome == unknown && !write && s.command == "EVAL" {
		s.problem = ""
	}
	if c.broken {
		c.Close()
	} else {
		d.idle <- c
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.history = append(k.history, s)
	return s
}

// between returns the longest of the requests sent in a span, and those that failed.
func (h *hot) between(from, to time.Duration) (longest time.Duration, failed []step) {
	for _, k := range h.keys {
		k.mu.Lock()
		for _, s := range k.history {
			if s.call >= from && s.call < to {
				if longest = max(longest, s.ret-s.call); s.outcome != done {
					failed = append(failed, s)
				}
			}
		}
		k.mu.Unlock()
	}
	return longest, failed
}

// leastWrites is how often each key must have been written under load.
const leastWrites = 10

// readBack stops the requests, uses every key in every way through every gateway, and checks the record.
// The history of a key with findings is written to a file.
func (h *hot) readBack() (found findings) {
	// A short test may have kept a shard down for most of its time, so the requests go on until every key has a history to check.
	thin := func(k *hotKey) bool { return k.highest.Load() < leastWrites }
	for end := time.Now().Add(30 * time.Second); slices.ContainsFunc(h.keys, thin) && !h.stopped.Load() && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}
	h.stop()
	deadline := time.Now().Add(time.Minute)
	insist := func(try func() bool) bool {
		for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if try() {
				return true
			}
		}
		return false
	}
	var counts [unexpected + 1]int
	var mu sync.Mutex
	each(len(h.keys), func(i int) {
		k, served := h.keys[i], true
		for _, d := range h.doors {
			served = served && insist(func() bool { return h.send(d, k, k.writes[0], true).outcome == done })
			for _, f := range k.reads {
				served = served && insist(func() bool { return h.send(d, k, f, false).outcome == done })
			}
		}
		var contents []string
		served = served && (k.contents == nil || insist(func() bool {
			r := once(h.doors[0].addr, k.spell(k.contents, "")...)
			for _, item := range r.items {
				contents = append(contents, item.text)
			}
			return r.ok()
		}))
		wrong := checkVersions(k.kind, k.history, contents)
		if !served || thin(k) {
			wrong = append(findings{fmt.Sprintf("unfinished, the %s was hardly written or never read back", k.name)}, wrong...)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, s := range k.history {
			counts[s.outcome]++
		}
		if len(wrong) > 0 {
			file := filepath.Join(h.tr.dir, fmt.Sprintf("history-t%d-%d.txt", k.tag, i))
			_ = os.WriteFile(file, []byte(strings.ReplaceAll(fmt.Sprint(k.history), "} {", "}\n{")), 0o600)
			found = append(found, fmt.Sprintf("%s; %d findings in %s", wrong[0], len(wrong), file))
		}
	})
	h.tr.t.Logf("hot keys through %d gateways: %d done, %d NOTAPPLIED, %d unknown, %d not sent",
		len(h.doors), counts[done], counts[notApplied], counts[unknown], h.unsent.Load())
	return found
}
