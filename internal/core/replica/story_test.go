package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// answerWait is how long a command waits for its answer. One that comes later is told when it does.
const answerWait = 600 * time.Millisecond

func newStory(t *testing.T) *world {
	return &world{t: t, now: time.Second, memory: budget.ForNode(256 << 20), cuts: map[[2]cluster.NodeID]bool{}}
}

// TestStories runs each file in testdata/stories. The README in testdata lists the commands.
func TestStories(t *testing.T) { tellStories(t, "testdata/stories", false) }

// A read ends the same whether its poll is carried or not.
func TestStoriesOfReadsWithCarriedPolls(t *testing.T) {
	paths, _ := filepath.Glob("testdata/stories/read_*")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { tellStories(t, path, true) })
	}
}

func tellStories(t *testing.T, path string, ticks bool) {
	datadriven.Walk(t, path, func(t *testing.T, path string) {
		t.Parallel()
		w := newStory(t)
		w.ticks = ticks
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			w.narration.Reset()
			first := d.Cmd
			for _, arg := range d.CmdArgs {
				first += " " + arg.String()
			}
			for line := range strings.Lines(first + "\n" + d.Input) {
				words := strings.Fields(line)
				w.do(words[0], words[1:])
			}
			return w.narration.String()
		})
	})
}

func (w *world) do(verb string, args []string) {
	switch verb {
	case "cluster":
		if len(args) > 2 {
			w.memory = budget.ForNode(w.number(args[2]) << 20)
		}
		w.found(w.number(args[0]), w.number(args[1]))
		w.run(2 * time.Second)
	case "ticks":
		w.ticks = true
	case "polls":
		w.say("%d carried, %d with a second try", w.gateway.Counts().Carried, w.gateway.Counts().Hedged)
	case "errand":
		w.machine(args[0]).host.Serving.TakeErrand(&wire.Errand{Step: w.parseStep(args[1:]).Append(nil)})
		w.run(20 * storyStep)
	case "errands":
		w.showErrands(w.machine(args[0]))
	case "anchor":
		w.anchor = args[0]
	case "zones":
		w.zones = args
	case "crossings":
		w.say("%s has crossed zones %d times", args[0], bytes.Count(slices.Concat(w.crossed...), []byte(args[0])))
	case "wait":
		w.run(w.duration(args[0]))
	case "show":
		w.show()
	case "values":
		w.showValues(args[0])
	case "durable":
		w.sayWho(args[0]+" is durable on", func(m *machine) bool { return m.disk.holds([]byte(args[0])) })
	case "cut":
		w.cut(args)
	case "lose", "delay":
		added := w.parseFilter(args, verb == "delay")
		w.filters = append(w.filters, added)
		for _, f := range w.frames {
			w.sift(f, added)
		}
	case "deliver":
		w.frames, w.held = append(w.frames, w.held...), nil
	case "heal":
		w.filters = nil
		clear(w.cuts)
	case "gateway", "learning-gateway":
		w.learning = verb != "gateway"
		lists := w.idLists(args, "leader")
		w.startGateway(lists[""], append(lists["leader"], 0)[0])
	case "read", "write":
		w.callGateway(verb == "write", args)
	case "send", "post", "poll", "again", "offer", "reoffer", "flood":
		w.doRequest(verb, w.machine(args[0]), args[1:])
	case "add", "unadd", "evict", "transfer", "standby", "promote":
		w.order(verb, args)
	case "stall", "unstall":
		for _, id := range w.ids(args[1:]) {
			w.machines[id-1].stalled[args[0]] = verb == "stall"
		}
	case "sources":
		w.say("the last snapshot was to come from %v", w.sources)
	case "pin-floor":
		w.floor = uint64(len(w.requests) + 1)
	case "load":
		w.loads = append(w.loads, w.newLoad(w.duration(args[0]), args[1:]))
	case "unload":
		w.endLoads()
	case "clock", "notice", "rate", "link":
		for _, id := range w.ids(args[1:]) {
			w.setMachine(verb, w.machines[id-1], args[0])
		}
	default:
		for _, name := range args {
			w.doMachine(verb, w.machine(name))
		}
	}
}

