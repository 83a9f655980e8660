package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file is a shard's side of following another server (ops/follow). The shard is shut meanwhile (command/door.go).
// One row, its Pact, says who may write instead, and how far each of the
// source's parts has got. A child inherits both.

// The refusals of a shard that follows, or has followed.
const (
	ErrFollowEnded  resp.Error = "ERR the follow has been cut over or abandoned"
	ErrSuperseded   resp.Error = "ERR another follower has taken over"
	ErrHoldsKeys    resp.Error = "ERR the cluster holds keys, and a follow needs an empty one"
	ErrKeepsChanges resp.Error = "ERR the retired cluster still keeps changes of its last feed, which a follow would mix with its own"
	errNoOperator   resp.Error = "ERR only an operator's request may begin, feed or end a follow"
)

// MaxParts bounds the masters of a source.
const MaxParts = 1000

// watchedRun is the Load.Run of entries with tokens, which keeps their pieces apart from the follower's.
const watchedRun = 1

var planName, cutOverName = []byte{keyspace.OfFollow, 1}, []byte{keyspace.OfFollow, 2}

// Stage is how far a follow has come in one shard. Its door reads that too.
type Stage = command.Stage

// The stages.
const (
	Open      = command.Open
	Following = command.Following
	Ending    = command.Ending
	Retired   = command.Retired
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
func (p *Pact) Enter() command.Args { return command.Args{[]byte("_pact"), p.encode()} }

// PlanArgs is a read that replies with a shard's Pact, and with what SavePlan has left there.
func PlanArgs() command.Args { return command.Words("_planned") }

// SwapCutOver is a write that replaces a cut-over's own notes if they are as expected, and then also enters a pact, unless that is nil.
// It replies with the notes that it leaves.
func SwapCutOver(expected, notes []byte, enter *Pact) command.Args {
	args := command.Args{[]byte("_cutover"), expected, notes}
	if enter != nil {
		args = append(args, enter.encode())
	}
	return args
}

// Author is who sends changes: a Pact's Runner, for one part.
type Author struct {
	Runner, Part uint64
	// Lead, if HasLead, converts the changes' dates in place of the shard's own. So a step of the wall clocks changes no lifetime.
	Lead    cluster.Millis
	HasLead bool
}

func (a Author) args(name string, position uint64, rest ...[]byte) command.Args {
	author := codec.AppendUints(nil, a.Runner, a.Part, position)
	if a.HasLead {
		author = codec.AppendUints(author, codec.Signed(int64(a.Lead)))
	}
	return append(command.Args{[]byte(name), author}, rest...)
}

// SavePlan is a write that stores the follower's own notes. With a position other than zero, it cannot land after a later one.
func (a Author) SavePlan(position uint64, plan []byte) command.Args {
	return a.args("_plan", position, plan)
}

// Apply is a write that makes those of some changes which the shard lacks, or fails and makes none.
// The shard must have all the part's earlier ones.
func (a Author) Apply(changes []Change) command.Args {
	size := 0
	for i := range changes {
		size += binary.MaxVarintLen64 + 1 + len(changes[i].encoded)
	}
	b := make([]byte, 0, size)
	for i := range changes {
		c := &changes[i]
		b = append(codec.AppendUints(b, c.Position, codec.Flag(c.Partial)), c.encoded...)
	}
	return a.args("_follow", 0, b)
}

// Stamp is a change that touches no key, and replies with its stamp. Every key that a later change writes gets a higher one.
// No change with a lower position lands after it.
func (a Author) Stamp(position uint64) command.Args { return a.args("_stamp", position) }

// Everything is the Wiped.DB of all databases, and also of the clients' tokens and the loaded scripts.
const Everything = command.Databases + 1

// Wiped says which keys a wipe deletes.
type Wiped struct {
	// DB is one database, Databases for all, or Everything.
	DB    command.DB
	Slots *SlotSet
	// UpTo, unless it is zero, spares the keys with a higher stamp.
	UpTo uint64
}

// Wipe is one step of a change that deletes keys. It replies with where to go on from, or an empty string.
func (a Author) Wipe(position uint64, keys Wiped, from []byte) command.Args {
	args := a.args("_wipe", position, []byte{byte(keys.DB)}, keys.Slots[:], from)
	if keys.UpTo != 0 {
		args = append(args, codec.AppendUints(nil, keys.UpTo))
	}
	return args
}

// SlotSet is some of Redis Cluster's hash slots.
type SlotSet [command.RedisSlots / 8]byte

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

	encoded []byte // a database and a command; or ofEntry, an entry and any tokens; or ofRecord and a record of the feed
}

// These stand in a Change in place of a database.
const ofEntry, ofRecord = command.Databases, command.Databases + 1

