package command

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file is a shard's side of following another server (ops/follow). The shard is shut meanwhile: it takes no
// client's write, and its sweep spares keys. One row, its Pact, says who may write instead, and how far each of the
// source's parts has got. A child inherits both.

// The refusals of a shard that follows, or has followed.
const (
	ErrShut        resp.Error = "READONLY The cluster is following another server, and takes no writes until that is cut over or abandoned"
	ErrFollowEnded resp.Error = "ERR the follow has been cut over or abandoned"
	ErrSuperseded  resp.Error = "ERR another follower has taken over"
	ErrHoldsKeys   resp.Error = "ERR the cluster holds keys, and a follow needs an empty one"
	errNoOperator  resp.Error = "ERR only an operator's request may begin, feed or end a follow"
)

// MaxParts bounds the masters of a source.
const MaxParts = 1000

// watchedRun is the Load.Run of entries with tokens, which keeps their pieces apart from the follower's.
const watchedRun = 1

// ofFollow starts the names of a follow's heads, among keyspace.StagedRows.
const ofFollow = 0xf9

var pactName, planName, cutOverName = []byte{ofFollow}, []byte{ofFollow, 1}, []byte{ofFollow, 2}

// Stage is how far a follow has come in one shard.
type Stage uint8

// The stages. An Ending shard refuses its follower, and is still shut.
const (
	Open Stage = iota
	Following
	Ending
)

// Pact is a shard's record of its latest follow.
type Pact struct {
	// Job names the follow, and Runner the process that may write for it. Both only rise.
	Job, Runner uint64
	Stage       Stage
	// Positions has that of each part's last Change.
	Positions []uint64
}

func (p *Pact) encode() []byte {
	return codec.AppendUints(codec.AppendUints(nil, p.Job, p.Runner, uint64(p.Stage)), p.Positions...)
}

// DecodePact reads one from a reply. No bytes are the pact of a shard that has never followed.
func DecodePact(b []byte) Pact {
	r := codec.NewReader(b)
	p := Pact{Job: r.Uint(), Runner: r.Uint(), Stage: Stage(r.Uint())}
	for r.More() {
		p.Positions = append(p.Positions, r.Uint())
	}
	return p
}

// Enter is a write that brings a shard to the pact's Stage, and replies with the shard's own. It is safe to repeat.
func (p *Pact) Enter() Args { return Args{[]byte("_pact"), p.encode()} }

// PlanArgs is a read that replies with a shard's Pact, and with what SavePlan has left there.
func PlanArgs() Args { return Words("_planned") }

// SwapCutOver is a write that replaces a cut-over's own notes if they are as expected, and then also enters a pact, unless that is nil.
// It replies with the notes that it leaves.
func SwapCutOver(expected, notes []byte, enter *Pact) Args {
	args := Args{[]byte("_cutover"), expected, notes}
	if enter != nil {
		args = append(args, enter.encode())
	}
	return args
}

// Author is who sends changes: a Pact's Runner, for one part.
type Author struct{ Runner, Part uint64 }

func (a Author) args(name string, position uint64, rest ...[]byte) Args {
	return append(Args{[]byte(name), codec.AppendUints(nil, a.Runner, a.Part, position)}, rest...)
}

// SavePlan is a write that stores the follower's own notes.
func (a Author) SavePlan(plan []byte) Args { return a.args("_plan", 0, plan) }

// Apply is a write that makes those of some changes which the shard lacks, or fails and makes none.
// The shard must have all the part's earlier ones.
func (a Author) Apply(changes []Change) Args {
	var b []byte
	for i := range changes {
		c := &changes[i]
		b = append(codec.AppendUints(b, c.Position, codec.Flag(c.Partial)), c.encoded...)
	}
	return a.args("_follow", 0, b)
}

// Stamp is a change that touches no key, and replies with its stamp. Every key that a later change writes gets a higher one.
// No change with a lower position lands after it.
func (a Author) Stamp(position uint64) Args { return a.args("_stamp", position) }

