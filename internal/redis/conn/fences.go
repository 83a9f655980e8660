package conn

import (
	"sync"
	"sync/atomic"
)

// anyTag is the tag of a write that may change any key, as in router.Call.
const anyTag = 0

// fence stands for a connection's writes in flight or about to be, when its client has gone or may have. Other connections'
// commands on their tags wait for them to end. Unlike a write that is given up, they are still retried.
type fence struct {
	// number is from one, in the order in which they were raised.
	number  uint64
	tags    []uint64
	waiters []*waiter
}

// waiter is a command that waits for so many fences.
type waiter struct {
	fences atomic.Int64
	wake   func()
}

// fences finds the fences on a tag. It is safe for concurrent use.
type fences struct {
	any    atomic.Bool
	mu     sync.Mutex
	raised uint64
	byTag  map[uint64]map[*fence]struct{}
}

func (fs *fences) raise(f *fence, tags []uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byTag == nil {
		fs.byTag = map[uint64]map[*fence]struct{}{}
	}
	for _, tag := range tags {
		if fs.byTag[tag] == nil {
			fs.byTag[tag] = map[*fence]struct{}{}
		}
		fs.byTag[tag][f] = struct{}{}
	}
	if f.tags = append(f.tags, tags...); f.number == 0 {
		fs.raised++
		f.number = fs.raised
	}
	fs.any.Store(true)
}

// raiseOn raises a fence of its own on one tag.
func (fs *fences) raiseOn(tag uint64) (lift func()) {
	f := new(fence)
	fs.raise(f, []uint64{tag})
	return func() { fs.lift(f) }
}

func (fs *fences) lift(f *fence) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, tag := range f.tags {
		if delete(fs.byTag[tag], f); len(fs.byTag[tag]) == 0 {
			delete(fs.byTag, tag)
		}
	}
	fs.any.Store(len(fs.byTag) > 0)
	for _, w := range f.waiters {
		if w.fences.Add(-1) == 0 {
			w.wake()
		}
	}
}

// await has a command on some tags wait for the fences on those, but for one.
func (fs *fences) await(w *waiter, first uint64, others []uint64, except *fence) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	add := func(tag uint64) {
		for f := range fs.byTag[tag] {
			if f != except && (len(f.waiters) == 0 || f.waiters[len(f.waiters)-1] != w) {
				f.waiters = append(f.waiters, w)
				w.fences.Add(1)
			}
		}
	}
	if first == anyTag {
		for tag := range fs.byTag {
			add(tag)
		}
	}
	add(anyTag)
	add(first)
	for _, tag := range others {
		add(tag)
	}
}

// standing returns a way to ask whether a tag is still behind any of the fences so far, but for one. It is nil if there are none.
func (fs *fences) standing(except *fence) func(tag uint64) bool {
	if !fs.any.Load() {
		return nil
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	last := fs.raised
	return func(tag uint64) bool {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		for _, on := range [...]uint64{tag, anyTag} {
			for f := range fs.byTag[on] {
				if f != except && f.number <= last {
					return true
				}
			}
		}
		return false
	}
}

// fenceOps fences the writes among some commands of each lane, until no call of the connection is in flight.
func (p *pipeline) fenceOps(of func(*lane) []*op) {
	var tags []uint64
	for l := range p.allLanes {
		for _, o := range of(l) {
			if tags = append(tags, o.roamed...); o.write {
				tags = append(append(tags, o.hash), o.others...)
			}
		}
	}
	if len(tags) == 0 {
		return
	}
	if p.fence == nil {
		p.fence = new(fence)
	}
	p.shared.fences.raise(p.fence, tags)
}

// noteEnd takes in that a call or a batch has ended.
func (p *pipeline) noteEnd() {
	if p.inFlight--; p.inFlight == 0 {
		p.liftFence()
	}
}

func (p *pipeline) liftFence() {
	if p.fence != nil {
		p.shared.fences.lift(p.fence)
		p.fence = nil
	}
}

// fencesOnUndeclared is fencesOn for the tags that a command's scripts come to. It returns a txn.Request.Fenced.
func (o *op) fencesOnUndeclared(p *pipeline) func(tag uint64) bool {
	writes, joins := p.shared.fences.standing(p.fence), p.shared.joins.standing(nil)
	if joins == nil || !o.write {
		return writes
	}
	return func(tag uint64) bool { return joins(tag) || (writes != nil && writes(tag)) }
}

// fencesOn is for a new command on some tags. If other connections have fenced writes on those, it returns a way to ask whether they have ended.
// A write also waits for the subscriptions that are being made there.
func (p *pipeline) fencesOn(o *op) (lifted func() bool) {
	s, first, others := p.shared, o.hash, o.others
	s.uses.note(first, p.id, p.now, p.sight.unseenSince) // a fence that this misses is raised later, and its connection then finds the use
	for _, tag := range others {
		s.uses.note(tag, p.id, p.now, p.sight.unseenSince)
	}
	behindJoins := o.write && s.joins.any.Load()
	if !s.fences.any.Load() && !behindJoins {
		return nil
	}
	w := &waiter{wake: p.host.Wake}
	if behindJoins {
		s.joins.await(w, first, others, nil)
	}
	if s.fences.await(w, first, others, p.fence); w.fences.Load() == 0 {
		return nil
	}
	return func() bool { return w.fences.Load() == 0 }
}
