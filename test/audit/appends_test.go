package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	// Clients share listsInRound lists, which have no tag, and move on to new ones after callsInRound calls.
	listsInRound, callsInRound = 4, 200

	appendScript = `local replies = {}
for i, key in ipairs(KEYS) do
	replies[i] = ARGV[i] == '' and redis.call('LRANGE', key, 0, -1) or redis.call('RPUSH', key, ARGV[i])
end
return replies`
)

// appends records transactions that add unique elements to several lists and read them. The lists'
// last contents give the order of all writes, and a read shows which of them it came after.
type appends struct {
	t     *testing.T
	began time.Time

	mu     sync.Mutex
	rounds [][]*listCall
}

// listCall is one command, MULTI or script.
type listCall struct {
	steps     []listStep
	call, ret time.Duration
	outcome   outcome
	// after is the last command before it in its pipeline that succeeded, or nil.
	after *listCall
}

// listStep appends an element, or without one reads the list. It was told the list's length, and a read its contents.
type listStep struct {
	list, element string
	length        int
	saw           []string
}

func listName(round, i int) string { return fmt.Sprintf("list:%d:%d", round, i) }

func (s *listStep) words() []string {
	if s.element == "" {
		return cmd("LRANGE", s.list, "0", "-1")
	}
	return cmd("RPUSH", s.list, s.element)
}

func (s *listStep) take(r reply) {
	if s.length = r.number(); s.element == "" {
		for _, item := range r.items {
			s.saw = append(s.saw, item.text)
		}
	}
}

func (a *appends) act(c *conn) {
	a.mu.Lock()
	if n := len(a.rounds); n == 0 || len(a.rounds[n-1]) >= callsInRound {
		a.rounds = append(a.rounds, nil)
	}
	round := len(a.rounds) - 1
	a.mu.Unlock()
	steps, writes := make([]listStep, 1+random.IntN(listsInRound)), random.IntN(3) > 0
	script, elements, commands := cmd("EVAL", appendScript, fmt.Sprint(len(steps))), cmd(), [][]string{}
	for i, list := range random.Perm(listsInRound)[:len(steps)] {
		if steps[i].list = listName(round, list); writes && random.IntN(4) > 0 {
			steps[i].element = fmt.Sprintf("%x", random.Uint64())
		}
		script, elements, commands = append(script, steps[i].list), append(elements, steps[i].element), append(commands, steps[i].words())
	}
	call := time.Since(a.began)
	switch random.IntN(3) {
	case 0:
		r := c.do(append(script, elements...)...)
		a.record(round, &listCall{steps: steps, call: call}, r, r.items)
	case 1:
		r := c.pipeline(slices.Concat([][]string{cmd("MULTI")}, commands, [][]string{cmd("EXEC")})...)[len(steps)+1]
		a.record(round, &listCall{steps: steps, call: call}, r, r.items)
	default:
		var after *listCall
		for i, r := range c.pipeline(commands...) {
			next := &listCall{steps: steps[i : i+1], call: call, after: after}
			if a.record(round, next, r, []reply{r}); r.ok() {
				after = next
			}
		}
	}
}

func (a *appends) record(round int, o *listCall, r reply, replies []reply) {
	o.ret = time.Since(a.began)
	if o.outcome, _ = outcomeOf(r); o.outcome == unexpected || (o.outcome == done && len(replies) != len(o.steps)) {
		a.t.Errorf("%+v: %+v", o.steps, r)
		o.outcome = unknown
	}
	for i := 0; i < len(o.steps) && o.outcome == done; i++ {
		o.steps[i].take(replies[i])
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.rounds[round] = append(a.rounds[round], o)
}

// count returns about how many calls have ended.
func (a *appends) count() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return (len(a.rounds) - 1) * callsInRound
}

// judge reads every list, now that nobody writes, and checks each round. It returns how many calls ended in each way.
func (a *appends) judge(addr string) (outcomes [unexpected + 1]int) {
	for round, calls := range a.rounds {
		last := map[string][]string{}
		for i := range listsInRound {
			s := listStep{list: listName(round, i)}
			var r reply
			await(a.t, "a list", time.Minute, func() bool { r = once(addr, s.words()...); return r.ok() })
			s.take(r)
			last[s.list] = s.saw
		}
		if finding := checkAppends(calls, last); finding != "" {
			a.t.Errorf("round %d: %.20000s", round, finding)
		}
		for _, o := range calls {
			outcomes[o.outcome]++
		}
	}
	return outcomes
}

func (o *listCall) String() string {
	return fmt.Sprintf("\n%v to %v, %v: %+v", o.call, o.ret, o.outcome, o.steps)
}