// Wiped says which keys a wipe deletes.
type Wiped struct {
	// DB is one database, or Databases for all.
	DB    DB
	Slots *SlotSet
	// UpTo, unless it is zero, spares the keys with a higher stamp.
	UpTo uint64
}

// Wipe is one step of a change that deletes keys. It replies with where to go on from, or an empty string.
func (a Author) Wipe(position uint64, keys Wiped, from []byte) Args {
	args := a.args("_wipe", position, []byte{byte(keys.DB)}, keys.Slots[:], from)
	if keys.UpTo != 0 {
		args = append(args, codec.AppendUints(nil, keys.UpTo))
	}
	return args
}

// SlotSet is some of Redis Cluster's hash slots.
type SlotSet [RedisSlots / 8]byte

// Add takes in a slot.
func (s *SlotSet) Add(slot int) { s[slot/8] |= 1 << (slot % 8) }

// Has reports whether a slot is in the set.
func (s *SlotSet) Has(slot int) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

// Change is what a source did to the keys of one tag.
type Change struct {
	Hash uint64
	// Position rises with each change of a part. A Partial one shares that of the change which completes it.
	Position uint64
	Partial  bool
	// Weight counts toward RestoreWeight.
	Weight int

	encoded []byte // a database and a command, or Databases, an entry and any tokens
}

// ChangeBy returns the change that runs a command on the tag of a key.
func ChangeBy(db DB, key []byte, args Args) Change {
	encoded := Append([]byte{byte(db)}, args...)
	return Change{Hash: cluster.Hash(key), Weight: len(encoded) + MemberWeight*(1+len(args)/2), encoded: encoded}
}

// Changes yields those that replace a key by a valid entry. A key's entries must come in order.
// Given tokens of the key, as from Watch, they have no effect once it has changed.
func (e *Entry) Changes(tokens ...[]byte) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		e.pieces(func(piece Entry) bool {
			return yield(Change{Hash: e.Hash(), Partial: piece.More, Weight: piece.Weight(), encoded: Append([]byte{Databases}, append(Args{piece.Append(nil)}, tokens...)...)})
		})
	}
}

// Timeless returns a read that runs another as if no lifetime had ended.
func Timeless(args Args) Args { return append(Words("_timeless"), args...) }

// timeless is "_timeless command...".
func timeless(x *request, args Args) error {
	if x.Writable || x.Following {
		return errMalformed
	}
	defer follower{x}.begin()()
	return x.run(lookup(args[1]), args[1:])
}

// follower is a request's use of a follow's rows.
type follower struct{ x *request }

// begin lets commands pass the door, and keeps lifetimes from ending, until its result is called.
func (f follower) begin() (end func()) {
	x, notify := f.x, f.x.Notify
	x.Following, x.Notify = true, 0
	return func() { x.Following, x.Notify = false, notify }
}

// passesDoor reports whether a shut shard takes a write. These change no key, or finish what began before it was shut.
func (s *Spec) passesDoor() bool {
	return slices.Contains([]string{"_pact", "_cutover", "_plan", "_follow", "_stamp", "_wipe", "_apply", "_load", "_listen", "_notify", "_events", "_refilled"}, s.Name)
}

// runShutOut runs a client's command in a shut shard, and refuses it if it has changed any row, whatever its flags.
// A write that would change nothing is refused too, since the source would never learn of it.
func runShutOut(x *request, spec *Spec, args Args) error {
	if read := recordedRead(spec, args); read != nil { // no write behind it can apply, so it needs no record
		return x.run(Lookup(read[0]), read)
	}
	if spec.Has(Write) {
		return ErrShut
	}
	before := x.Savepoint()
	err := runAdmitted(x, spec, args)
	if len(x.Tx.Changes()) > before.Changes {
		x.Undo(before)
		return cmp.Or(err, error(ErrShut))
	}
	return err
}