func (w *world) doMachine(verb string, m *machine) {
	switch h := m.host; verb {
	case "pause", "resume":
		m.paused = verb == "pause"
	case "crash":
		m.down = true
	case "poweroff":
		m.down, m.mark = true, nil
	case "start":
		w.start(m, m.disk, m.mark)
	case "backup":
		m.backup = m.disk.clone()
	case "rollback":
		m.disk = m.backup.clone()
	case "wipe":
		m.disk = emptyDisk()
	case "damage":
		m.disk.Log, m.disk.LogDamaged = nil, true
	case "rot", "scrub":
		m.disk.rotten, m.disk.scrubbed = true, verb == "scrub"
	case "twin":
		m.twin = m.process
		w.start(m, m.disk.clone(), nil)
	case "swap":
		m.twin, m.process = m.process, m.twin
	case "checking", "checked":
		h.Inquiry.Checking = verb == "checking"
	case "full", "roomy":
		h.Roster.Announce(func(self *cluster.Machine) { self.Full = verb == "full" })
	case "cramp":
		h.SetRoom(0)
	case "slow":
		for _, other := range w.machines {
			other.host.Roster.Get(m.ID).Slow = other != m // its own roster would find it well, and say so
		}
	case "reprieve":
		h.Roster.Announce(func(self *cluster.Machine) { self.Deadline = 0 })
	case "await-joint":
		if !w.runUntil(10*time.Second, func() bool { return m.replica().state.Config.Joint() }) {
			w.say("the configuration of %s is never joint", m.Addr)
		}
	case "checkpoint":
		h.CheckpointSoon()
		w.run(3 * storyStep)
	case "recover":
		facts := h.Replica(0).Facts()
		order := &wire.Rebuild{Replica: facts, Term: facts.Term, Version: facts.Config.Version, NextID: facts.Config.NextID, Unseen: facts.Config.NextID}
		var err error
		w.runUntil(time.Second, func() bool { err = h.Rebuild(order); return !errors.Is(err, ErrRebuilding) })
		w.say("%s rebuilds the shard, error: %v", m.Addr, err)
	case "report":
		w.showReport(m)
	case "usage":
		u := h.Census().Usage
		w.say("%s: requests wait: %t, log within its limit: %t, log in the spool: %t, spool was read: %t",
			m.Addr, u.Waiting+u.Unsaved > 0, u.Log <= w.memory.Log, u.Spilled > 0, m.spoolReads > 0)
	case "rows":
		count := 0
		m.replica().Rows().Scan(m.replica().span, func(_, _ []byte) bool { count++; return true })
		w.say("rows on %s: %d", m.Addr, count)
	case "needed":
		otherAnswers := func(id cluster.NodeID, _ wire.AdmittedReplica) bool {
			return id != h.self().ID && !h.Roster.Get(id).Silent()
		}
		w.say("%s would outbid a twin: %t", m.Addr, h.Needed(otherAnswers, func(wire.AdmittedReplica) bool { return false }))
	case "remembered":
		w.say("%s remembers replies: %t", m.Addr, h.Census().Usage.Remembered > 0)
	case "jobs":
		w.say("jobs on %s: %d", m.Addr, m.jobs)
		m.jobs = 0
	default:
		w.t.Fatalf("no command %q", verb)
	}
}

func (w *world) setMachine(verb string, m *machine, value string) {
	switch verb {
	case "clock":
		m.skew = w.duration(value)
	case "notice":
		m.host.Roster.Announce(func(self *cluster.Machine) { self.Deadline = w.wall().Add(w.duration(value)) })
	case "link":
		m.link.rate = w.number(value) * 1e6 / 8
		m.host.Roster.Announce(func(self *cluster.Machine) { self.LinkRate = int64(m.link.rate) })
	case "rate":
		m.writeRate = int64(w.number(value))
	}
}

