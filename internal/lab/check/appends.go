package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// AppendsError says why a history of appends is wrong.
type AppendsError struct {
	Why string
	// Culprits are the calls that show it. In a cycle each must come before the next.
	Culprits []*Transaction
}

func (e *AppendsError) Error() string { return e.Why }

// Appends judges a history of APPEND, GET and MGET on keys that begin absent. Each appended value must be unique, and end with
// its only Separator. The history must leave out the calls that were refused, and should end with a read of every key.
//
// A key's last value names every write that took effect, in order, even one that was never answered. So this needs no search,
// and finds a write that is lost, applied twice, applied in part or out of order, in a history of any length.
func Appends(history []*Transaction) *AppendsError {
	j := appendsJudge{history: history, keys: map[string]*appendedKey{}, order: make(precedence, 2*len(history))}
	j.gather()
	for _, name := range slices.Sorted(maps.Keys(j.keys)) {
		err := j.orderKey(name, j.keys[name])
		if err != nil {
			return err
		}
	}
	j.orderUnseenWrites()
	j.orderByClockAndConnection()
	cycle := j.order.shortCycle()
	if cycle == nil {
		return nil
	}
	calls := slices.DeleteFunc(cycle, func(node int) bool { return node >= len(history) })
	return j.blame("no order keeps to the keys' values, the clock and the connections", calls...)
}

type appendsJudge struct {
	history []*Transaction
	keys    map[string]*appendedKey
	// order has a node for each call, and then one for the moment of each answer.
	order precedence
}

// appendedKey is all that was done to one key.
type appendedKey struct {
	writes map[string]*appendUse
	reads  []appendUse
	// longest is the read that saw the most.
	longest appendUse
}

// appendUse is one command. Reply is empty unless it was answered, or the key was absent.
type appendUse struct {
	call    int
	reply   string
	applied bool
}

func (j *appendsJudge) blame(why string, calls ...int) *AppendsError {
	err := &AppendsError{Why: why}
	for _, call := range calls {
		err.Culprits = append(err.Culprits, j.history[call])
	}
	return err
}

// byKey turns each MGET into a GET for each of its keys, so that every command has one word of the reply.
func byKey(commands [][]string) (single [][]string) {
	for _, words := range commands {
		if words[0] != "MGET" {
			single = append(single, words)
			continue
		}
		for _, key := range words[1:] {
			single = append(single, []string{"GET", key})
		}
	}
	return single
}

func (j *appendsJudge) gather() {
	for i, call := range j.history {
		for c, words := range byKey(call.Commands) {
			k := j.keys[words[1]]
			if k == nil {
				k = &appendedKey{writes: map[string]*appendUse{}}
				j.keys[words[1]] = k
			}
			use := appendUse{call: i}
			if call.Outcome == Done && call.Reply[c] != Nil {
				use.reply = call.Reply[c]
			}
			switch {
			case words[0] == "APPEND":
				k.writes[words[2]] = &use
			case call.Outcome == Done:
				k.reads = append(k.reads, use)
				if len(use.reply) >= len(k.longest.reply) {
					k.longest = use
				}
			}
		}
	}
}

// orderKey puts a key's writes in the order of its last value, and each read between the two writes around it.
func (j *appendsJudge) orderKey(name string, k *appendedKey) *AppendsError {
	var writers []int
	length := 0
	for value := range strings.SplitAfterSeq(k.longest.reply, Separator) {
		if value == "" {
			continue
		}
		length += len(value)
		write := k.writes[value]
		switch {
		case write == nil:
			return j.blame(fmt.Sprintf("%s holds %s which was refused or never sent", name, value), k.longest.call)
		case write.applied:
			return j.blame(fmt.Sprintf("%s holds %s twice", name, value), write.call, k.longest.call)
		case write.reply != "" && write.reply != strconv.Itoa(length):
			return j.blame(fmt.Sprintf("%s ends at byte %d of %s, against its reply", value, length, name), write.call, k.longest.call)
		}
		write.applied = true
		if len(writers) > 0 {
			j.order.add(writers[len(writers)-1], write.call)
		}
		writers = append(writers, write.call)
	}
	for _, read := range k.reads {
		if !strings.HasPrefix(k.longest.reply, read.reply) {
			return j.blame(fmt.Sprintf("a read of %s saw what the key did not keep", name), read.call, k.longest.call)
		}
		seen := strings.Count(read.reply, Separator)
		if seen > 0 {
			j.order.add(writers[seen-1], read.call)
		}
		if seen < len(writers) {
			j.order.add(read.call, writers[seen])
		}
	}
	return nil
}

// orderUnseenWrites puts a write that no read has seen behind its key's reads, if its call is known to have taken effect.
// So a write that is lost, or missing from its transaction, makes a cycle with a read that began later.
func (j *appendsJudge) orderUnseenWrites() {
	for i, call := range j.history {
		effective := call.Outcome == Done
		var unseen []*appendedKey
		for _, words := range call.Commands {
			k := j.keys[words[1]]
			switch {
			case words[0] != "APPEND":
			case k.writes[words[2]].applied:
				effective = true
			default:
				unseen = append(unseen, k)
			}
		}
		if !effective {
			continue
		}
		for _, k := range unseen {
			for _, read := range k.reads {
				j.order.add(read.call, i)
			}
		}
	}
}

func (j *appendsJudge) orderByClockAndConnection() {
	var done []int
	numbers := map[*Transaction]int{}
	for i, call := range j.history {
		numbers[call] = i
		if call.Outcome == Done {
			done = append(done, i)
		}
	}
	slices.SortStableFunc(done, func(a, b int) int { return cmp.Compare(j.history[a].Returned, j.history[b].Returned) })
	answers := len(j.history)
	for rank, call := range done {
		j.order.add(call, answers+rank)
		j.order.add(answers+max(rank-1, 0), answers+rank)
	}
	for i, call := range j.history {
		answered := sort.Search(len(done), func(rank int) bool { return j.history[done[rank]].Returned >= call.Called })
		if answered > 0 {
			j.order.add(answers+answered-1, i)
		}
		for _, earlier := range call.Follows {
			number, counts := numbers[earlier]
			if counts {
				j.order.add(number, i)
			}
		}
	}
}

// shortCycle returns the shortest cycle through the first node that is on any, or nil.
func (p precedence) shortCycle() []int {
	first := p.firstUnplaced()
	if first < 0 {
		return nil
	}
	for start := first; ; start++ {
		cameFrom := map[int]int{}
		for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
			for _, later := range p[queue[0]] {
				_, reached := cameFrom[int(later)]
				if !reached {
					cameFrom[int(later)] = queue[0]
					queue = append(queue, int(later))
				}
			}
		}
		last, onCycle := cameFrom[start]
		if !onCycle {
			continue
		}
		cycle := []int{start}
		for ; last != start; last = cameFrom[last] {
			cycle = append(cycle, last)
		}
		slices.Reverse(cycle)
		return cycle
	}
}
