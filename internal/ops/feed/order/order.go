// Package order is the shipper's decisions: which shards to ask for changes, and how to put those in one order of which
// every prefix has whole transactions. It reads no clock, and only Resume does I/O. docs/replication.md has the argument.
//
//	for {
//		s.SetClock(cell, reading, at)  // once a round, for each founded cell
//		s.Poll()                       // once a round
//		for ask := range s.Asks(now) { // send it, and give its page to s.Take, or call s.Failed
//		}
//		segment := s.Cut(now)          // write it, and then call s.Stored
//	}
//
// All its dates are the cluster's. A now is on the caller's monotonic clock, and serves only for durations.
package order

import (
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

const (
	// Patience is how long a transaction waits for its part in a shard that does not answer. It is then released
	// without that, behind a gap, since it holds up all later changes of its other shards.
	Patience = 30 * time.Second
	// cutOffAfter is how long the whole cluster may be silent before the shipper makes way for a spare. It is several rounds.
	cutOffAfter = 3 * time.Second
	// maxAsks bounds the fetches under way, and maxCatchingUp those among them that are known to bring a full page.
	maxAsks, maxCatchingUp = 2048, 128
	// shardBytes of changes that wait in a shard's queue keep it from being asked for more, unless another shard waits for it.
	shardBytes = 1 << 20
	// changeOverhead is about what a change takes in memory beyond its records.
	changeOverhead = 160
)

// The ways in which a shard can refuse a fetch.
var (
	// ErrOff calls for command.FeedArgs.
	ErrOff = errors.New("the shard's feed is off")
	// ErrOtherFeed means that the cluster keeps its changes for another place.
	ErrOtherFeed = errors.New("the cluster keeps its changes for another place")
)

// The reasons for gaps.
const (
	WhyBegun   = "the feed begins here"
	WhyLeap    = "a shard was recovered, or had dropped changes that were not shipped in time, or its feed was off"
	WhyRewound = "a shard has gone back to an earlier state, as when it starts from snapshots"
	WhyNoPart  = "a shard lacks its part of a transaction"
	WhySilent  = feed.WhySilent
)

// Sequencer is one shipper's state. After an error of the place that leaves it unsure what is stored, it is replaced.
type Sequencer struct {
	spec cluster.Spec
	id   change.FeedID
	// budget bounds the bytes that wait for other changes, and again those that wait to be cut.
	budget int
	// cells has the latest reading of each founded cell's clock.
	cells []cellClock
	// heardAt is the latest now at which the cluster is known to have answered anything.
	heardAt time.Duration

	shards []*shard
	byID   map[cluster.ShardID]*shard
	// due has the shards to be asked: first those that may have little, and then those that are catching up.
	due [2][]*shard
	// asking counts the fetches under way, by the same two kinds. clock counts all that were ever sent.
	asking [2]int
	clock  uint64

	txns map[wire.TxnID]*txn
	// torn has the transactions that were released without a part which may still come, with the clock of that moment.
	torn    map[wire.TxnID]uint64
	stirred []*shard
	// gapsUntil is when the latest gap was found. The base that makes up for it has every transaction from before then.
	gapsUntil clock.Time
	// heldBytes wait in the shards' queues.
	heldBytes int

	output
}

// shard is what a Sequencer knows of one.
type shard struct {
	id cluster.ShardID
	// These are Numbers of changes. It has been asked for those up to fetched, and has released all up to released.
	// The last segment that was cut has those up to cut, and the place those up to shipped. All are zero until a page has come.
	fetched, released, cut, shipped uint64
	// seen is the latest change that has been fetched, and emitted the latest that has been released.
	seen, emitted change.Mark
	// ahead has later changes that an earlier shipper has released.
	ahead []uint64
	// queue has what has been fetched after released, and unready the parts in it that wait for earlier changes, by their LockedAt.
	queue, unready []*item
	heldBytes      int
	// bornAfter is that of its last page. neededUpTo is the highest of its children's, and heirs are those that wait for it.
	bornAfter, neededUpTo uint64
	heirs                 []*shard
	// awaited has transactions that may lack their part here.
	awaited []*txn

	// more means that its last page was not all. askedAgain means that it has had this round's second fetch.
	isDue, inFlight, more, askedAgain bool
	// absent means that a recovery has undone its split. listedAt is the clock when it was last known to exist.
	absent   bool
	listedAt uint64
	// provenAt is the clock of the last fetch that brought all that the shard had. prepared had locks then.
	provenAt uint64
	prepared []wire.TxnID
	// All writes that it acknowledged before through have been fetched.
	through clock.Reading
	// silent means that it has failed to answer since silentSince.
	silent      bool
	silentSince time.Duration
	backlog     int64
	// reached is the date of the last change that has been fetched.
	reached clock.Reading
	// gapAt is the clock of its last gap, or zero if a base has made up for that.
	gapAt uint64
	// leapt means that its cursor has moved other than by a change, since the last cut.
	leapt bool
}

// New returns a Sequencer for a feed that has no segment yet. Resume takes it further.
func New(spec cluster.Spec, id change.FeedID, budget int) *Sequencer {
	s := &Sequencer{
		spec: spec, id: id, budget: budget, clock: 1, cells: make([]cellClock, max(spec.Cells, 1)),
		byID: map[cluster.ShardID]*shard{}, txns: map[wire.TxnID]*txn{}, torn: map[wire.TxnID]uint64{},
	}
	s.last.Cluster = spec.ID
	for root := range cluster.ShardID(spec.Shards) {
		s.shard(root)
	}
	return s
}

// shard returns one, which is tracked from then on.
func (s *Sequencer) shard(id cluster.ShardID) *shard {
	sh := s.byID[id]
	if sh == nil {
		sh = &shard{id: id}
		s.byID[id], s.shards = sh, append(s.shards, sh)
		s.makeDue(sh)
	}
	return sh
}

// hashes returns all that a shard has ever had, since a gap may be from before its splits.
func (s *Sequencer) hashes(sh *shard) cluster.HashRange {
	return s.spec.Hashes(sh.id, s.spec.BornAt(sh.id))
}

// Poll begins a round, in which every shard is asked.
func (s *Sequencer) Poll() {
	for _, sh := range s.shards {
		sh.askedAgain = false
		if !sh.absent || len(sh.awaited) > 0 {
			s.makeDue(sh)
		}
	}
}

func kindOf(sh *shard) int {
	if sh.more {
		return 1
	}
	return 0
}

func (s *Sequencer) makeDue(sh *shard) {
	if !sh.isDue && !sh.inFlight {
		sh.isDue = true
		s.due[kindOf(sh)] = append(s.due[kindOf(sh)], sh)
	}
}

// Ask is a Fetch to be sent as a read to the leader of whichever shard has a hash.
type Ask struct {
	change.Fetch
	Hash uint64

	clock uint64
	// sent is the caller's now, and after is a date that had passed by then.
	sent  time.Duration
	after clock.Reading
	kind  int
}

// CatchingUp reports whether the shard's last page was not all that it had.
func (a *Ask) CatchingUp() bool { return a.kind == 1 }

// Asks returns those to be sent now.
func (s *Sequencer) Asks(now time.Duration) []Ask { return s.SomeAsks(now, maxAsks) }

// Shards counts those that it knows of.
func (s *Sequencer) Shards() int { return len(s.shards) }

// SomeAsks is Asks with a bound on those to shards that are not catching up.
func (s *Sequencer) SomeAsks(now time.Duration, bound int) (asks []Ask) {
	for kind, most := range [...]int{min(maxAsks, s.asking[0]+bound), maxCatchingUp} {
		for len(s.due[kind]) > 0 && s.asking[kind] < most && (s.readyBytes < s.budget || s.last.Number == 0) {
			sh := s.due[kind][0]
			s.due[kind], sh.isDue = fifo.Drop(s.due[kind], 1), false
			if !s.hasRoomFor(sh) {
				continue
			}
			s.clock++
			s.asking[kind]++
			sh.inFlight = true
			fetch := change.Fetch{Feed: s.id, Shard: sh.id, After: sh.fetched, Shipped: sh.shipped, Seen: sh.seen}
			asks = append(asks, Ask{Fetch: fetch, Hash: s.hashes(sh).First, clock: s.clock, sent: now, after: s.cellOf(sh).Reading, kind: kind})
		}
	}
	return asks
}

// hasRoomFor reports whether a shard may be asked. One that others wait for always may, or nothing would be freed.
func (s *Sequencer) hasRoomFor(sh *shard) bool {
	switch {
	case sh.fetched == 0:
		return true
	case s.readyBytes >= s.budget:
		return false
	case sh.heldBytes < shardBytes && s.heldBytes < s.budget, sh.fetched < sh.neededUpTo:
		return true
	}
	return slices.ContainsFunc(sh.awaited, func(t *txn) bool { return t.ready > 0 && t.lacks(sh) })
}

// Busy reports whether the round has fetches left to send, or to be answered.
func (s *Sequencer) Busy() bool { return s.asking[0]+s.asking[1]+len(s.due[0])+len(s.due[1]) > 0 }

func (s *Sequencer) end(a *Ask) *shard {
	sh := s.byID[a.Shard]
	sh.inFlight = false
	s.asking[a.kind]--
	return sh
}

// Failed ends a fetch that got no page. The shard is asked again in the next round.
func (s *Sequencer) Failed(a *Ask, now time.Duration) {
	sh := s.end(a)
	if !sh.silent {
		sh.silent, sh.silentSince = true, a.sent
	}
	if now-s.heardAt >= Patience/2 { // the fault may be the shipper's, and no other shard's changes are held up
		sh.silentSince = now
	}
	if now-sh.silentSince >= Patience {
		s.giveUpParts(sh, now)
		s.release()
	}
}

// CutOff reports whether nothing has answered for a while. A segment without news would then only keep a spare from taking over.
func (s *Sequencer) CutOff(now time.Duration) bool { return now-s.heardAt >= cutOffAfter }

// Take ends a fetch with its page, which it keeps.
func (s *Sequencer) Take(a *Ask, p *change.Page, now time.Duration) error {
	sh := s.end(a)
	sh.silent, s.heardAt = false, now
	switch {
	case p.Shard != sh.id && sh.listedAt >= a.clock: // it has been split off since
		s.makeDue(sh)
		return nil
	case p.Shard != sh.id:
		if sh.seen.Number != 0 { // its changes went with its split
			s.leapTo(sh, sh.fetched, WhyRewound, now)
		}
		sh.absent, sh.more, sh.provenAt, sh.prepared, sh.backlog = true, false, a.clock, nil, 0
	case p.Feed == 0:
		s.listChildren(sh, p.Depth)
		return ErrOff
	case p.Feed != s.id:
		return ErrOtherFeed
	default:
		s.listChildren(sh, p.Depth)
		s.takeChanges(sh, p, now)
		sh.absent, sh.more, sh.backlog = false, p.More, p.Backlog
		if !p.More {
			sh.provenAt, sh.prepared, sh.through = a.clock, p.Prepared, a.after
		} else if n := len(p.Changes); n > 0 {
			s.catchUp(sh, &p.Changes[n-1], a.after)
		}
	}
	s.dropMissingParts(sh, now)
	s.dropPartsInGaps(sh)
	s.stir(sh)
	s.release()
	return nil
}

// Again has a shard asked at once, as when its feed has been turned on.
func (s *Sequencer) Again(id cluster.ShardID) { s.makeDue(s.byID[id]) }

func (s *Sequencer) listChildren(parent *shard, depth cluster.Depth) {
	for id := range s.spec.Children(parent.id, s.spec.BornAt(parent.id), depth) {
		child := s.shard(id)
		child.listedAt = s.clock
		if child.absent {
			child.absent, child.through = false, parent.through
			s.makeDue(child)
		}
	}
}

func (s *Sequencer) takeChanges(sh *shard, p *change.Page, now time.Duration) {
	if p.BornAfter != sh.bornAfter && p.BornAfter != 0 {
		parent := s.shard(s.spec.Parent(sh.id))
		parent.neededUpTo = max(parent.neededUpTo, p.BornAfter)
		parent.heirs = append(parent.heirs, sh)
		sh.queue = append(sh.queue, &item{kind: birth, Change: change.Change{Number: p.BornAfter}, seenAt: s.clock})
	}
	sh.bornAfter = p.BornAfter
	switch {
	case p.Rewound:
		s.leapTo(sh, p.From, WhyRewound, now)
		sh.ahead, sh.cut, sh.shipped = nil, 0, 0
	case p.From == sh.fetched:
	case sh.fetched == 0 && p.Newborn:
		s.leapTo(sh, p.From, "", now)
	default:
		s.leapTo(sh, p.From, WhyLeap, now)
	}
	sh.fetched = p.From + uint64(len(p.Changes))
	items := make([]item, len(p.Changes))
	for i := range items {
		it := &items[i]
		it.Change, it.shard = p.Changes[i], sh
		sh.queue = append(sh.queue, it)
		sh.reached = readingOf(&it.Change)
		if it.Number > sh.seen.Number {
			sh.seen = it.Mark()
		}
		if slices.Contains(sh.ahead, it.Number) {
			it.kind = done
			continue
		}
		sh.heldBytes += it.size()
		s.heldBytes += it.size()
		if why := it.WhyLost(); why != "" {
			s.nameGap(sh, why, now)
		}
		if it.Part != nil {
			s.takePart(it)
		}
	}
	sh.ahead = slices.DeleteFunc(sh.ahead, func(number uint64) bool { return number <= sh.fetched })
}

// leapTo has a shard's changes go on from a number. That makes a gap, unless it has no reason.
// Earlier changes that still wait may be of a history that the shard has lost, and must not come behind the base. So they get the gap again.
func (s *Sequencer) leapTo(sh *shard, number uint64, why string, now time.Duration) {
	it := &item{kind: leap, Change: change.Change{Number: number}}
	if slices.ContainsFunc(sh.queue, func(earlier *item) bool { return earlier.kind == waiting }) {
		it.why = why
	}
	sh.queue, sh.seen = append(sh.queue, it), change.Mark{}
	if why != "" {
		s.nameGap(sh, why, now)
	}
}

func (s *Sequencer) nameGap(sh *shard, why string, now time.Duration) {
	sh.gapAt = s.clock
	s.gaps = append(s.gaps, feed.Gap{Hashes: s.hashes(sh), Since: s.wholeUntil(sh), Until: s.cellOf(sh).latest(now), Why: why})
}

// Moment returns one for Healed.
func (s *Sequencer) Moment() uint64 { return s.clock }

// Healed says that a base has been taken which began after a Moment.
func (s *Sequencer) Healed(moment uint64) {
	for _, sh := range s.shards {
		if sh.gapAt < moment {
			sh.gapAt = 0
		}
	}
	for id, at := range s.torn {
		if at < moment {
			delete(s.torn, id)
		}
	}
}

// Backlog returns the bytes of changes that the shards keep, as they last said, in one replica each.
func (s *Sequencer) Backlog() (bytes int64) {
	for _, sh := range s.shards {
		bytes += sh.backlog
	}
	return bytes
}