func (w *world) cut(args []string) {
	lists := w.idLists(args, "from")
	for _, a := range lists[""] {
		for _, m := range w.machines {
			if b := m.ID; slices.Contains(lists["from"], b) || (lists["from"] == nil && !slices.Contains(lists[""], b)) {
				w.cuts[[2]cluster.NodeID{a, b}], w.cuts[[2]cluster.NodeID{b, a}] = true, true
			}
		}
	}
}

func (w *world) parseFilter(args []string, hold bool) filter {
	kinds, ok := map[string][]wire.ShardKind{
		"all": nil, "appends": {wire.Append}, "acks": {wire.AppendReply}, "confirmations": {wire.ReadIndexReply},
		"commits": {wire.Heartbeat, wire.Committed}, "timeout-now": {wire.TimeoutNow},
		"offers": {wire.Offer}, "offer-replies": {wire.OfferReply}, "votes": {wire.Vote},
	}[args[0]]
	if !ok {
		w.t.Fatalf("no kind of message %q", args[0])
	}
	lists := w.idLists(args[1:], "from", "to")
	return filter{kinds, lists["from"], lists["to"], hold}
}

// order gives a planner's order to whoever leads.
func (w *world) order(verb string, args []string) {
	lists := w.idLists(args, "replacing")
	for _, m := range w.machines {
		r := m.replica()
		if r == nil || !r.Leads() {
			continue
		}
		config := r.Config()
		order := &wire.Order{Action: wire.AddReplica, Version: config.Version, Node: lists[""][0], Standby: verb == "standby", ForFirst: verb == "evict"}
		switch {
		case verb == "transfer":
			order.Action = wire.MoveLeader
		case verb == "promote":
			order.Action, order.Replica = wire.Promote, config.On(order.Node).ID
		case verb == "unadd" || verb == "evict":
			order.Action, order.Replica = wire.DropReplica, config.On(order.Node).ID
		case lists["replacing"] != nil:
			order.Replica = config.On(lists["replacing"][0]).ID
		}
		w.frames = append(w.frames, &wire.Frame{Header: wire.Header{From: clientID, To: m.ID}, Control: []wire.Control{order}})
	}
	w.step()
}

// storyRequest is a request that a story has made of one machine, with no gateway to repeat it.
type storyRequest struct {
	wire.Request
	text     string
	answered bool
	// offered means that the body is left out.
	offered bool
	// outcomes, if set, counts the answer instead of telling it.
	outcomes map[string]int
}

// emptyWrite stands for a gateway's write without a body, which only brings its floor.
const emptyWrite = "fence"

// body encodes a command. A word such as "x*1000" is repeated so often.
func (w *world) body(words []string) []byte {
	if step := w.parseStep(words); step != nil {
		return step.Append(nil)
	}
	if words[0] == emptyWrite {
		return nil
	}
	words = slices.Clone(words)
	for i, word := range words {
		if text, times, ok := strings.Cut(word, "*"); ok {
			words[i] = strings.Repeat(text, w.number(times))
		}
	}
	return command.Body(words)
}

func bucketOf(key string) wire.Bucket { return wire.BucketOf(cluster.Hash([]byte(key))) }

func isWrite(name string) bool {
	spec := command.Lookup([]byte(name))
	return name == emptyWrite || stepKinds[name] != 0 || (spec != nil && spec.Has(command.Write))
}

func (w *world) newRequest(words []string) *storyRequest {
	q := &storyRequest{text: strings.Join(words, " "), Request: wire.Request{
		Seq: uint64(len(w.requests) + 1), Floor: w.floor, Write: isWrite(words[0]),
		Deadline: w.wall().Add(11 * time.Second), Body: w.body(words),
	}}
	w.requests = append(w.requests, q)
	return q
}

func (w *world) post(m *machine, q *storyRequest) {
	if q.answered = false; q.Poll.Want == 0 {
		q.Attempt++
	}
	sent := q.Request
	if q.offered {
		sent.Offer, sent.Body = len(q.Body), nil
	}
	w.frames = append(w.frames, &wire.Frame{Header: wire.Header{From: clientID, To: m.ID}, Requests: []wire.Request{sent}})
}

