// Package command gives requests their meaning. It defines every Redis command
// that spotkv knows, and the encoding of requests. Package keyspace keeps the keys in rows.
// It does no I/O and reads no clock.
package command

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Args is a command: its name, then its arguments.
type Args = [][]byte

// Flags are a command's traits.
type Flags uint16

const (
	// Write marks a command that may change keys.
	Write Flags = 1 << iota
	// Spans marks a command whose keys may lie anywhere. Across shards it is split by key.
	Spans
	// Script marks a command whose third word counts the keys that follow.
	Script
	// Guarded marks a command that an operator has to turn on.
	Guarded
	// Wraps marks ONCE, whose keys are those of the command that it carries.
	Wraps
	// bulk marks a command that may go through a whole collection, so that a short request can take long.
	bulk
	// internal marks a command that only gateways and the Go client send.
	internal
	// PassesDoor marks a hidden write that a shut shard takes. It changes no key by itself, or finishes what began before the shard was shut.
	PassesDoor
	// reveals marks a hidden read whose reply tells a client of keys, so that a shut shard may refuse it.
	reveals
)

// KeyRange says which arguments are keys. A negative Last counts from the end,
// and a zero First means none.
type KeyRange struct {
	First, Last, Step int
	// Count, unless zero, is the argument that says how many keys follow it. Those
	// come in addition to the ones from First to Last that lie before it.
	Count int
	// Streams means that the keys are the first half of what follows the word STREAMS.
	Streams bool
	// Channel means that the argument is a channel, for which the tag of its exchange stands.
	Channel bool
	// Options, unless zero, is where the options start, among which STORE or STOREDIST names a second key.
	Options int
}

// Movable reports whether the places of some keys depend on other arguments.
func (k KeyRange) Movable() bool { return k.Count > 0 || k.Streams || k.Options > 0 }

// Spec defines one command.
type Spec struct {
	Name string
	// Arity counts the words, name included. If negative, it is the least number.
	Arity   int
	Flags   Flags
	Keys    KeyRange
	Group   string
	Syntax  string
	Summary string
	// Number is its place in All, counted from one.
	Number uint16
	// LeastFormat is the first in which every node knows it, or zero if all do.
	LeastFormat cluster.Format

	run   func(*Request, Args) error // nil if a gateway answers
	block func(Args) (*Block, error)
}

// Has reports whether the command has any of the flags.
func (s *Spec) Has(f Flags) bool { return s.Flags&f != 0 }

// UsesDatabase reports whether the command reads or changes keys.
func (s *Spec) UsesDatabase() bool {
	return s.Keys.First > 0 || s.Has(Write|Script) || s.Group == "generic" || s.Name == "dbsize"
}

// OnShard reports whether a shard can evaluate the command.
func (s *Spec) OnShard() bool { return s.run != nil }

var (
	byName = map[string]*Spec{}
	public []*Spec
)

func init() {
	for _, group := range table() {
		for i := range group.specs {
			spec := &group.specs[i]
			spec.Group, spec.block, byName[spec.Name] = group.name, blockers[spec.Name], spec
			if !spec.Has(internal) {
				public = append(public, spec)
				spec.Number = uint16(len(public))
			}
		}
	}
	noteFormats()
}

// RegisterHidden adds a command that only spotkv's own programs send. Another package calls it from its init.
// The name starts with an underscore, and the arity and keys are as in Spec. Run appends the reply, and if it fails its changes are undone.
func RegisterHidden(name string, arity int, flags Flags, keys KeyRange, run func(*Request, Args) error) {
	if !strings.HasPrefix(name, "_") || byName[name] != nil {
		panic("command: cannot register " + name)
	}
	byName[name] = &Spec{Name: name, Arity: arity, Flags: flags | internal, Keys: keys, Group: "internal", run: run}
}

// All returns the commands that users can send, in the manual's order.
func All() []*Spec { return slices.Clone(public) }

// Numbered returns the command with some Number, which is not zero.
func Numbered(number uint16) *Spec { return public[number-1] }

// IsBulk reports whether the command with some Number can take long for the size of its collections alone.
func IsBulk(number uint16) bool { return number != 0 && public[number-1].Has(bulk) }

// LookupAny is Lookup, and also finds hidden commands.
func LookupAny(name []byte) *Spec {
	var lower [20]byte
	if len(name) > len(lower) {
		return nil
	}
	for i, b := range name {
		lower[i] = toLower(b)
	}
	return byName[string(lower[:len(name)])]
}

// Lookup returns the command that users know by a name, or nil.
func Lookup(name []byte) *Spec {
	if spec := LookupAny(name); spec != nil && !spec.Has(internal) {
		return spec
	}
	return nil
}

// LookupQueued is Lookup for a command of a transaction, in which a gateway may also have put its pins.
func LookupQueued(name []byte) *Spec {
	if Is(name, pinStream) {
		return LookupAny(name)
	}
	return Lookup(name)
}

