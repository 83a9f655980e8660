package order

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/feed"
)

// Changes are released by one rule:
//
//	A change waits for all before it in its shard. A transaction's part waits for the other parts,
//	and in its own shard only for what was logged by the time that it took its locks.
//
// Two transactions on different keys may commit in either order in each shard, so a stricter rule would wait for ever.

type itemKind uint8

const (
	// waiting is a change that has not been released, and done is one that has.
	waiting itemKind = iota
	done
	// leap moves the shard on to a Number.
	leap
	// birth waits until the shard's parent has released a Number.
	birth
)

// item is something in a shard's queue.
type item struct {
	change.Change
	kind  itemKind
	shard *shard
	// txn is that of a part, and ready means that the part waits for nothing in its own shard.
	txn   *txn
	ready bool
	// seenAt is the clock when a birth was learnt of.
	seenAt uint64
	// why, unless it is empty, is the reason of the gap that a leap names when it is released.
	why string
}

func (it *item) size() int { return changeOverhead + len(it.Records) }

// txn is a transaction of which some part has been fetched.
type txn struct {
	id    wire.TxnID
	parts []*item
	// ready counts the parts that wait for nothing in their own shards.
	ready int
	// lacking has the shards whose parts are still to come. Until the home's has come, that is the only one known.
	lacking []*shard
	// seenAt is the clock when its first part came. By then every shard had saved its locks.
	seenAt uint64
}

func (t *txn) lacks(sh *shard) bool { return slices.Contains(t.lacking, sh) }

func (t *txn) stopAwaiting(sh *shard) {
	t.lacking = slices.DeleteFunc(t.lacking, func(other *shard) bool { return other == sh })
}

func (s *Sequencer) takePart(it *item) {
	part, sh := it.Part, it.shard
	t := s.txns[part.ID]
	_, torn := s.torn[part.ID]
	if t == nil {
		t = &txn{id: part.ID, seenAt: s.clock}
		s.txns[part.ID] = t
		if part.Home != sh.id && !torn {
			s.await(t, part.Home)
		}
	}
	it.txn, t.parts = t, append(t.parts, it)
	at := len(sh.unready)
	for at > 0 && sh.unready[at-1].Part.LockedAt > part.LockedAt {
		at--
	}
	sh.unready = slices.Insert(sh.unready, at, it)
	t.stopAwaiting(sh)
	for _, other := range part.Others {
		if !torn && !slices.ContainsFunc(t.parts, func(p *item) bool { return p.Shard == other }) {
			s.await(t, other)
		}
	}
}

func (s *Sequencer) await(t *txn, id cluster.ShardID) {
	sh := s.shard(id)
	if !t.lacks(sh) {
		t.lacking, sh.awaited = append(t.lacking, sh), append(sh.awaited, t)
	}
}

// dropMissingParts follows a shard's page. If that was asked for after a transaction had committed elsewhere, and shows
// neither its part nor its locks, then the part will never come. A gap that has no base yet explains that.
func (s *Sequencer) dropMissingParts(sh *shard, now time.Duration) {
	sh.awaited = slices.DeleteFunc(sh.awaited, func(t *txn) bool {
		if t.lacks(sh) && sh.provenAt > t.seenAt && !slices.Contains(sh.prepared, t.id) {
			if sh.gapAt == 0 {
				s.nameGap(sh, WhyNoPart, now)
			}
			t.stopAwaiting(sh)
			s.releaseIfWhole(t)
		}
		return !t.lacks(sh)
	})
}

// giveUpParts has transactions do without their parts in a shard that has long been silent.
func (s *Sequencer) giveUpParts(sh *shard, now time.Duration) {
	if slices.ContainsFunc(sh.awaited, func(t *txn) bool { return t.lacks(sh) }) {
		s.nameGap(sh, WhySilent, now)
	}
	for _, t := range sh.awaited {
		if t.lacks(sh) {
			s.tear(t, sh)
		}
	}
	sh.awaited = nil
}

// dropPartsInGaps follows a shard's page. A part that was lost in a gap is missed only at the end of the shard's backlog, and all
// that waits for it is held until then. So once memory is short, transactions from before the last gap do without their parts
// in a shard that has been fetched past their date.
func (s *Sequencer) dropPartsInGaps(sh *shard) {
	if s.heldBytes < s.budget || s.gapsUntil.Cells == nil {
		return
	}
	sh.awaited = slices.DeleteFunc(sh.awaited, func(t *txn) bool {
		if !t.lacks(sh) {
			return true
		}
		first := t.parts[0]
		date, gap := readingOf(&first.Change), s.gapsUntil.Of(first.Shard)
		if date.By(gap) >= gap.Date || date.By(s.present(s.spec.FoundedIn(first.Shard))) >= sh.reached.By(s.present(s.spec.FoundedIn(sh.id))) {
			return false
		}
		s.tear(t, sh)
		return true
	})
}