func (w *world) doRequest(verb string, m *machine, words []string) {
	var q *storyRequest
	switch verb {
	case "flood":
		w.flood(m, w.number(words[0]), w.duration(words[1]), words[2:])
		return
	case "again", "reoffer":
		q = w.requests[slices.IndexFunc(w.requests, func(q *storyRequest) bool { return q.text == strings.Join(words, " ") })]
	case "poll":
		q = w.newRequest(words)
		q.Poll = wire.Poll{Want: wire.WantValue, Bucket: bucketOf(words[1])}
	default:
		q = w.newRequest(words)
	}
	q.offered = strings.HasSuffix(verb, "offer")
	if w.post(m, q); verb == "post" {
		w.step()
	} else if !w.runUntil(answerWait, func() bool { return q.answered }) {
		w.say("%s: no answer yet", q.text)
	}
}

// flood sends a command many times, each with its number in place of "#", and tells the kinds of answer.
func (w *world) flood(m *machine, count int, gap time.Duration, words []string) {
	outcomes := map[string]int{}
	for i := range count {
		q := w.newRequest(strings.Fields(strings.ReplaceAll(strings.Join(words, " "), "#", strconv.Itoa(i))))
		q.outcomes = outcomes
		w.post(m, q)
		w.run(gap)
	}
	w.run(answerWait)
	w.say("kinds of answer: %s", strings.Join(slices.Sorted(maps.Keys(outcomes)), "; "))
}

var statusNames = map[wire.Status]string{
	wire.Uncertain: "uncertain", wire.NotLeader: "refused, not the leader", wire.Busy: "refused, busy", wire.Unsafe: "refused, unsafe",
	wire.Parked: "refused, parked", wire.Late: "refused, late", wire.Full: "refused, full", wire.Declined: "declined", wire.LeaderOnly: "only at the leader",
	wire.Wanted: "wanted", wire.Locked: "refused, locked", wire.Overtaken: "refused, overtaken", wire.Lapsed: "refused, lapsed", wire.Early: "refused, early",
}

func (w *world) takeReply(reply *wire.Reply) {
	q, outcome := w.requests[reply.Seq-1], statusNames[reply.Status]
	switch {
	case reply.Status == wire.OK && q.text == emptyWrite:
		outcome = "saved"
	case reply.Status == wire.OK || reply.Status == wire.Attested:
		outcome = w.replyText(reply.Body)
	case reply.Status == wire.NotLeader && reply.Leader != 0:
		outcome += fmt.Sprintf(", try %d", uint64(reply.Leader))
	}
	if q.answered = true; q.outcomes != nil {
		q.outcomes[outcome]++
	} else {
		w.say("%s: %s", q.text, outcome)
	}
}

func (w *world) replyText(body []byte) string {
	if wire.IsStep(body) {
		return stepReplyText(wire.DecodeStepReply(body))
	}
	value, err := command.Reply(body)
	if err != nil {
		w.t.Fatal(err)
	}
	if len(value.Text) > 100 {
		return fmt.Sprint(len(value.Text), " bytes")
	}
	if value.Text != nil {
		return string(value.Text)
	}
	return value.String()
}

// callGateway makes a call whose bucket is that of the command's first key.
func (w *world) callGateway(write bool, words []string) {
	text, before, done := strings.Join(words, " "), w.gateway.Counts(), false
	w.gateway.Submit(router.Call{Write: write, Tag: cluster.Hash([]byte(words[1])), Body: w.body(words), Done: func(r router.Result) {
		switch done = true; {
		case r.Err != nil:
			w.say("%s: %v", text, errors.Unwrap(r.Err))
		case write:
			w.say("%s: %s", text, w.replyText(r.Body))
		case w.gateway.Counts().Polled > before.Polled:
			w.say("%s: %s, by a quorum read", text, w.replyText(r.Body))
		default:
			w.say("%s: %s, by a leader read", text, w.replyText(r.Body))
		}
	}})
	w.runUntil(time.Minute, func() bool { return done })
}

