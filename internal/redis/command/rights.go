package command

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Rights are what a user may do. They never change. Gateways check clients' commands against them, and evaluators those of scripts.
type Rights struct {
	user      string
	selectors []selector
	acts      []act
	unlimited bool
	// header goes before the user's scripts, unless those may do anything. See confine.go.
	header string
}

// selector is one set of rules. A command needs one that allows all of it.
type selector struct {
	// allowed is by act. firstWords has, by Spec.Number, the first arguments that allow a command all the same.
	allowed    []bool
	firstWords map[uint16][]string
	keys       []keyPattern
	channels   [][]byte
	// everyKey is what the pattern * gives.
	everyKey     access
	everyChannel bool
	commandRules []string
}

type keyPattern struct {
	glob  []byte
	gives access
	// plain is how many of its first bytes stand for themselves. Those are quicker to compare than to Match.
	plain int
}

func (p *keyPattern) fits(key []byte) bool {
	return bytes.HasPrefix(key, p.glob[:p.plain]) && Match(p.glob[p.plain:], key[p.plain:])
}

// Denial says what a command lacks the right to. Reason is "command", "key" or "channel", and Object is its name.
type Denial struct{ User, Reason, Object string }

func (d *Denial) text() string {
	if d.Reason == "command" {
		return fmt.Sprintf("User %s has no permissions to run the '%s' command", d.User, d.Object)
	}
	return "No permissions to access a " + d.Reason
}

// Reply is what the client gets.
func (d *Denial) Reply() resp.Error { return resp.Error("NOPERM " + d.text()) }

// Check returns nil if a command that has passed Find is allowed.
func (r *Rights) Check(spec *Spec, args Args) *Denial {
	if r.unlimited {
		return nil
	}
	return r.check(spec, args)
}

func (r *Rights) check(spec *Spec, args Args) *Denial {
	if spec.Has(Wraps) {
		if o, _ := ParseOnce(args); len(o.Command) > 0 {
			if denial := r.check(Lookup(o.Command[0]), o.Command); denial != nil {
				return denial
			}
		}
	}
	at := int(spec.Number)
	for _, sub := range r.acts[at].subs {
		if len(args) > 1 && Is(args[1], r.acts[sub].name[len(spec.Name)+1:]) {
			at = sub
		}
	}
	a, reason, object := &r.acts[at], "command", []byte(nil)
	for i := range r.selectors {
		s, ok := &r.selectors[i], false
		switch {
		case !s.allowed[at] && (len(args) == 1 || !slices.ContainsFunc(s.firstWords[spec.Number], func(word string) bool { return Is(args[1], word) })):
		case spec.Group == "pubsub":
			reason = "channel"
			object, ok = s.checkChannels(spec, args)
		default:
			reason = "key"
			object, ok = s.checkKeys(a, args)
		}
		if ok {
			return nil
		}
	}
	if reason == "command" {
		return &Denial{r.user, reason, a.name}
	}
	return &Denial{r.user, reason, string(object)}
}

// checkKeys returns a key that is not allowed, if there is one.
func (s *selector) checkKeys(a *act, args Args) (denied []byte, ok bool) {
	switch {
	case s.everyKey == toBoth:
		return nil, true
	case a.whole != 0:
		return []byte("*"), s.everyKey&a.whole != 0
	case a.spec.isSort() && s.everyKey&toRead == 0 && SortsByOtherKeys(args):
		return []byte("*"), false
	case a.spec.Has(Wraps): // who can write nothing stores no reply either
		return []byte("*"), slices.ContainsFunc(s.keys, func(p keyPattern) bool { return p.gives&toWrite != 0 })
	}
	keys, step := a.spec.KeysIn(args)
	need := a.first
	if len(args) > 3 && a.name == "set" && slices.ContainsFunc(args[3:], func(word []byte) bool { return Is(word, "get") }) {
		need = toBoth
	}
	if a.name == "bitfield" && !hasWord(args[2:], "set", "incrby") {
		need = toRead
	}
	for i := 0; i < len(keys); i, need = i+step, a.rest {
		if !s.allowsKey(keys[i], need) {
			return keys[i], false
		}
	}
	return nil, true
}

func (s *selector) allowsKey(key []byte, need access) bool {
	for i := range s.keys {
		if p := &s.keys[i]; p.gives&need == need && p.fits(key) {
			return true
		}
	}
	return false
}

func (s *selector) checkChannels(spec *Spec, args Args) (denied []byte, ok bool) {
	names, fits := args[1:], Match
	switch spec.Name {
	case "unsubscribe", "punsubscribe", "sunsubscribe", "pubsub":
		return nil, true
	case "publish", "spublish":
		names = names[:1]
	case "psubscribe":
		fits = bytes.Equal
	}
	for _, name := range names {
		if !s.allowsChannel(name, fits) {
			return name, false
		}
	}
	return nil, true
}

func (s *selector) allowsChannel(name []byte, fits func(glob, name []byte) bool) bool {
	return s.everyChannel || slices.ContainsFunc(s.channels, func(glob []byte) bool { return fits(glob, name) })
}

func (r *Rights) any(allows func(*selector) bool) bool {
	for i := range r.selectors {
		if r.unlimited || allows(&r.selectors[i]) {
			return true
		}
	}
	return false
}

// Hides reports whether the user may not read a key, and so is not told of it.
func (r *Rights) Hides(key []byte) bool {
	return !r.any(func(s *selector) bool { return s.allowsKey(key, toRead) })
}

// AllowsTopic reports whether the user may know of a channel or pattern, and stay subscribed to it.
func (r *Rights) AllowsTopic(t Topic) bool {
	fits := Match
	if t.Kind == Pattern {
		fits = bytes.Equal
	}
	return r.any(func(s *selector) bool { return s.allowsChannel([]byte(t.Name), fits) })
}

// HidesChannel reports whether a channel has the events of a key that Hides.
func (r *Rights) HidesChannel(channel []byte) bool {
	rest, ok := bytes.CutPrefix(channel, []byte("__keyspace@"))
	return ok && r.Hides(rest[bytes.IndexByte(rest, ':')+1:])
}

// HidesMessage reports whether a message is the event of such a key.
func (r *Rights) HidesMessage(channel, payload []byte) bool {
	return r.HidesChannel(channel) || (bytes.HasPrefix(channel, []byte("__keyevent@")) && r.Hides(payload))
}
