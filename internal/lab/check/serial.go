package check

import (
	"hash/maphash"
	"slices"
	"strings"
	"time"
)

// MaxCalls is how long a history across keys may be.
const MaxCalls = 64

// Transaction is a call in a history across keys: commands that take effect together or not at all.
type Transaction struct {
	// Commands are those that keyspace.go knows, or a lone WATCH. A key's name ends with a digit under MaxKeys.
	Commands [][]string
	// Reply has the words of all their replies, with arrays flattened, null as Nil and an error as Failed.
	Reply   []string
	Outcome Outcome
	// It takes effect after Called and, if it is Done, before Returned, on any clock that orders the history.
	Called, Returned int64
	// Follows are calls of the history that take effect before this one or not at all, whatever their times.
	Follows []*Transaction
	// Watch, unless it is nil, is a WATCH of the history. If a key of that has changed, the commands do not run, and the reply is Nil.
	Watch *Transaction
	// End is when it was answered, and Mortal the earliest time at which a key that it sets with PXAT may expire. They are on one clock.
	End, Mortal time.Duration
}

// Touches reports whether two calls have a key in common.
func (t *Transaction) Touches(other *Transaction) bool { return t.keys()&other.keys() != 0 }

// keys has a bit for each key that the call looks at.
func (t *Transaction) keys() (set uint) {
	for _, words := range t.Commands {
		for _, name := range keysOf(words) {
			set |= 1 << keyNumber(name)
		}
	}
	if t.Watch != nil {
		set |= t.Watch.keys()
	}
	return set
}

// callSet has a bit for each call of a history.
type callSet uint64

// Serializable judges whether a history is strictly serializable: whether one order of its calls, which keeps
// to their times and to Follows, explains every reply. All keys are absent at first. It may have to try
// every order, so a history must have few Unknown calls. It is Inconclusive after so many steps.
func Serializable(history []*Transaction, steps int) Verdict {
	if len(history) > MaxCalls {
		panic("the history is too long")
	}
	s := serialSearch{history: history, earlier: make([]callSet, len(history)), steps: steps, seed: maphash.MakeSeed(), tried: map[uint64]int{}}
	guesses := 0
	for i, t := range history {
		s.effects = append(s.effects, t.effects())
		if t.Outcome == Done {
			s.required |= 1 << i
		} else if t.Outcome == Unknown && !slices.ContainsFunc(history, t.showsIn) {
			s.unseen |= 1 << i
			guesses++
		}
		for j, other := range history {
			if (other.Outcome == Done && other.Returned < t.Called) || slices.Contains(t.Follows, other) {
				s.earlier[i] |= 1 << j
			}
		}
	}
	// An order that explains the history mostly needs few of the calls that no reply shows, so those orders come first.
	for allowed := range guesses + 1 {
		if s.from(serialPoint{}, allowed) {
			return Linearizable
		} else if s.steps < 0 {
			return Inconclusive
		}
	}
	return Violated
}

// showsIn reports whether another call's reply has a value that this one writes.
func (t *Transaction) showsIn(other *Transaction) bool {
	return slices.ContainsFunc(slices.Concat(t.Commands...), func(word string) bool {
		return strings.HasSuffix(word, Separator) && slices.ContainsFunc(other.Reply, func(reply string) bool { return strings.Contains(reply, word) })
	})
}

type serialSearch struct {
	history []*Transaction
	// required has the calls that are Done, and unseen the Unknown ones that no reply shows.
	required, unseen callSet
	// earlier has, for each call, those that cannot come after it.
	earlier []callSet
	effects [][MaxKeys]effect
	steps   int
	// tried has, by the hash of each point that leads nowhere, how many unseen calls were allowed from there.
	seed  maphash.Seed
	tried map[uint64]int
}

// serialPoint is how far an order has got. Passed has the calls that have taken effect or no longer can.
type serialPoint struct {
	passed callSet
	keys   keyspace
}

// from reports whether an order can be completed in which at most so many more unseen calls take effect.
func (s *serialSearch) from(p serialPoint, allowed int) bool {
	if allowed < 0 || s.required&^p.passed == 0 {
		return allowed >= 0
	}
	if s.contradicted(p, allowed) {
		return false
	}
	hash := maphash.Comparable(s.seed, p)
	if before, ok := s.tried[hash]; ok && before >= allowed {
		return false
	} else if s.steps--; s.steps < 0 {
		return false
	}
	s.tried[hash] = allowed
	for _, outcome := range []Outcome{Done, Unknown} {
		for i, t := range s.history {
			if t.Outcome != outcome || p.passed&(1<<i) != 0 || s.earlier[i]&s.required&^p.passed != 0 {
				continue
			}
			for _, keys := range s.after(i, p.keys) {
				if s.from(serialPoint{p.passed | s.earlier[i] | 1<<i, keys}, allowed-int(s.unseen>>i&1)) {
					return true
				}
			}
		}
	}
	return false
}

// after returns what a call may leave, given its reply. An Unknown one that changes nothing might as well not take effect.
func (s *serialSearch) after(i int, before keyspace) (left []keyspace) {
	t := s.history[i]
	late := []bool{false}
	if t.Mortal != 0 && t.mayBeAfter(t.Mortal) {
		late = append(late, true)
	}
	for _, found := range t.withExpiries(before) {
		for _, late := range late {
			keys := found
			if reply := s.run(i, &keys, late); (t.Outcome == Unknown && keys != found) || (t.Outcome == Done && slices.Equal(reply, t.Reply)) {
				left = append(left, keys)
			}
		}
	}
	return left
}

func (t *Transaction) mayBeAfter(moment time.Duration) bool {
	return t.Outcome == Unknown || t.End >= moment
}

// withExpiries returns what a call may find: any of its keys whose time has come may be gone.
func (t *Transaction) withExpiries(keys keyspace) []keyspace {
	all := []keyspace{keys}
	for k, c := range keys {
		if c.mortal == 0 || t.keys()&(1<<k) == 0 || !t.mayBeAfter(c.mortal) {
			continue
		}
		for _, without := range all {
			without[k] = cell{}
			all = append(all, without)
		}
	}
	return all
}

// run carries a call out. If it is late, the time that it gives with PXAT has passed.
func (s *serialSearch) run(i int, keys *keyspace, late bool) (reply []string) {
	t := s.history[i]
	if t.Watch != nil {
		watch := callSet(1) << slices.Index(s.history, t.Watch)
		if slices.ContainsFunc(keysOf(t.Watch.Commands[0]), func(name string) bool { return keys.key(name).watchers&watch == 0 }) {
			return []string{Nil}
		}
	}
	for _, words := range t.Commands {
		switch {
		case words[0] == "WATCH":
			for _, name := range keysOf(words) {
				keys.key(name).watchers |= 1 << i
			}
		case late && slices.Contains(words, "PXAT"): // which stores nothing, and so does not change an absent key
			keys.do([]string{"DEL", words[1]}, 0)
			reply = append(reply, "OK")
		default:
			reply = append(reply, keys.do(words, t.Mortal)...)
		}
	}
	return reply
}
