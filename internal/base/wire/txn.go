package wire

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// A transaction across shards goes in steps. Each is the body of a write, or of an Errand.
// docs/replication.md has the protocol.

// stepVersion starts a step, and its reply. A body of commands starts with 1, so an
// older node answers a step with an error reply and does nothing.
const stepVersion = 2

// TxnID names one attempt at a transaction.
type TxnID struct{ Session, Number uint64 }

// Rank orders the requests that want a lock. The lower is the older.
type Rank uint64

// RankAt returns the rank of a request that began at a time. The low bits of tie part those of one millisecond.
func RankAt(now cluster.Millis, tie uint64) Rank {
	const tieBits = 20
	return Rank(uint64(now)<<tieBits | tie&(1<<tieBits-1))
}

// Cut numbers the moment at which a backup takes the shards. A later one is higher.
type Cut uint64

// StepKind says what a Step asks for. Log entries hold these numbers.
type StepKind uint8

// The kinds of step.
const (
	// Prepare evaluates Body, locks its keys and stages its changes. A repeat adds locks, and replaces what is staged.
	Prepare StepKind = iota + 1
	// Decide commits at the home, and records that Shards have yet to.
	Decide
	// Commit applies what is staged, and ends the locks.
	Commit
	// Release drops what is staged, and ends the locks.
	Release
	// Forget tells the home that Shards have committed.
	Forget
	// Ask has the home send the outcome to the one shard in Shards, once there is one.
	Ask
	// Abort is Ask, and makes that outcome Release unless the transaction has committed.
	Abort
	// Announce only brings its Cut. As a read, it asks for the shard's.
	Announce
	// Dismiss says that the backup with its Cut has ended.
	Dismiss
	stepKinds
)

// OfTransaction tells the steps of transactions from those of backups.
func (k StepKind) OfTransaction() bool { return k != Announce && k != Dismiss }

// Drops reports whether a step ends a transaction that has not committed.
func (k StepKind) Drops() bool { return k == Abort || k == Release }

// Step is one step of a transaction in one shard.
type Step struct {
	Kind StepKind
	ID   TxnID
	Home cluster.ShardID
	// Birth is compared with the home's horizon.
	Birth uint64
	Rank  Rank
	// Alone, on a Prepare, means that the transaction holds no lock, and so may wait for any.
	Alone bool
	// Patience is how long the shards leave the transaction to its gateway.
	Patience time.Duration
	// Cut is the highest that the sender knows of.
	Cut    Cut
	Shards []cluster.ShardID
	// Locks are the rows that a Prepare has locked. Only a log has them, and there Body is what its commit evaluates.
	Locks [][]byte
	Body  []byte
}

// IsStep reports whether a request's body is a Step.
func IsStep(body []byte) bool { return len(body) > 0 && body[0] == stepVersion }

// Append encodes the step.
func (s *Step) Append(dst []byte) []byte {
	dst = codec.AppendUints(dst, stepVersion, uint64(s.Kind), s.ID.Session, s.ID.Number, uint64(s.Home), s.Birth, uint64(s.Rank),
		codec.Flag(s.Alone), uint64(s.Patience/time.Millisecond), uint64(s.Cut), uint64(len(s.Shards)))
	for _, shard := range s.Shards {
		dst = codec.AppendUints(dst, uint64(shard))
	}
	dst = codec.AppendUints(dst, uint64(len(s.Locks)))
	for _, row := range s.Locks {
		dst = codec.AppendBytes(dst, row)
	}
	return codec.AppendBytes(dst, s.Body)
}

// MaxPatience bounds a Step's Patience.
const MaxPatience = 30 * time.Second

// ReadStep takes a step off a reader. Its slices are parts of the input.
func ReadStep(r *codec.Reader) *Step {
	version, kind := r.Uint(), r.Uint()
	s := &Step{
		Kind: StepKind(kind), ID: TxnID{r.Uint(), r.Uint()}, Home: cluster.ShardID(r.Uint()), Birth: r.Uint(), Rank: Rank(r.Uint()),
		Alone: r.Bool(), Patience: time.Duration(min(r.Uint(), uint64(MaxPatience/time.Millisecond))) * time.Millisecond, Cut: Cut(r.Uint()),
	}
	for range r.Count(1) {
		s.Shards = append(s.Shards, cluster.ShardID(r.Uint()))
	}
	for range r.Count(1) {
		s.Locks = append(s.Locks, r.Bytes())
	}
	if s.Body = r.Bytes(); version != stepVersion || kind == 0 || kind >= uint64(stepKinds) {
		r.Fail()
	}
	return s
}

// DecodeStep returns the step that a body is, or nil.
func DecodeStep(body []byte) *Step {
	if !IsStep(body) {
		return nil
	}
	r := codec.NewReader(body)
	if s := ReadStep(&r); r.Err() == nil && !r.More() {
		return s
	}
	return nil
}

// Outcome is how a step ended.
type Outcome uint8

// The outcomes. Only StepDone and StepRepeated have changed anything but the shard's Cut.
const (
	// StepUnsupported means that the node did not take the request for a step.
	StepUnsupported Outcome = iota
	StepDone
	// StepDeclined means that a Prepare's evaluation failed as a whole, or found a watched key changed. Body says which.
	StepDeclined
	// StepConflict means that an older request holds or awaits one of the keys.
	StepConflict
	// StepAborted means that the home will never commit this attempt.
	StepAborted
	// StepRepeated means that an earlier attempt at this Prepare has succeeded, and that its reply was too large to keep.
	StepRepeated
)

// StepReply is the body of the reply to a gateway's step.
type StepReply struct {
	Outcome Outcome
	Cut     Cut
	// Horizon, with StepAborted, is the Birth that the next attempt must be after.
	Horizon uint64
	// Time is the shard's date.
	Time cluster.Millis
	// Body is the reply of a Prepare's evaluation.
	Body []byte
}

// Append encodes the reply.
func (p *StepReply) Append(dst []byte) []byte {
	return append(codec.AppendUints(dst, stepVersion, uint64(p.Outcome), uint64(p.Cut), p.Horizon, uint64(p.Time)), p.Body...)
}

// DecodeStepReply reads a reply. Whatever else a node has answered is StepUnsupported.
func DecodeStepReply(body []byte) StepReply {
	r := codec.NewReader(body)
	version, p := r.Uint(), StepReply{Outcome: Outcome(r.Uint()), Cut: Cut(r.Uint()), Horizon: r.Uint(), Time: cluster.Millis(r.Uint())}
	if p.Body = r.Take(uint64(r.Len())); version != stepVersion || r.Err() != nil {
		return StepReply{}
	}
	return p
}

// Errand takes a step from one shard to the leader of another. It gets no reply, and may be lost.
type Errand struct {
	To cluster.ShardID
	// Hops counts the nodes that have passed it on.
	Hops uint8
	// It has either a Step or a Delivery.
	Step     []byte
	Delivery *Delivery `cbor:",omitempty"`
	// Via, unless zero, is where its sender expects that leader. It does not travel.
	Via cluster.Contact `cbor:"-"`
}

// Delivery takes a shard's events to their exchange, or the receipt back.
type Delivery struct {
	// Sender leads the shard Parcel.From.
	Sender cluster.Contact
	Parcel eval.Parcel
	Body   []byte
	// Received, in a receipt, is the last entry whose events are saved.
	Received uint64
}