// ChangeOfRecord returns the change that command.ApplyRecord makes.
func ChangeOfRecord(r change.Record) Change {
	if r.Kind == change.Edited {
		r.Body = nil // the edits follow as changes of their own
	}
	encoded := command.Append([]byte{ofRecord}, change.AppendRecord(nil, &r))
	return Change{Hash: r.Hash, Weight: len(encoded) + command.MemberWeight, encoded: encoded}
}

// ChangeBy returns the change that runs a command on the tag of a key.
func ChangeBy(db command.DB, key []byte, args command.Args) Change {
	encoded := command.Append([]byte{byte(db)}, args...)
	return Change{Hash: cluster.Hash(key), Weight: len(encoded) + command.MemberWeight*(1+len(args)/2), encoded: encoded}
}

// admittedPrefix starts the words of a change that no limit on a key may refuse.
const admittedPrefix = "_admitted"

// Admitted returns the words for ChangeBy of a feed's edit. Its source has held the whole request to the limits on a key,
// and an edit may pass those on its way, as an XADD does before its XTRIM. It needs cluster.Format9.
func Admitted(edit command.Args) command.Args { return append(command.Words(admittedPrefix), edit...) }

// ChangesOf yields those that replace a key by a valid entry. A key's entries must come in order.
// Given tokens of the key, as from Watch, they have no effect once it has changed.
func ChangesOf(e *command.Entry, tokens ...[]byte) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		e.Pieces(func(piece command.Entry) bool {
			return yield(changeOfPiece(&piece, piece.Append(nil), tokens...))
		})
	}
}

// ChangeOfEntry returns the one change of an entry that weighs no more than command.RestoreWeight, given its encoding.
func ChangeOfEntry(e *command.Entry, encoded []byte) Change { return changeOfPiece(e, encoded) }

func changeOfPiece(piece *command.Entry, encoded []byte, tokens ...[]byte) Change {
	words := append(command.Args{encoded}, tokens...)
	room := make([]byte, 0, 1+command.EncodedLen(words))
	return Change{Hash: piece.Hash(), Partial: piece.More, Weight: piece.Weight(), encoded: command.Append(append(room, ofEntry), words...)}
}

// Timeless returns a read that runs another as if no lifetime had ended.
func Timeless(args command.Args) command.Args { return append(command.Words("_timeless"), args...) }

// timeless is "_timeless command...".
func timeless(x *command.Request, args command.Args) error {
	if x.Writable || x.Following {
		return command.ErrMalformed
	}
	defer follower{x}.begin()()
	return x.Run(command.LookupAny(args[1]), args[1:])
}

// follower is a request's use of a follow's rows.
type follower struct{ x *command.Request }

// begin lets commands pass the door, and keeps lifetimes from ending, until its result is called.
func (f follower) begin() (end func()) {
	x, notify := f.x, f.x.Notify
	x.Following, x.Notify = true, 0
	return func() { x.Following, x.Notify = false, notify }
}

func (f follower) store(h *keyspace.Head, payload []byte) {
	h.Kind, h.Payload = keyspace.StringKind, payload
	f.x.Save(h)
}

// enterPact is "_pact pact".
func enterPact(x *command.Request, args command.Args) error {
	h, err := x.ShardRow(keyspace.PactName)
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
	case asked.Stage == Following && x.Keys > 0 && own.Stage != Retired:
		return ErrHoldsKeys
	case asked.Stage == Following && own.Stage == Retired && x.Feeding:
		return ErrKeepsChanges
	}
	if x.Door = eval.Shuts; asked.Stage == Open {
		x.Door = eval.Opens
		if err := command.BeginArming(x, command.EventKinds(x.Notify)); err != nil {
			return err
		}
	}
	asked.Runner = max(asked.Runner, own.Runner)
	follower{x}.store(&h, asked.encode())
	return x.Bulk(h.Payload)
}

// swapCutOver is "_cutover expected notes [pact]".
func swapCutOver(x *command.Request, args command.Args) error {
	h, err := x.ShardRow(cutOverName)
	switch replied := len(x.Out); {
	case err != nil:
		return err
	case !x.Operator:
		return errNoOperator
	case !bytes.Equal(h.Payload, args[1]) || bytes.Equal(args[1], args[2]):
		return x.Bulk(h.Payload)
	case len(args) > 3:
		if err := enterPact(x, args[2:]); err != nil {
			return err
		}
		x.Out = x.Out[:replied]
	}
	follower{x}.store(&h, args[2])
	return x.Bulk(h.Payload)
}

// tellPlan is "_planned".
func tellPlan(x *command.Request, _ command.Args) error {
	x.Out = resp.AppendArray(x.Out, 2)
	return command.ForEach(x, command.Args{keyspace.PactName, planName}, func(name []byte) error {
		h, err := x.ShardRow(name)
		if bytes.Equal(name, keyspace.PactName) && x.Shut {
			p := DecodePact(h.Payload)
			p.Stage = cmp.Or(p.Stage, Ending) // a recovery has shut it, and no follower has come since
			h.Payload = p.encode()
		}
		return cmp.Or(err, x.Bulk(h.Payload))
	})
}