// checkAppends says why the calls are not strictly serializable, with each pipeline in order, or returns "".
func checkAppends(calls []*listCall, last map[string][]string) string {
	writers := map[string][]*listCall{} // of each list's elements
	for list, elements := range last {
		writers[list] = make([]*listCall, len(elements))
	}
	var applied []*listCall
	for _, o := range calls {
		writes, found := 0, 0
		for _, s := range o.steps {
			if s.element == "" {
				continue
			}
			writes++
			if at := slices.Index(last[s.list], s.element); at >= 0 {
				writers[s.list][at] = o
				found++
			}
		}
		switch {
		case found > 0 && o.outcome == notApplied:
			return fmt.Sprint("a refused call took effect:", o)
		case found < writes && (found > 0 || o.outcome == done):
			return fmt.Sprintf("%d of a call's %d elements are there: %v", found, writes, o)
		case found > 0 || o.outcome == done:
			applied = append(applied, o)
		}
	}
	earlier := map[*listCall][]*listCall{}
	for _, list := range slices.Sorted(maps.Keys(writers)) {
		for at, o := range writers[list] {
			if o == nil {
				return fmt.Sprintf("%s has %s twice, or nobody wrote it", list, last[list][at])
			}
			earlier[o] = append(earlier[o], writers[list][max(at-1, 0):at]...)
		}
	}
	for _, o := range applied {
		if o.after != nil {
			earlier[o] = append(earlier[o], o.after)
		}
		for _, other := range applied {
			if other.outcome == done && other.ret < o.call {
				earlier[o] = append(earlier[o], other)
			}
		}
		for i := 0; i < len(o.steps) && o.outcome == done; i++ {
			s, all := o.steps[i], last[o.steps[i].list]
			switch {
			case s.length > len(all), s.element == "" && !slices.Equal(s.saw, all[:s.length]), s.element != "" && slices.Index(all, s.element) != s.length-1:
				return fmt.Sprintf("a reply does not fit %s, which is %v: %v", s.list, all, o)
			case s.element == "":
				earlier[o] = append(earlier[o], writers[s.list][:s.length]...)
				for _, unseen := range writers[s.list][s.length:] {
					earlier[unseen] = append(earlier[unseen], o)
				}
			}
		}
	}
	if cycle := findCycle(applied, earlier); cycle != nil {
		return fmt.Sprint("each of these calls must come after the next, and the last after the first:", cycle)
	}
	return ""
}

func findCycle(calls []*listCall, earlier map[*listCall][]*listCall) []*listCall {
	cleared := map[*listCall]bool{}
	var walk func(path, next []*listCall) []*listCall
	walk = func(path, next []*listCall) []*listCall {
		for _, o := range next {
			if cleared[o] {
				continue
			}
			if at := slices.Index(path, o); at >= 0 {
				return path[at:]
			}
			if cycle := walk(append(path, o), earlier[o]); cycle != nil {
				return cycle
			}
			cleared[o] = true
		}
		return nil
	}
	return walk(nil, calls)
}

func TestCheckOfAppendsBites(t *testing.T) {
	push := func(list, element string, length int) listStep {
		return listStep{list: list, element: element, length: length}
	}
	read := func(list string, saw ...string) listStep { return listStep{list: list, length: len(saw), saw: saw} }
	at := func(call, ret time.Duration, outcome outcome, steps ...listStep) *listCall {
		return &listCall{steps: steps, call: call, ret: ret, outcome: outcome}
	}
	both, first, second := at(1, 4, done, push("a", "x", 1), push("b", "x", 1)), at(1, 4, done, push("a", "x", 1)), at(1, 4, done, push("b", "x", 1))
	piped := *second
	piped.after = first
	for _, c := range []struct {
		name, finding string
		calls         []*listCall
	}{
		{"all of a transaction", "", []*listCall{both, at(2, 3, done, read("a", "x"), read("b", "x"))}},
		{"half of one", "must come after", []*listCall{both, at(2, 3, done, read("a", "x"), read("b"))}},
		{"a stale read", "must come after", []*listCall{both, at(5, 6, done, read("a"))}},
		{"a write that lands late", "", []*listCall{at(1, 2, unknown, both.steps...), at(5, 6, done, read("a"))}},
		{"write skew", "must come after", []*listCall{at(1, 4, done, read("b"), push("a", "x", 1)), at(1, 4, done, read("a"), push("b", "x", 1))}},
		{"two connections", "", []*listCall{first, second, at(2, 3, done, read("a"), read("b", "x"))}},
		{"a pipeline out of order", "must come after", []*listCall{first, &piped, at(2, 3, done, read("a"), read("b", "x"))}},
		{"a refused write", "refused", []*listCall{at(1, 2, notApplied, both.steps...)}},
		{"a lost half", "1 of a call's 2", []*listCall{both, at(1, 2, unknown, push("a", "x", 0), push("b", "y", 0))}},
		{"an element from nowhere", "nobody wrote", []*listCall{first}},
		{"a read of what was never kept", "does not fit", []*listCall{both, at(2, 3, done, read("a", "y"))}},
	} {
		got := checkAppends(c.calls, map[string][]string{"a": {"x"}, "b": {"x"}})
		if !strings.Contains(got, c.finding) || (got == "") != (c.finding == "") {
			t.Errorf("%s: found %q, want %q", c.name, got, c.finding)
		}
	}
}