// spared reports whether the sweep must leave a head alone, however long ago it expired.
func spared(x *request, h *keyspace.Head) bool {
	return (x.Shut && h.Class == keyspace.KeyRows) || awaitsHorizon(x, h)
}

func (f follower) store(h *keyspace.Head, payload []byte) {
	h.Kind, h.Payload = keyspace.StringKind, payload
	f.x.Save(h)
}

// enterPact is "_pact pact".
func enterPact(x *request, args Args) error {
	h, err := x.ShardRow(pactName)
	own, asked := DecodePact(h.Payload), DecodePact(args[1])
	switch {
	case err != nil:
		return err
	case !x.Operator:
		return errNoOperator
	case asked.Job < own.Job || (asked.Stage == Following && asked.Runner < own.Runner):
		return ErrSuperseded
	case asked.Job == own.Job && asked.Stage != Open && (own.Stage == Open || own.Stage > asked.Stage):
		return ErrFollowEnded
	case asked.Job == own.Job:
		asked.Positions = own.Positions
	case asked.Stage == Following && x.Keys > 0:
		return ErrHoldsKeys
	}
	if x.Door = eval.Shuts; asked.Stage == Open {
		x.Door = eval.Opens
		if err := beginArming(x, EventKinds(x.Notify)); err != nil {
			return err
		}
	}
	asked.Runner = max(asked.Runner, own.Runner)
	follower{x}.store(&h, asked.encode())
	return x.bulk(h.Payload)
}

// swapCutOver is "_cutover expected notes [pact]".
func swapCutOver(x *request, args Args) error {
	h, err := x.ShardRow(cutOverName)
	switch replied := len(x.Out); {
	case err != nil:
		return err
	case !x.Operator:
		return errNoOperator
	case !bytes.Equal(h.Payload, args[1]) || bytes.Equal(args[1], args[2]):
		return x.bulk(h.Payload)
	case len(args) > 3:
		if err := enterPact(x, args[2:]); err != nil {
			return err
		}
		x.Out = x.Out[:replied]
	}
	follower{x}.store(&h, args[2])
	return x.bulk(h.Payload)
}

// tellPlan is "_planned".
func tellPlan(x *request, _ Args) error {
	x.Out = resp.AppendArray(x.Out, 2)
	return forEach(x, Args{pactName, planName}, func(name []byte) error {
		h, err := x.ShardRow(name)
		if bytes.Equal(name, pactName) && x.Shut {
			p := DecodePact(h.Payload)
			p.Stage = cmp.Or(p.Stage, Ending) // a recovery has shut it, and no follower has come since
			h.Payload = p.encode()
		}
		return cmp.Or(err, x.bulk(h.Payload))
	})
}

// authored adapts a command whose first argument is from Author.args. It may raise its part's position, which is stored with its changes.
func authored(run func(x *request, reached *uint64, position uint64, args Args) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		r := codec.NewReader(args[1])
		a, position := Author{r.Uint(), r.Uint()}, r.Uint()
		h, err := x.ShardRow(pactName)
		p := DecodePact(h.Payload)
		switch {
		case err != nil:
			return err
		case !x.Operator:
			return errNoOperator
		case r.Err() != nil || a.Part >= MaxParts:
			return errMalformed
		case p.Stage != Following:
			return ErrFollowEnded
		case p.Runner != a.Runner:
			return ErrSuperseded
		}
		defer follower{x}.begin()()
		p.Positions = append(p.Positions, make([]uint64, max(int(a.Part)+1-len(p.Positions), 0))...)
		if err := run(x, &p.Positions[a.Part], position, args[2:]); err != nil {
			return err
		}
		follower{x}.store(&h, p.encode())
		return nil
	}
}

// savePlan is "_plan author plan".
func savePlan(x *request, _ *uint64, _ uint64, args Args) error {
	h, err := x.ShardRow(planName)
	if err != nil {
		return err
	}
	follower{x}.store(&h, args[0])
	return x.ok()
}

