package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

// step is one use of a hot key, as its client saw it.
type step struct {
	gateway   string
	command   string
	call, ret time.Duration
	outcome   outcome
	problem   string
	write     bool
	item      string // unique to a write
	version   int    // if it is done
}

func (s step) String() string {
	return fmt.Sprintf("{%s via %s %v..%v write=%v outcome=%d version=%d item=%s %s}",
		s.command, s.gateway, s.call, s.ret, s.write, s.outcome, s.version, s.item, s.problem)
}

// checkVersions returns what is wrong with the history of one hot key, given its contents at the end.
func checkVersions(k kind, history []step, contents []string) (found findings) {
	add := func(what string, steps ...step) {
		found = append(found, fmt.Sprintf("%s, %s: %v", what, k.name, steps))
	}
	var answered, doubtful []step
	writer := map[int]step{}
	for _, s := range history {
		switch {
		case s.outcome == unexpected || s.outcome == unknown && !s.write && s.problem != "":
			add("undocumented error", s)
		case s.outcome == unknown && s.write:
			doubtful = append(doubtful, s)
		case s.outcome != done:
		case s.version < 0 || s.write && s.version == 0:
			add("torn value", s)
		default:
			answered = append(answered, s)
			if other, taken := writer[s.version]; taken && s.write {
				add("saved write lost", other, s)
			} else if s.write {
				writer[s.version] = s
			}
		}
	}
	if len(answered) == 0 {
		add("unfinished, no answers")
		return found
	}

	// Each record is the first answer to show a version as high as its own.
	slices.SortFunc(answered, func(a, b step) int { return cmp.Compare(a.ret, b.ret) })
	records := answered[:1:1]
	for _, s := range answered {
		if s.version > records[len(records)-1].version {
			records = append(records, s)
		}
	}
	firstToShow := func(version int) (step, bool) {
		i := sort.Search(len(records), func(i int) bool { return records[i].version >= version })
		return records[min(i, len(records)-1)], i < len(records)
	}
	for _, s := range answered {
		tooNew := s.version + 1
		if s.write {
			tooNew = s.version
		}
		if earlier, ok := firstToShow(tooNew); ok && earlier.ret < s.call {
			add("stale answer", earlier, s)
		}
	}

	// A version that no acknowledged write claims needs a doubtful one of its own, sent in time.
	slices.SortFunc(doubtful, func(a, b step) int { return cmp.Compare(a.call, b.call) })
	latest := records[len(records)-1].version
	for version := 1; version <= latest; version++ {
		if _, claimed := writer[version]; claimed || k.expires && version%2 == 0 {
			continue
		}
		if shown, _ := firstToShow(version); len(doubtful) == 0 || doubtful[0].call > shown.ret {
			add(fmt.Sprint("refused or repeated write applied as ", version), shown)
			break
		}
		doubtful = doubtful[1:]
	}

	if k.expires {
		for _, version := range slices.Sorted(maps.Keys(writer)) {
			if gone, ok := firstToShow(version + 1); ok && gone.ret < writer[version].call+hotTTL-earlySlack {
				add(fmt.Sprint("expired early by ", writer[version].call+hotTTL-gone.ret), writer[version], gone)
			}
		}
		for _, s := range answered {
			if set, ok := writer[s.version]; ok && s.call > set.ret+hotTTL+lateSlack {
				add("expired late", set, s)
			}
		}
	}

	if k.contents != nil {
		place := map[string]int{}
		for i, item := range contents {
			place[item] = i + 1
		}
		if len(place) != len(contents) || len(contents) < latest {
			add(fmt.Sprintf("wrong contents, %d items of which %d differ at version %d", len(contents), len(place), latest))
		}
		for _, s := range history {
			switch at := place[s.item]; {
			case !s.write:
			case s.outcome == notApplied && at != 0:
				add("refused write applied", s)
			case s.outcome == done && (at == 0 || k.ordered && at != s.version):
				add("saved write lost or moved", s)
			}
			delete(place, s.item)
		}
		if len(place) > 0 {
			add(fmt.Sprint("never written: ", place))
		}
	}
	return found
}
