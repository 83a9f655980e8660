package conn

import (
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

// lastCommand is a connection's latest command, and the second in which it came. Any goroutine may read it.
type lastCommand struct{ packed atomic.Int64 }

func (l *lastCommand) set(number uint16, now time.Duration) {
	packed := int64(now/time.Second)<<16 | int64(number)
	if l.packed.Load() != packed { // a load is far cheaper than a store
		l.packed.Store(packed)
	}
}

func (l *lastCommand) get() (number uint16, at time.Duration) {
	packed := l.packed.Load()
	return uint16(packed), time.Duration(packed>>16) * time.Second
}

// clientView is what CLIENT LIST shows of a connection.
type clientView struct {
	*labels
	id              int64
	remote, local   string
	userName        string
	age, idle       int64 // seconds
	subs            [3]int
	lastCommandName string
}

func viewOf(p *pipeline, now time.Duration) *clientView {
	v := &clientView{labels: p.labels.Load(), id: p.id, userName: acl.Default, lastCommandName: "NULL"}
	v.remote, v.local = p.host.Addresses()
	if v.user != nil {
		v.userName = v.user.Name
	}
	number, at := p.lastCommand.get()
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
	flags := "N"
	if v.subscribed() {
		flags = "P"
	}
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=%d sub=%d psub=%d ssub=%d cmd=%s user=%s lib-name=%s lib-ver=%s\n",
		v.id, v.remote, v.local, v.name, v.age, v.idle, flags, v.db, v.subs[command.Channel], v.subs[command.Pattern], v.subs[command.ShardChannel],
		v.lastCommandName, v.userName, v.library, v.version)
}

// clientFilter picks the connections that meet all of its tests.
type clientFilter struct {
	tests   []func(*clientView) bool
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
	"user":     func(v *clientView) string { return v.userName },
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
	me, proto := c.pipe.id, c.proto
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
		case !oldForm:
			return resp.AppendInt(nil, killed), nil
		case killed == 0:
			return nil, command.Errorf("No such client")
		}
		return okReply, nil
	}, func() { c.quitting = c.quitting || killsMe })
	return nil, nil
}

// runOnClients lets new clients in meanwhile. One runs at a time, since a list takes much memory.
// The connection that has asked, if it is here, is left to close itself after its reply.
func (s *Shared) runOnClients(args command.Args, asker int64) ([]byte, error) {
	filter, err := parseClientFilter(args)
	if err != nil {
		return nil, err
	}
	s.listing.Lock()
	defer s.listing.Unlock()
	kills, now := command.Is(args[1], "kill"), s.Mono()
	var lines []string
	for _, c := range s.Conns() {
		view := viewOf(&c.pipe, now)
		if !filter.picks(view, asker) {
			continue
		}
		lines = append(lines, view.String())
		if kills && view.id != asker {
			c.pipe.host.Post(c.dismiss)
		}
	}
	if kills {
		return resp.AppendInt(nil, int64(len(lines))), nil
	}
	slices.Sort(lines)
	return resp.AppendBulk(nil, strings.Join(lines, "")), nil
}
