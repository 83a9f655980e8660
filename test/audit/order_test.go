package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// shape is how a key is used. Each gives every answer a version, which only rises.
type shape uint8

const (
	// Any client adds items to these two. The version is the number of items.
	appendedString shape = iota
	appendedList
	// One connection overwrites it with rising numbers, which are its versions.
	ownRegister
	// It has version 0 until it expires or is deleted, and then 1.
	mortal
)

// access is one command's use of one key.
type access struct {
	key   string
	shape shape
	verb  string
	// item is unique to a write, and empty for a read.
	item    string
	version int
	// last is the last item that a read saw, if it saw any.
	last string
}

func (a access) tag() string {
	tag, _, _ := strings.Cut(a.key, "}")
	return tag
}

// command is one plain command, script or MULTI, as its client saw it. It names no key twice.
type command struct {
	connection, pipeline int64
	gateway, verb        string
	replies              int
	accesses             []access
	call, ret            time.Duration
	outcome              outcome
	problem              string
}

func (x *command) String() string {
	text := fmt.Sprintf("connection %d, pipeline %d via %s, %v..%v, outcome %d %s: %s",
		x.connection, x.pipeline, x.gateway, x.call, x.ret, x.outcome, x.problem, x.verb)
	for _, a := range x.accesses {
		text += fmt.Sprintf(" [%s %s %s, version %d]", a.verb, a.key, a.item, a.version)
	}
	return text
}

func (x *command) writes() bool {
	return slices.ContainsFunc(x.accesses, func(a access) bool { return a.item != "" })
}

// checkOrder returns what is wrong with a history, in which each connection's commands are in the order sent.
// The keys' last contents give every write its version, also one without an answer. So no search is needed: the
// history is right if each key's versions, each connection's order and real time together form no cycle.
func checkOrder(history []*command, contents map[string][]string) findings {
	applied, found := settle(history, contents)
	found = append(found, checkRefusals(history)...)
	g := newPrecedence(applied)
	g.orderByVersions()
	g.orderByConnections()
	g.orderByTime()
	if cycle := g.cycle(); cycle != nil {
		found = append(found, "no order explains these, each of which precedes the next:\n"+strings.Join(cycle, "\n"))
	}
	return found
}

// settle compares the answers with the last contents. It returns the commands that took effect.
// Of one without an answer it keeps the writes, with their versions.
func settle(history []*command, contents map[string][]string) (applied []*command, found findings) {
	type write struct{ key, item string }
	versions := map[write]int{}
	for key, items := range contents {
		for i, item := range items {
			if versions[write{key, item}] != 0 {
				found = append(found, fmt.Sprintf("applied twice: %s in %s", item, key))
			}
			versions[write{key, item}] = i + 1
		}
	}
	for _, x := range history {
		for _, a := range x.accesses {
			if x.outcome == done && a.shape == ownRegister && a.version != 0 {
				versions[write{a.key, fmt.Sprintf("%0*d", itemBytes, a.version)}] = a.version
			}
		}
	}
	unclaimed := maps.Clone(versions)
	for _, x := range history {
		add := func(what string) { found = append(found, fmt.Sprintf("%s: %v", what, x)) }
		var writes []access
		shown, missing := false, false
		for _, a := range x.accesses {
			version := versions[write{a.key, a.item}]
			delete(unclaimed, write{a.key, a.item})
			items := contents[a.key]
			switch {
			case a.shape == mortal:
			case a.item == "":
				if a.last != "" && (a.version < 1 || a.version > len(items) || items[a.version-1] != a.last) {
					add("a value was read and then lost")
				}
			case a.shape == ownRegister:
				shown = shown || version != 0
				a.version, _ = strconv.Atoi(a.item)
				writes = append(writes, a)
			default:
				if x.outcome == done && version != a.version {
					add("saved write lost or moved")
				}
				shown = shown || version != 0
				missing = missing || version == 0
				a.version = version
				writes = append(writes, a)
			}
		}
		switch {
		case x.outcome == done:
			applied = append(applied, x)
		case x.outcome == unexpected, x.outcome == unknown && x.problem != "" && !x.writes() && x.verb != "EVAL":
			add("undocumented error")
		case x.outcome == notApplied && shown:
			add("refused write applied")
		case shown && missing:
			add("torn transaction")
		case shown:
			unanswered := *x
			unanswered.accesses = writes
			applied = append(applied, &unanswered)
		}
	}
	for w := range unclaimed {
		found = append(found, fmt.Sprintf("never written: %s in %s", w.item, w.key))
	}
	return applied, found
}

// checkRefusals requires that a write which failed is followed by no successful one on its tag in its pipeline.
func checkRefusals(history []*command) (found findings) {
	type lane struct {
		pipeline int64
		tag      string
	}
	failed := map[lane]*command{}
	for _, x := range history {
		for _, a := range x.accesses {
			earlier := failed[lane{x.pipeline, a.tag()}]
			switch {
			case a.item == "":
			case x.outcome != done && x.problem != "":
				failed[lane{x.pipeline, a.tag()}] = x
			case x.outcome == done && earlier != nil:
				found = append(found, fmt.Sprintf("a write ran behind a failed one of its tag:\n%v\n%v", earlier, x))
			}
		}
	}
	return found
}

