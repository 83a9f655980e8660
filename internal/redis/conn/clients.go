package conn

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/redis/acl"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// CLIENT LIST and CLIENT KILL, as each gateway runs them on its own connections.

// activity is what a connection is doing, as of its last turn. Any goroutine may read it.
type activity struct {
	// command is the Number of its latest command, and second is when it last sent or got anything.
	command, second atomic.Int64
	states          atomic.Int64
}

// The states of an activity.
const (
	inTransaction = 1 << iota
	isBlocked
)

// update spares most stores, since a load is far cheaper.
func update(field *atomic.Int64, value int64) {
	if field.Load() != value {
		field.Store(value)
	}
}

func (a *activity) noteCommand(number uint16, now time.Duration) {
	update(&a.command, int64(number))
	a.noteTraffic(now)
}

func (a *activity) noteTraffic(now time.Duration) { update(&a.second, int64(now/time.Second)) }

func (a *activity) noteStates(s *session) {
	var states int64
	if s.tx.open {
		states |= inTransaction
	}
	if s.blocking {
		states |= isBlocked
	}
	update(&a.states, states)
}

// clientView is what CLIENT LIST shows of a connection.
type clientView struct {
	*labels
	id              int64
	remote, local   string
	userName        string
	age, idle       int64 // seconds
	subs            [3]int
	states          int64
	lastCommandName string
}

func viewOf(p *pipeline, now time.Duration) *clientView {
	v := &clientView{labels: p.labels.Load(), id: p.id, userName: acl.Default, lastCommandName: "NULL"}
	v.remote, v.local = p.host.Addresses()
	if v.user != nil {
		v.userName = v.user.Name
	}
	number, at := uint16(p.activity.command.Load()), time.Duration(p.activity.second.Load())*time.Second
	v.states = p.activity.states.Load()
	if number != 0 {
		v.lastCommandName = command.Numbered(number).Name
	}
	v.age = int64((now - v.opened) / time.Second)
	v.idle = min(int64((now-at)/time.Second), v.age)
	if v.subscriber != nil {
		for kind := range v.subs {
			v.subs[kind] = len(v.subscriber.Topics(command.TopicKind(kind)))
		}
	}
	return v
}

func (v *clientView) subscribed() bool { return v.subs != [3]int{} }

func (v *clientView) String() string {
	var flags string
	if v.subscribed() {
		flags += "P"
	}
	if v.states&inTransaction != 0 {
		flags += "x"
	}
	if v.states&isBlocked != 0 {
		flags += "b"
	}
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=%d sub=%d psub=%d ssub=%d cmd=%s user=%s lib-name=%s lib-ver=%s\n",
		v.id, v.remote, v.local, v.name, v.age, v.idle, cmp.Or(flags, "N"), v.db, v.subs[command.Channel], v.subs[command.Pattern], v.subs[command.ShardChannel],
		v.lastCommandName, v.userName, v.library, v.version)
}

// clientFilter picks the connections that meet all of its tests.
type clientFilter struct {
	tests   []func(*clientView) bool
	users   []string
	skipsMe bool
}

func (f *clientFilter) picks(v *clientView, me int64) bool {
	if f.skipsMe && v.id == me {
		return false
	}
	return !slices.ContainsFunc(f.tests, func(test func(*clientView) bool) bool { return !test(v) })
}

// textFilters are those that compare one field.
var textFilters = map[string]func(*clientView) string{
	"addr":     func(v *clientView) string { return v.remote },
	"laddr":    func(v *clientView) string { return v.local },
	"name":     func(v *clientView) string { return v.name },
	"lib-name": func(v *clientView) string { return v.library },
	"lib-ver":  func(v *clientView) string { return v.version },
	"db":       func(v *clientView) string { return fmt.Sprint(v.db) },
}

// parseClientFilter takes a whole CLIENT LIST or CLIENT KILL.
func parseClientFilter(args command.Args) (f clientFilter, err error) {
	f.skipsMe = command.Is(args[1], "kill")
	for rest := args[2:]; len(rest) > 0 && err == nil; {
		if len(rest) == 1 {
			return f, command.ErrSyntax
		}
		name, values := strings.ToLower(string(rest[0])), rest[1:2]
		if name == "id" {
			values = rest[1 : 2+leadingNumbers(rest[2:])]
		}
		err = f.add(name, values)
		rest = rest[1+len(values):]
	}
	return f, err
}

func leadingNumbers(words command.Args) int {
	for i, word := range words {
		_, isNumber := resp.ParseInt(word)
		if !isNumber {
			return i
		}
	}
	return len(words)
}