// followChanges is "_follow author changes".
func followChanges(x *request, reached *uint64, _ uint64, args Args) (err error) {
	var words Args
	for r := codec.NewReader(args[0]); r.More(); {
		position, partial, db := r.Uint(), r.Bool(), r.Uint()
		if words, err = readArgs(&r, words); err != nil || db > Databases {
			return errMalformed
		} else if position <= *reached {
			continue
		}
		if err := cmp.Or(follower{x}.change(DB(db), words), x.Exceeded()); err != nil {
			return err
		} else if !partial {
			*reached = position
		}
	}
	return x.ok()
}

// change makes one, and names it if that fails.
func (f follower) change(db DB, words Args) error {
	x, replied := f.x, len(f.x.Out)
	if db == Databases {
		e, err := DecodeEntry(words[0])
		if err != nil || !e.IsKey() {
			return errMalformed
		}
		r := restorer{x: x, Load: Load{Overwrite: true}}
		for _, token := range words[1:] {
			if same, err := watchesHold(x, token); !same {
				x.Out = x.Out[:replied]
				return err
			}
			r.Run = watchedRun
		}
		if err := r.apply(&e); err != nil {
			return Errorf("the key %.128q in database %d: %v", e.Name, e.DB, err)
		}
		return nil
	}
	x.DB = keyspace.DB(db)
	borrowed := x.Borrowed()
	if err := x.run(Lookup(words[0]), words); err != nil {
		return Errorf("%.128q in database %d: %v", words[:min(len(words), 2)], db, err)
	}
	x.Out = x.Out[:replied]
	x.GiveBack(borrowed)
	return nil
}

// tellStamp is "_stamp author".
func tellStamp(x *request, reached *uint64, position uint64, _ Args) error {
	*reached = max(*reached, position)
	return x.integer(int64(x.Stamp))
}

// wipeStep is "_wipe author db slots from [upTo]".
func wipeStep(x *request, reached *uint64, position uint64, args Args) error {
	if len(args[0]) != 1 || len(args[1]) != len(SlotSet{}) {
		return errMalformed
	} else if position <= *reached {
		return x.bulk(nil)
	}
	db, slots := DB(args[0][0]), (*SlotSet)(args[1])
	upTo := uint64(math.MaxUint64)
	if len(args) > 3 {
		r := codec.NewReader(args[3])
		upTo = r.Uint()
	}
	next, err := x.RemoveSome(args[2], func(h *keyspace.Head) bool {
		return h.Class == keyspace.KeyRows && h.Stored.Stamp <= upTo && (db == Databases || db == DB(h.DB)) && slots.Has(RedisSlot(h.Name))
	})
	if *reached = position - 1; next == nil { // no request that was given up may land between two steps
		*reached = position
	}
	return cmp.Or(err, x.bulk(next))
}

// WorkOut runs a command on nothing but some whole entries, none of which expires, and returns the reply to a read that follows.
func WorkOut(entries []Entry, args Args, read []byte) ([]byte, error) {
	e, stored := NewEvaluator(nil), rows.Overlay{Top: rows.NewLayer(), Base: rows.Empty{}}
	call := func(stamp int, write bool) *eval.Call {
		c := &eval.Call{Span: cluster.AllHashes.Span(), Writable: write, Format: cluster.BuildFormats.Oldest, Lane: eval.Long, Stamp: uint64(stamp)}
		c.Tx.Begin(stored)
		return c
	}
	stamp := 1
	for i := range entries {
		for piece := range entries[i].pieces {
			r := restorer{x: e.begin(call(stamp, true)), Load: Load{Overwrite: true}}
			if err := r.apply(&piece); err != nil {
				return nil, err
			}
			stamp++
		}
	}
	if _, err := Reply(e.Evaluate(call(stamp, true), Body(args))); err != nil {
		return nil, err
	}
	return e.Evaluate(call(0, false), read), nil
}
