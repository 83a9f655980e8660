package command

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A gateway still sends a write that adds to one of Sidekiq's queues after its client has timed out (conn/orphans.go).
// Such a late write must not undo or repeat a write that came after it, through whichever gateway. So from cluster.Format9 on:
//
//  1. A write to such a queue leaves a trace: a hidden row that says when it ran, and which job it named.
//     A sorted set's pops and ranges count as naming the jobs that they remove. Any other command leaves a trace that stands for every job.
//  2. A late write says how old it is. It runs only if none of its jobs has a trace that is younger.
//     The traces of its own gateway's patient writes do not count, since that gateway keeps them in order with it.
//
// Writes of other jobs, and a list's pops, leave the same jobs in the queue whether they come before a late write or after it.

const (
	// LateJobLife is how long after its arrival at a gateway a late write may run, and so how long a trace is kept.
	LateJobLife = time.Minute
	// mostTracedJobs bounds the traces of one command on one key.
	mostTracedJobs = 4096
	// mostTracedBytes bounds the jobs that a removal by rank reads for its traces.
	mostTracedBytes = 1 << 20
	// everyJob is the digest in a trace that stands for all jobs.
	everyJob = 0
)

func init() { RegisterHidden("_late", -3, Write, KeyRange{}, runLate) }

// queueKind returns the kind of the Sidekiq queue that has some name, or else keyspace.Absent.
func queueKind(key []byte) keyspace.Kind {
	switch {
	case bytes.HasPrefix(key, []byte("queue:")):
		return keyspace.ListKind
	case string(key) == "retry", string(key) == "schedule":
		return keyspace.SortedSetKind
	case string(key) == "queues":
		return keyspace.SetKind
	}
	return keyspace.Absent
}

// AddsJobs reports whether a command only adds to one of Sidekiq's queues.
func AddsJobs(spec *Spec, args Args) bool {
	switch spec.Name {
	case "lpush", "rpush":
		return queueKind(args[1]) == keyspace.ListKind
	case "sadd":
		return queueKind(args[1]) == keyspace.SetKind
	case "zadd":
		return queueKind(args[1]) == keyspace.SortedSetKind
	}
	return false
}

// LateBody turns the body of such a command, with its token, into that of a late write. The age is what it will have at the call's deadline.
func LateBody(body []byte, age time.Duration) []byte {
	return Rewrite(body, func(args Args) Args {
		return slices.Concat(Args{[]byte("_late"), strconv.AppendInt(nil, age.Milliseconds(), 10)}, args)
	})
}

// namedJobs returns the digests of the jobs that a command names, and reports false if the command may change any job.
func namedJobs(spec *Spec, args Args) (digests []uint64, exact bool) {
	var jobs Args
	switch spec.Name {
	case "lpush", "rpush":
		// A push can only repeat another. A worker puts a job back at the other end, which is no repeat.
		return []uint64{digestOfJob(args[2], spec.Name)}, true
	case "lrem":
		jobs = args[3:]
	case "zpopmin", "zpopmax", "zmpop", "bzpopmin", "bzpopmax", "bzmpop", "zremrangebyrank", "zremrangebyscore", "zremrangebylex": // see RemovesRanks
	case "sadd", "srem", "zrem":
		jobs = args[2:]
	case "zincrby":
		jobs = args[3:]
	case "zadd":
		for i := len(args) - 1; i > 2; i -= 2 { // from the end, since options come first
			jobs = append(jobs, args[i])
		}
	default:
		return nil, false
	}
	for _, job := range jobs {
		digests = append(digests, digestOfJob(job, ""))
	}
	return digests, true
}

// digestOfJob is never everyJob. The command is that of a push, and otherwise empty.
func digestOfJob(job []byte, push string) uint64 {
	return (xxhash.Sum64(job) + xxhash.Sum64String(push)) | 1
}

// RemovesRanks implements keyspace.Observer. The traces are left once the command has run.
func (e events) RemovesRanks(c *keyspace.Collection, lo, hi int) {
	x := e.x
	if !x.keepsTraces() || c.Class != keyspace.KeyRows || queueKind(c.Name) != keyspace.SortedSetKind {
		return
	}
	for _, digest := range digestsOfRanks(c, lo, hi) {
		x.owedTraces = append(x.owedTraces, traceHead(c.Name, digest))
	}
}

// digestsOfRanks returns those of a sorted set's jobs, or just everyJob if they are too many or too large to read.
// The removal itself need not read them, and must not pass a limit for their sake.
func digestsOfRanks(c *keyspace.Collection, lo, hi int) (digests []uint64) {
	const step = 16
	if hi-lo > mostTracedJobs {
		return []uint64{everyJob}
	}
	for read := 0; lo < hi; lo += step {
		if read > mostTracedBytes {
			return []uint64{everyJob}
		}
		for _, item := range c.Slice(lo, min(lo+step, hi), false) {
			job := scored(item).Name
			read += len(job)
			digests = append(digests, digestOfJob(job, ""))
		}
	}
	return digests
}

// leavesTraces reports whether a late write could undo or repeat a command. Those that carry others leave that to them.
func leavesTraces(spec *Spec) bool {
	popsList := spec.Group == "list" && spec.TakesJobs()
	return spec.Has(Write) && !spec.Has(internal|Script|Wraps) && !popsList && spec.Name != "sadd"
}

// keepsTraces reports whether a late write can follow the request. None follows a replay of another server's changes, which may have no sweep either.
func (x *Request) keepsTraces() bool { return x.Format >= cluster.Format9 && !x.Following }