func (m *machine) replica() *Replica {
	if m.down {
		return nil
	}
	return m.host.Replica(0)
}

func (w *world) sayWho(what string, is func(*machine) bool) {
	var names []string
	for _, m := range w.machines {
		if is(m) {
			names = append(names, m.Addr)
		}
	}
	w.say("%s %v", what, names)
}

// show tells how each machine's replica stands, and the latest configuration that any has applied.
func (w *world) show() {
	var latest cluster.Config
	standings := map[string][]string{}
	for _, m := range w.machines {
		r, standing := m.replica(), "follower"
		switch {
		case m.down:
			standing = "down"
		case m.paused:
			standing = "paused"
		case r == nil:
			standing = "no replica"
		case r.Leads():
			standing = "leader"
		case r.Facts().Damaged:
			standing = "blank"
		case r.Doubtful():
			standing = "doubtful"
		case r.election.Leader() == 0:
			standing = "leaderless"
		}
		if standings[standing] = append(standings[standing], m.Addr); r != nil && r.Config().Version > latest.Version {
			latest = r.Config()
		}
	}
	var parts, members []string
	for _, standing := range []string{"leader", "follower", "leaderless", "doubtful", "blank", "paused", "down", "no replica"} {
		if names := standings[standing]; names != nil {
			parts = append(parts, fmt.Sprint(standing, " ", names))
		}
	}
	for _, m := range latest.Members {
		role := [...]string{cluster.Learner: ":learner", cluster.Incoming: ":incoming", cluster.Outgoing: ":outgoing", cluster.Voter: ""}[m.Role]
		if m.Standby {
			role += ":standby"
		}
		if m.TieBreaker {
			role += ":tie-breaker"
		}
		members = append(members, fmt.Sprint(uint64(m.Node), role))
	}
	w.say("%s; members %v", strings.Join(parts, ", "), members)
}

// showValues tells what each replica has applied to a key, as of the shard's own time.
func (w *world) showValues(key string) {
	holders := map[string][]string{}
	for _, m := range w.machines {
		if r := m.replica(); r != nil {
			call := eval.Call{Span: r.span, Now: r.state.Ledger.Time, Lane: eval.Large}
			call.Tx.Begin(rows.Overlay{Base: r.Rows()})
			value := w.replyText(m.Evaluate(&call, command.Body([]string{"GET", key})))
			holders[value] = append(holders[value], m.Addr)
		}
	}
	for _, value := range slices.Sorted(maps.Keys(holders)) {
		w.say("%s is %s on %v", key, value, holders[value])
	}
}

func (w *world) showReport(m *machine) {
	report := wire.Report{Full: true}
	m.host.Report(&report)
	for _, s := range report.Shards {
		service := map[wire.Service]string{wire.ServesNothing: "nothing", wire.ServesReads: "reads", wire.ServesWrites: "writes"}[s.Service]
		w.say("%s serves %s; behind are %v; keys stored: %d", m.Addr, service, s.Behind, m.replica().state.Ledger.Keys)
	}
	for _, stray := range m.host.Strays() {
		if w.say("%s has a stray replica", m.Addr); stray.Waits > 0 {
			w.say("it waits %v more for the absent", stray.Waits.Round(time.Second))
		}
	}
}

func (w *world) number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		w.t.Fatal(err)
	}
	return n
}

func (w *world) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		w.t.Fatal(err)
	}
	return d
}

func (w *world) machine(name string) *machine { return w.machines[w.number(name)-1] }

func (w *world) ids(words []string) []cluster.NodeID { return w.idLists(words)[""] }

// idLists reads the machines that follow each keyword, and under "" those before any.
func (w *world) idLists(words []string, keywords ...string) map[string][]cluster.NodeID {
	lists, keyword := map[string][]cluster.NodeID{}, ""
	for _, word := range words {
		if slices.Contains(keywords, word) {
			keyword = word
		} else {
			lists[keyword] = append(lists[keyword], w.machine(word).ID)
		}
	}
	return lists
}