// tear has a transaction do without its part in a shard. If that comes after all, it is released by itself.
func (s *Sequencer) tear(t *txn, sh *shard) {
	s.torn[t.id] = s.clock
	t.stopAwaiting(sh)
	s.releaseIfWhole(t)
}

// full reports whether the next segment can take no more. What else could be released waits until that is cut.
func (s *Sequencer) full() bool { return s.readyBytes >= 2*s.budget }

func (s *Sequencer) stir(sh *shard) { s.stirred = append(s.stirred, sh) }

// release applies the rule until nothing more follows.
func (s *Sequencer) release() {
	for len(s.stirred) > 0 && !s.full() {
		sh := s.stirred[len(s.stirred)-1]
		s.stirred = s.stirred[:len(s.stirred)-1]
		s.releaseFront(sh)
		s.readyParts(sh)
		if s.full() {
			s.stir(sh)
		}
		if sh.more {
			s.makeDue(sh)
		}
		sh.heirs = slices.DeleteFunc(sh.heirs, func(heir *shard) bool {
			s.stir(heir)
			return !slices.ContainsFunc(heir.queue, func(it *item) bool { return it.kind == birth })
		})
	}
}

// releaseFront takes items off a shard's queue until one has to wait.
func (s *Sequencer) releaseFront(sh *shard) {
	for ; len(sh.queue) > 0 && !s.full(); sh.queue = fifo.Drop(sh.queue, 1) {
		switch it := sh.queue[0]; it.kind {
		case birth:
			parent := s.byID[s.spec.Parent(sh.id)]
			exhausted := parent.provenAt > it.seenAt && len(parent.queue) == 0 // as when the parent's own split was undone
			if parent.released < it.Number && !exhausted {
				return
			}
		case leap:
			sh.released, sh.leapt = it.Number, true
			sh.emitted = change.Mark{}
			if it.why != "" {
				s.nameGap(sh, it.why, s.heardAt)
			}
		case waiting:
			if it.txn != nil {
				return
			}
			s.emit(it)
			sh.released = it.Number
		case done:
			sh.released = it.Number
		}
	}
}

// readyParts finds the parts that have nothing left to wait for in their shard. Leaps and births have no index, so all wait for those.
func (s *Sequencer) readyParts(sh *shard) {
	if len(sh.queue) == 0 {
		sh.unready = nil
		return
	}
	front := sh.queue[0]
	if s.full() {
		return
	}
	if front.txn != nil {
		s.markReady(front)
	}
	for ; len(sh.unready) > 0 && !s.full() && (sh.unready[0].ready || sh.unready[0].Part.LockedAt < front.Index); sh.unready = fifo.Drop(sh.unready, 1) {
		s.markReady(sh.unready[0])
	}
}

func (s *Sequencer) markReady(it *item) {
	if !it.ready {
		it.ready = true
		it.txn.ready++
		s.releaseIfWhole(it.txn)
	}
}

// releaseIfWhole releases a transaction whose parts are all ready. Otherwise it hurries the shards that it lacks.
func (s *Sequencer) releaseIfWhole(t *txn) {
	if len(t.lacking) == 0 && t.ready == len(t.parts) {
		s.emit(t.parts...)
		delete(s.txns, t.id)
		for _, it := range t.parts {
			s.stir(it.shard)
		}
	}
	for _, sh := range t.lacking {
		if t.ready > 0 && (sh.more || !sh.askedAgain) && !sh.inFlight && !sh.isDue {
			sh.askedAgain = true
			s.makeDue(sh)
		}
	}
}

func (sh *shard) noteEmitted(c *change.Change) {
	if c.Number > sh.emitted.Number {
		sh.emitted = c.Mark()
	}
}

// emit makes a step of some changes.
func (s *Sequencer) emit(items ...*item) {
	step := make(feed.Step, len(items))
	for i, it := range items {
		step[i] = it.Change
		it.shard.heldBytes -= it.size()
		s.heldBytes -= it.size()
		s.readyBytes += it.size()
		it.shard.noteEmitted(&it.Change)
		it.kind, it.Records, it.txn = done, nil, nil
	}
	s.steps = append(s.steps, step)
}