// precedence is a graph of what must come before what. Its first nodes are the commands, and the rest are moments.
type precedence struct {
	commands []*command
	edges    [][]edge
}

type edge struct {
	to  int
	why string
}

func newPrecedence(commands []*command) *precedence {
	return &precedence{commands, make([][]edge, len(commands))}
}

func (g *precedence) moment() int {
	g.edges = append(g.edges, nil)
	return len(g.edges) - 1
}

func (g *precedence) add(from, to int, why string) {
	g.edges[from] = append(g.edges[from], edge{to, why})
}

// orderByVersions puts each write before the reads of its version, and those before the next write.
func (g *precedence) orderByVersions() {
	type use struct{ rank, node int }
	uses := map[string][]use{}
	for node, x := range g.commands {
		for _, a := range x.accesses {
			rank := 2 * a.version
			if a.item == "" {
				rank++
			}
			uses[a.key] = append(uses[a.key], use{rank, node})
		}
	}
	for key, all := range uses {
		slices.SortFunc(all, func(a, b use) int { return cmp.Compare(a.rank, b.rank) })
		before, after := 0, g.moment()
		for i, u := range all {
			// Two writes of one version must each precede the other.
			if i > 0 && u.rank == all[i-1].rank && u.rank%2 == 0 {
				g.add(u.node, all[i-1].node, "the same version of "+key)
				g.add(all[i-1].node, u.node, "the same version of "+key)
			}
			if i == 0 || u.rank != all[i-1].rank {
				before, after = after, g.moment()
			}
			g.add(before, u.node, key)
			g.add(u.node, after, key)
		}
	}
}

// orderByConnections puts an answered command before its connection's later ones.
// A write without an answer precedes only those on its keys.
func (g *precedence) orderByConnections() {
	type use struct {
		connection int64
		key        string
	}
	lastDone, lastUse := map[int64]int{}, map[use]int{}
	for node, x := range g.commands {
		if earlier, ok := lastDone[x.connection]; ok {
			g.add(earlier, node, "the connection")
		}
		if x.outcome == done {
			lastDone[x.connection] = node
		}
		for _, a := range x.accesses {
			if earlier, ok := lastUse[use{x.connection, a.key}]; ok {
				g.add(earlier, node, "the connection")
			}
			lastUse[use{x.connection, a.key}] = node
		}
	}
}

// orderByTime puts an answered command before all that were sent after its answer.
func (g *precedence) orderByTime() {
	var answered []int
	for node, x := range g.commands {
		if x.outcome == done {
			answered = append(answered, node)
		}
	}
	slices.SortFunc(answered, func(a, b int) int { return cmp.Compare(g.commands[a].ret, g.commands[b].ret) })
	first := len(g.edges)
	for i, node := range answered {
		g.add(node, g.moment(), "real time")
		if i > 0 {
			g.add(first+i-1, first+i, "real time")
		}
	}
	for node, x := range g.commands {
		earlier := sort.Search(len(answered), func(i int) bool { return g.commands[answered[i]].ret >= x.call })
		if earlier > 0 {
			g.add(first+earlier-1, node, "real time")
		}
	}
}

// cycle describes the commands of a short cycle, or returns nil if there is none.
func (g *precedence) cycle() (lines []string) {
	// Nodes that nothing precedes are taken away, until only those in or behind a cycle are left.
	waits := make([]int, len(g.edges))
	for _, edges := range g.edges {
		for _, e := range edges {
			waits[e.to]++
		}
	}
	var free []int
	for node, n := range waits {
		if n == 0 {
			free = append(free, node)
		}
	}
	for i := 0; i < len(free); i++ {
		for _, e := range g.edges[free[i]] {
			waits[e.to]--
			if waits[e.to] == 0 {
				free = append(free, e.to)
			}
		}
	}
	// Each node that is left has a predecessor that is left, so a walk backwards ends in a cycle.
	predecessor, start := map[int]int{}, -1
	for node, edges := range g.edges {
		for _, e := range edges {
			if waits[node] > 0 {
				predecessor[e.to], start = node, node
			}
		}
	}
	if start < 0 {
		return nil
	}
	for visited := map[int]bool{}; !visited[start]; start = predecessor[start] {
		visited[start] = true
	}
	return g.shortestCycleThrough(start)
}

func (g *precedence) shortestCycleThrough(start int) (lines []string) {
	back := map[int]edge{}
	for queue := []int{start}; back[start].why == ""; queue = queue[1:] {
		for _, e := range g.edges[queue[0]] {
			if back[e.to].why == "" {
				back[e.to] = edge{queue[0], e.why}
				queue = append(queue, e.to)
			}
		}
	}
	for node := start; ; {
		if node < len(g.commands) {
			lines = append(lines, fmt.Sprintf("by %s: %v", back[node].why, g.commands[node]))
		}
		node = back[node].to
		if node == start {
			slices.Reverse(lines)
			return lines
		}
	}
}