// traceJobs is for a command that has run. One that has changed nothing counts too, since its client relies on what it has found.
func traceJobs(x *Request, spec *Spec, args Args) error {
	if !spec.Has(Write) || !x.keepsTraces() {
		return nil
	}
	for _, owed := range x.owedTraces {
		leaveTrace(x, owed, x.sender)
	}
	x.owedTraces = nil
	keys, step := spec.KeysIn(args)
	for i := 0; i < len(keys); i += step {
		kind := queueKind(keys[i])
		if kind == keyspace.Absent || !leavesTraces(spec) {
			continue
		}
		h, err := x.Load(keys[i])
		if err != nil {
			return err
		}
		if h.Exists() && h.Kind != kind { // so a late write fails anyway
			continue
		}
		digests, exact := namedJobs(spec, args)
		if !exact || len(digests) > mostTracedJobs {
			digests = []uint64{everyJob}
		}
		for _, digest := range digests {
			leaveTrace(x, traceHead(keys[i], digest), x.sender)
		}
	}
	return nil
}

// flushTraces are the traces that a step of a flush owes.
type flushTraces []keyspace.Head

// note is for a head that the step removes.
func (ts *flushTraces) note(x *Request, h *keyspace.Head) {
	if x.keepsTraces() && h.Class == keyspace.KeyRows && queueKind(h.Name) != keyspace.Absent {
		*ts = append(*ts, traceHead(h.Name, everyJob))
	}
}

// traceHead returns what all traces of a job have in common. Databases share them.
func traceHead(key []byte, job uint64) keyspace.Head {
	name := binary.BigEndian.AppendUint64([]byte{keyspace.OfTrace}, xxhash.Sum64(key))
	return keyspace.Head{Hash: cluster.Hash(key), Class: keyspace.StagedRows, Name: binary.BigEndian.AppendUint64(name, job)}
}

// leaveTrace stores one. Its name ends with the time and a new id, so it needs no read.
// A transaction across shards only stages the head, and its commit comes here again.
func leaveTrace(x *Request, h keyspace.Head, sender uint64) {
	h.Payload = binary.BigEndian.AppendUint64(nil, sender)
	if x.sharing != nil {
		x.Tx.Put(h.AppendKey(nil), h.Payload)
		x.AddBytes(0)
		return
	}
	id := x.NewOwnerID(h.Hash)
	h.Name = slices.Concat(h.Name, binary.BigEndian.AppendUint64(nil, uint64(x.Now)), id[:])
	h.Kind, h.Expiry = keyspace.StringKind, x.Now.Add(LateJobLife)
	x.PutExcused(&h)
}

// senderIn returns the sender that ends a trace's row, staged or stored. It is zero if that is not known.
func senderIn(value []byte) uint64 {
	if len(value) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value[len(value)-8:])
}

// senderOf returns a number for the gateway of a dated token, or zero for any other token.
func senderOf(token []byte) uint64 {
	if !IsDated(token) {
		return 0
	}
	gateway, _, _ := bytes.Cut(token[len(datedPrefix)+birthLen:], []byte(":"))
	return xxhash.Sum64(gateway) | 1
}

func isStagedTrace(c rows.Change) bool {
	h := keyspace.ParseHead(c.Key)
	return h.Class == keyspace.StagedRows && bytes.HasPrefix(h.Name, []byte{keyspace.OfTrace})
}

// hasTraceSince reports whether a write of another sender has named a job at some time or later.
func hasTraceSince(x *Request, key []byte, job, sender uint64, since cluster.Millis) (found bool) {
	h := traceHead(key, job)
	prefix := slices.Clip(h.AppendKey(nil))
	span := rows.Span{Lo: binary.BigEndian.AppendUint64(prefix, uint64(since)), Hi: append(prefix, 0xff)}
	x.ScanRows(span, func(_, value []byte) bool {
		x.Work++
		found = senderIn(value) != sender
		return !found && x.Exceeded() == nil
	})
	return found
}

// runLate is "_late age ONCE token PX life command...". It replies with nil if it yields to a later write.
func runLate(x *Request, args Args) error {
	age, err := parseIntIn(args[1], 0, LateJobLife.Milliseconds())
	if err != nil {
		return err
	}
	once, err := ParseOnce(args[2:])
	if err != nil || !Is(args[2], "once") || len(once.Command) == 0 || !IsDated(once.Token) {
		return ErrMalformed
	}
	spec, err := Find(once.Command)
	if err != nil || !AddsJobs(spec, once.Command) {
		return ErrMalformed
	}
	key := once.Command[1]
	_, err = x.Load(key) // which waits for a transaction that has yet to leave its traces
	if err != nil {
		return err
	}
	digests, _ := namedJobs(spec, once.Command)
	if spec.Group == "list" { // which an LREM may have named
		for _, job := range once.Command[2:min(len(once.Command), 2+mostTracedJobs)] {
			digests = append(digests, digestOfJob(job, ""))
		}
	}
	for _, digest := range append(digests, everyJob) {
		if hasTraceSince(x, key, digest, senderOf(once.Token), max(x.Now-cluster.Millis(age), 0)) {
			return x.null()
		}
		err = x.Exceeded()
		if err != nil {
			return err
		}
	}
	return x.Run(Lookup(args[2]), args[2:])
}

// AddsJobsOnce reports whether a command that AddsJobs leaves the same jobs in its queue however often it runs.
func AddsJobsOnce(args Args) bool {
	return Is(args[0], "sadd") || (Is(args[0], "zadd") && !hasWord(args[2:], "incr"))
}