// Find returns a user's command, after checking the number and size of its arguments.
func Find(args Args) (*Spec, error) {
	if len(args) == 0 {
		return nil, ErrMalformed
	}
	spec := Lookup(args[0])
	return spec, spec.check(args)
}

func (s *Spec) check(args Args) error {
	if s == nil {
		var shown []byte
		for _, arg := range args[1:] {
			if len(shown) < 128 {
				shown = fmt.Appendf(shown, "'%.*s' ", 128-len(shown), arg)
			}
		}
		return Errorf("unknown command '%.128s', with args beginning with: %s", args[0], shown)
	}
	if !s.fits(args) {
		return ArityError(s.Name)
	}
	if s.Has(internal) {
		return nil
	}
	size := 0
	for _, arg := range args {
		if size += len(arg); len(arg) > MaxValueBytes {
			return errValueSize
		}
	}
	if len(args) > MaxArgs || size > MaxRequestBytes {
		return ErrRequestSize
	} else if s.Has(Wraps) {
		return checkOnce(args)
	}
	keys, step := s.KeysIn(args)
	for i := 0; i < len(keys); i += step {
		if len(keys[i]) > MaxKeyBytes {
			return keyspace.ErrKeySize
		}
	}
	return nil
}

// fits reports whether the command has the right number of words.
func (s *Spec) fits(args Args) bool { return fitsArity(args, s.Arity) || s.turnIn(args) != nil }

func fitsArity(args Args, arity int) bool {
	return len(args) == arity || (arity <= 0 && len(args) >= -arity)
}

// KeysIn returns the run of arguments in which every step'th is a key. The
// arguments must have passed Find.
func (s *Spec) KeysIn(args Args) (keys Args, step int) {
	switch k := s.Keys; {
	case s.Has(Script):
		keys, _, _ = scriptArgs(args)
		return keys, 1
	case s.Has(Wraps):
		return wrappedKeys(args)
	case k.Options > 0:
		return searchKeys(args, k.Options), 1
	case k.Streams:
		return streamsIn(args), 1
	case k.First == 0 || k.First >= len(args):
		return nil, 1
	case k.Channel:
		return ExchangeOf(args[k.First]), 1
	case k.Count > 0:
		if n, ok := resp.ParseInt(args[k.Count]); ok && n > 0 && n <= int64((len(args)-k.Count-1)/k.Step) {
			keys = args[k.Count+1:][:int(n)*k.Step]
		}
		if k.First < k.Count {
			keys = slices.Concat(args[k.First:k.Last+1], keys)
		}
		return keys, k.Step
	case k.Last < 0:
		return args[k.First : len(args)+1+k.Last], k.Step
	default:
		return args[k.First : k.Last+1], k.Step
	}
}

// Place gathers the keys of commands that must run as one. It goes by tag and
// not by shard, so that what works in one cluster works in all.
type Place struct {
	tag []byte
	set bool
}

// Add takes in a command's keys, and reports whether all so far share a tag.
// It keeps part of the first key.
func (p *Place) Add(spec *Spec, args Args) bool {
	keys, step := spec.KeysIn(args)
	for i := 0; i < len(keys); i += step {
		if !p.AddKey(keys[i]) {
			return false
		}
	}
	return true
}

// AddKey is Add for one key.
func (p *Place) AddKey(key []byte) bool {
	if !p.set {
		p.tag, p.set = cluster.Tag(key), true
		return true
	}
	return bytes.Equal(p.tag, cluster.Tag(key))
}

// Detach copies what Add kept, so that the arguments may be reused.
func (p *Place) Detach() { p.tag = bytes.Clone(p.tag) }

// Hash returns the keys' position. Commands without keys all get the same one.
func (p *Place) Hash() uint64 {
	// A tag is its own tag: it has no closing brace, or is a key without a tag.
	return cluster.Hash(p.tag)
}

func toLower(b byte) byte {
	if 'A' <= b && b <= 'Z' {
		return b + 'a' - 'A'
	}
	return b
}

// Is reports whether an argument spells a lower-case word, in any case.
func Is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, b := range arg {
		if toLower(b) != word[i] {
			return false
		}
	}
	return true
}

// Words turns strings into a command.
func Words(words ...string) Args {
	args := make(Args, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	return args
}

// scriptArgs splits what follows a script into keys and other arguments.
func scriptArgs(args Args) (keys, rest Args, err error) {
	n, err := parseInt(args[2])
	switch {
	case err != nil:
		return nil, nil, err
	case n < 0:
		return nil, nil, Errorf("Number of keys can't be negative")
	case n > int64(len(args)-3):
		return nil, nil, Errorf("Number of keys can't be greater than number of args")
	}
	return args[3 : 3+n], args[3+n:], nil
}