// authored adapts a command whose first argument is from Author.args. It may raise its part's position, which is stored with its changes.
func authored(run func(x *command.Request, reached *uint64, position uint64, args command.Args) error) func(*command.Request, command.Args) error {
	return func(x *command.Request, args command.Args) error {
		r := codec.NewReader(args[1])
		a, position := Author{Runner: r.Uint(), Part: r.Uint()}, r.Uint()
		if r.More() {
			defer func(own cluster.Millis) { x.Lead = own }(x.Lead)
			x.Lead = cluster.Millis(r.Int())
		}
		h, err := x.ShardRow(keyspace.PactName)
		p := DecodePact(h.Payload)
		switch {
		case err != nil:
			return err
		case !x.Operator:
			return errNoOperator
		case r.Err() != nil || a.Part >= MaxParts:
			return command.ErrMalformed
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
func savePlan(x *command.Request, reached *uint64, position uint64, args command.Args) error {
	if position != 0 && position <= *reached {
		return x.OK()
	}
	*reached = max(*reached, position)
	h, err := x.ShardRow(planName)
	if err != nil {
		return err
	}
	follower{x}.store(&h, args[0])
	return x.OK()
}

// followChanges is "_follow author changes".
func followChanges(x *command.Request, reached *uint64, _ uint64, args command.Args) (err error) {
	var words command.Args
	for r := codec.NewReader(args[0]); r.More(); {
		position, partial, db := r.Uint(), r.Bool(), r.Uint()
		if words, err = command.ReadArgs(&r, words); err != nil || db > ofRecord {
			return command.ErrMalformed
		} else if position <= *reached {
			continue
		}
		if err := (follower{x}).change(command.DB(db), words); err != nil {
			return err
		}
		x.EndRequest()
		if err := x.Exceeded(); err != nil {
			return err
		}
		if !partial {
			*reached = position
		}
	}
	return x.OK()
}

// change makes one, and names it if that fails.
func (f follower) change(db command.DB, words command.Args) error {
	x, replied := f.x, len(f.x.Out)
	if db == ofRecord {
		return (&change.Change{Records: words[0]}).EachRecord(f.applyRecord)
	}
	if db == ofEntry {
		e, err := command.DecodeEntry(words[0])
		if err != nil {
			return command.ErrMalformed
		}
		if !e.IsKey() {
			return command.ApplyEntry(x, &e)
		}
		r := command.NewRestorer(x, command.RestoreRules{Overwrite: true})
		for _, token := range words[1:] {
			if same, err := command.WatchesHold(x, token); !same {
				x.Out = x.Out[:replied]
				return err
			}
			r.Run = watchedRun
		}
		if err := r.Apply(&e); err != nil {
			return command.Errorf("the key %.128q in database %d: %v", e.Name, e.DB, err)
		}
		return nil
	}
	if len(words) > 1 && command.Is(words[0], admittedPrefix) {
		words, x.Admitted = words[1:], true
		defer func() { x.Admitted = false }()
	}
	x.DB = keyspace.DB(db)
	borrowed := x.Borrowed()
	if err := x.Run(command.Lookup(words[0]), words); err != nil {
		return command.Errorf("%.128q in database %d: %v", words[:min(len(words), 2)], db, err)
	}
	x.Out = x.Out[:replied]
	x.GiveBack(borrowed)
	return nil
}

func (f follower) applyRecord(r *change.Record) error {
	if err := command.ApplyRecord(f.x, r); err != nil {
		return command.Errorf("the change of %.128q in database %d: %v", r.Key, r.DB, err)
	}
	return nil
}

// tellStamp is "_stamp author".
func tellStamp(x *command.Request, reached *uint64, position uint64, _ command.Args) error {
	*reached = max(*reached, position)
	return x.Integer(int64(x.Stamp))
}

// wipeStep is "_wipe author db slots from [upTo]".
func wipeStep(x *command.Request, reached *uint64, position uint64, args command.Args) error {
	if len(args[0]) != 1 || len(args[1]) != len(SlotSet{}) {
		return command.ErrMalformed
	} else if position <= *reached {
		return x.Bulk(nil)
	}
	db, slots := command.DB(args[0][0]), (*SlotSet)(args[1])
	upTo := uint64(math.MaxUint64)
	if len(args) > 3 {
		r := codec.NewReader(args[3])
		upTo = r.Uint()
	}
	next, err := x.RemoveSome(args[2], func(h *keyspace.Head) bool {
		if db == Everything {
			return command.IsMirrored(h) && h.Stored.Stamp <= upTo
		}
		return h.Class == keyspace.KeyRows && h.Stored.Stamp <= upTo && (db == command.Databases || db == command.DB(h.DB)) && slots.Has(command.RedisSlot(h.Name))
	})
	if *reached = position - 1; next == nil { // no request that was given up may land between two steps
		*reached = position
	}
	return cmp.Or(err, x.Bulk(next))
}