func (f *clientFilter) add(name string, values command.Args) error {
	value := string(values[0])
	number, isNumber := resp.ParseInt(values[0])
	kind := strings.ToLower(value)
	var test func(*clientView) bool
	switch {
	case name == "user":
		f.users = append(f.users, value)
		test = func(v *clientView) bool { return v.userName == value }
	case textFilters[name] != nil:
		test = func(v *clientView) bool { return textFilters[name](v) == value }
	case (name == "id" || name == "maxage" || name == "idle") && (!isNumber || number < 1):
		return command.Errorf("%s should be a number greater than 0", name)
	case name == "id":
		ids := map[string]bool{}
		for _, id := range values {
			ids[string(id)] = true
		}
		test = func(v *clientView) bool { return ids[strconv.FormatInt(v.id, 10)] }
	case name == "maxage":
		test = func(v *clientView) bool { return v.age >= number }
	case name == "idle":
		test = func(v *clientView) bool { return v.idle >= number }
	case name == "type" && (kind == "normal" || kind == "pubsub"):
		test = func(v *clientView) bool { return v.subscribed() == (kind == "pubsub") }
	case name == "type" && slices.Contains([]string{"master", "primary", "replica", "slave"}, kind):
		test = func(*clientView) bool { return false }
	case name == "type":
		return command.Errorf("Unknown client type '%.128s'", value)
	case name == "skipme" && (kind == "yes" || kind == "no"):
		f.skipsMe = kind == "yes"
		return nil
	default:
		return command.ErrSyntax
	}
	f.tests = append(f.tests, test)
	return nil
}

// clientsCommand is CLIENT LIST or CLIENT KILL.
func (c *session) clientsCommand(args command.Args) ([]byte, error) {
	kills := command.Is(args[1], "kill")
	oldForm := kills && len(args) == 3
	filtered := args
	if oldForm {
		filtered = command.Words("client", "kill", "addr", string(args[2]), "skipme", "no")
	}
	filter, err := parseClientFilter(filtered)
	if err != nil {
		return nil, err
	}
	me, proto, users := c.pipe.id, c.proto, *c.shared.Users.Current()
	unknownUser := slices.IndexFunc(filter.users, func(name string) bool { return users[name] == nil })
	killsMe := kills && filter.picks(viewOf(c.pipe, c.pipe.now), me)
	c.everywhere(filtered, func(replies []resp.Value) ([]byte, error) {
		killed := sum(replies)
		switch {
		case !kills:
			var lines strings.Builder
			for _, reply := range replies {
				lines.Write(reply.Text)
			}
			return proto.AppendVerbatim(nil, lines.String()), nil
		case killed == 0 && unknownUser >= 0: // a user who has been removed may still have connections
			return nil, command.Errorf("No such user '%.128s'", filter.users[unknownUser])
		case !oldForm:
			return resp.AppendInt(nil, killed), nil
		case killed == 0:
			return nil, command.Errorf("No such client")
		}
		return okReply, nil
	}, func() { c.quitting = c.quitting || killsMe })
	return nil, nil
}

// runOnClients is one gateway's share of CLIENT LIST or CLIENT KILL.
func (s *Shared) runOnClients(args command.Args, asker int64) ([]byte, error) {
	filter, err := parseClientFilter(args)
	if err != nil {
		return nil, err
	}
	if command.Is(args[1], "kill") {
		return s.killClients(filter, asker)
	}
	s.listing.Lock() // one runs at a time, since a list takes much memory
	defer s.listing.Unlock()
	var lines []string
	s.eachClient(filter, asker, func(_ *Conn, view *clientView) { lines = append(lines, view.String()) })
	slices.Sort(lines)
	return resp.AppendBulk(nil, strings.Join(lines, "")), nil
}

// eachClient visits the connections that a filter picks. It lets new clients in meanwhile.
func (s *Shared) eachClient(filter clientFilter, asker int64, visit func(*Conn, *clientView)) {
	now := s.Mono()
	for _, c := range s.Conns() {
		view := viewOf(&c.pipe, now)
		if !c.gone.Load() && filter.picks(view, asker) {
			visit(c, view)
		}
	}
}

const errKillUnsettled resp.Error = "ERR the connections are closed, but some of their writes are still under way"

// killClients replies once the writes of those that it has closed have ended, so that none takes effect afterwards.
// The connection that has asked, if it is here, is left to close itself after its reply.
func (s *Shared) killClients(filter clientFilter, asker int64) ([]byte, error) {
	var killed int64
	var victims []chan struct{}
	s.eachClient(filter, asker, func(c *Conn, view *clientView) {
		killed++
		if view.id == asker {
			return
		}
		settled := make(chan struct{})
		victims = append(victims, settled)
		c.pipe.host.Post(func() {
			c.killers = append(c.killers, settled)
			c.dismiss()
		})
	})
	tooLate := make(chan struct{})
	if len(victims) > 0 {
		s.After(s.WriteHold+stallTime, func() { close(tooLate) })
	}
	for _, settled := range victims {
		select {
		case <-settled:
		case <-tooLate:
			return nil, errKillUnsettled
		}
	}
	return resp.AppendInt(nil, killed), nil
}

// tellKillers is for the end of a turn.
func (c *Conn) tellKillers() {
	if len(c.killers) == 0 || slices.ContainsFunc(c.pipe.running, func(b *batch) bool { return b.write }) {
		return
	}
	c.gone.Store(true)
	for _, settled := range c.killers {
		close(settled)
	}
	c.killers = nil
}
