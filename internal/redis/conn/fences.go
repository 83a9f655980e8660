package conn

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// anyTag is the tag of a write that may change any key, as in router.Call.
const anyTag = 0

// briefFence outlasts the fence of a large pipeline that has only just come. An ordered batch is not cut in two for such a wait.
const briefFence = 5 * probeSlack

// fence stands for a connection's writes in flight or about to be, when its client has gone or may have. The commands on their tags that
// other connections read meanwhile wait for them to end. Unlike a write that is given up, they are still retried.
type fence struct {
	// number is from one, in the order in which they were raised.
	number uint64
	owner  *pipeline
	// onlyWrites is set if it stands for a subscription that is being made at an exchange. Reads pass that.
	onlyWrites bool
	// onlyPatientReads is set if it stands for such a subscription at the key of its channel's name. All else passes that.
	onlyPatientReads bool
	// ofOrphans is set if it stands for writes that have no client any more: see orphans.go.
	ofOrphans bool
	// holdsReader means that a read has waited for it.
	holdsReader bool
	// halfClosed means that its client may have gone before it was raised. So it also holds up the scripts that were read before then.
	halfClosed atomic.Bool
	tags       []uint64
	waiters    []*pipeline
	lifted     atomic.Bool
}

// fences is a gateway's table of fences. It is safe for concurrent use.
type fences struct {
	// latest is the number of the last fence that was raised, or zero if none stands.
	latest atomic.Uint64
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
	f.tags = append(f.tags, tags...)
	if f.number == 0 {
		fs.raised++
		f.number = fs.raised
	}
	fs.latest.Store(fs.raised)
}

// holdWrites raises a fence that holds up only the writes on one tag.
func (fs *fences) holdWrites(tag uint64) (lift func()) {
	f := &fence{onlyWrites: true}
	fs.raise(f, []uint64{tag})
	return func() { fs.lift(f) }
}

// holdReadsOf raises a fence for a subscription that is being made, if its channel has the name of a patient key. Otherwise it returns nil.
// Celery subscribes, reads the key of that name through another connection, and then waits for a message. So the read must not come first.
func (s *Shared) holdReadsOf(channel []byte) (lift func()) {
	if !s.patientKeys.has(channel) {
		return nil
	}
	f := &fence{onlyPatientReads: true}
	s.fences.raise(f, []uint64{cluster.Hash(channel)})
	lift = func() { s.fences.lift(f) }
	s.After(stallTime, lift) // or the channel's shard could keep reads from a shard that serves
	return lift
}

func (fs *fences) lift(f *fence) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, tag := range f.tags {
		delete(fs.byTag[tag], f)
		if len(fs.byTag[tag]) == 0 {
			delete(fs.byTag, tag)
		}
	}
	if len(fs.byTag) == 0 {
		fs.latest.Store(0)
	}
	f.lifted.Store(true)
	for _, p := range f.waiters {
		if !p.fenceWait.woken.Swap(true) {
			p.host.Wake()
		}
	}
	f.waiters = nil
}

// fenceQuery asks for the fences that hold up one command.
type fenceQuery struct {
	asker *pipeline
	write bool
	// upTo is the number of the last that was raised before the command was read.
	upTo uint64
	// strays means that the command has not declared the tag.
	strays bool
	// patient means that it may wait through an outage, and names its tags.
	patient bool
}

// concerns reports whether a fence is for a command's kind.
func (f *fence) concerns(q fenceQuery) bool {
	if q.write {
		return !f.onlyPatientReads
	}
	return !f.onlyWrites && (q.patient || !f.onlyPatientReads)
}

// latestOn returns the last that was raised of such fences on a tag, and of one that was found before. The caller must hold the lock.
func (fs *fences) latestOn(tag uint64, q fenceQuery, found *fence) *fence {
	for f := range fs.byTag[tag] {
		isAhead := f.number <= q.upTo || (q.strays && f.halfClosed.Load())
		holdsUp := isAhead && f.owner != q.asker && f.concerns(q)
		if holdsUp && (found == nil || f.number > found.number) {
			found = f
		}
	}
	return found
}

// holdsUp reports whether a tag has such a fence.
func (fs *fences) holdsUp(tag uint64, q fenceQuery) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.latestOn(tag, q, fs.latestOn(anyTag, q, nil)) != nil
}

// await returns a fence that holds up a command on some tags, or nil. The asker is woken when that fence is lifted.
func (fs *fences) await(first uint64, others []uint64, q fenceQuery) *fence {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.latestOn(first, q, fs.latestOn(anyTag, q, nil))
	for _, tag := range others {
		f = fs.latestOn(tag, q, f)
	}
	if first == anyTag {
		for tag := range fs.byTag {
			f = fs.latestOn(tag, q, f)
		}
	}
	if f == nil {
		return nil
	}
	f.holdsReader = f.holdsReader || !q.write
	if len(f.waiters) == 0 || f.waiters[len(f.waiters)-1] != q.asker {
		f.waiters = append(f.waiters, q.asker)
	}
	return f
}

// holdsReader reports whether a read has waited for a fence that stands on a tag.
func (fs *fences) holdsReader(tag uint64) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for f := range fs.byTag[tag] {
		if f.holdsReader {
			return true
		}
	}
	return false
}

// firstOfClients returns the number of the earliest fence that concerns a tag and is not for orphans, or else a number above all.
func (fs *fences) firstOfClients(tag uint64) uint64 {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	first := uint64(math.MaxUint64)
	for _, on := range []uint64{tag, anyTag} {
		for f := range fs.byTag[on] {
			if !f.ofOrphans && !f.onlyPatientReads {
				first = min(first, f.number)
			}
		}
	}
	return first
}

// fenceOps adds the writes among some commands to the connection's fence. That stands until the connection has nothing under way.
func (p *pipeline) fenceOps(ops []*op) {
	var tags []uint64
	for _, o := range ops {
		tags = append(tags, o.roamed...)
		if o.write {
			tags = append(append(tags, o.hash), o.others...)
		}
	}
	if len(tags) == 0 {
		return
	}
	if p.fence == nil {
		p.fence = &fence{owner: p}
	}
	p.shared.fences.raise(p.fence, tags)
	for _, o := range ops {
		o.ownFence = p.fence
	}
}

// noteEnd takes in that a batch or a probe has ended.
func (p *pipeline) noteEnd() {
	if !p.busy() {
		p.liftFence()
	}
}

func (p *pipeline) liftFence() {
	if p.fence != nil {
		p.shared.fences.lift(p.fence)
		p.fence = nil
	}
}

// fencing is an op's part in all this.
type fencing struct {
	// lastFence is fences.latest when it was read. It is pastFences once none of those is left on the tags that it names.
	lastFence  uint64
	pastFences bool
	// awaited is the fence that it was last found behind, or nil.
	awaited *fence
	// ownFence is the last fence of its own connection that stood for it, or nil.
	ownFence *fence
}

// fenceWait is a connection's wait for other connections' fences.
type fenceWait struct {
	// waiting means that a command which could otherwise start is behind one.
	waiting bool
	// woken means that one has been lifted. Any goroutine may set it.
	woken atomic.Bool
	// until is when to look again in any case, or zero.
	until time.Duration
}

// mayHaveClosedSince returns the time from which other connections' uses of its tags matter to this one.
func (p *pipeline) mayHaveClosedSince() time.Duration {
	if p.sight.unseenSince != 0 {
		return p.sight.unseenSince
	}
	// Its input may yet turn out to have ended just now: see halfclose.go.
	return max(p.now-FreshFor-kernelTick, p.labels.Load().opened)
}

// noteFences is for a command that has just been read.
func (p *pipeline) noteFences(o *op) {
	s, since := p.shared, p.mayHaveClosedSince()
	s.uses.note(o.hash, p.id, p.now, since) // a fence that this misses is raised later, and its connection then finds the use
	for _, tag := range o.others {
		s.uses.note(tag, p.id, p.now, since)
	}
	o.lastFence = s.fences.latest.Load()
	o.pastFences = o.lastFence == 0
}

// passesFences reports whether the fences that stood on a command's tags when it was read have been lifted.
func (p *pipeline) passesFences(o *op) bool {
	if o.pastFences {
		return true
	}
	waited := o.awaited != nil
	if !waited || o.awaited.lifted.Load() {
		q := fenceQuery{asker: p, write: o.write, upTo: o.lastFence, patient: o.patient && o.hash != anyTag}
		o.awaited = p.shared.fences.await(o.hash, o.others, q)
	}
	if o.awaited != nil {
		p.fenceWait.waiting = true
		if p.mayNotOutwaitFence(o) {
			p.fenceWait.until = o.deadline
		}
		return false
	}
	if waited && p.now-o.queued >= stallTime {
		p.haste.stalledAt = p.now
	}
	o.pastFences = true
	return true
}

// mayNotOutwaitFence reports whether a command fails at the end of its hold, though it is still behind a fence.
// A lone write must be answered before its client sends it again. An orphan's fence can stand for a whole outage, which only a command that may wait does too.
func (p *pipeline) mayNotOutwaitFence(o *op) bool {
	if o != p.ops.Front() {
		return false
	}
	if o.awaited != nil && o.awaited.ofOrphans {
		return !o.mayWait || p.shared.longestWait != Never
	}
	return o.write && !o.mayWait && p.company == 1 && !p.in.pending()
}

// awaitsBriefly reports whether the commands before one that is behind a fence should wait with it.
func (p *pipeline) awaitsBriefly(o *op) bool {
	until := o.queued + briefFence
	if o.awaited == nil || p.now >= until {
		return false
	}
	p.fenceWait.until = until
	return true
}

// reviewFenceWait goes on with the queue once a fence has been lifted, or has been awaited for long enough.
func (p *pipeline) reviewFenceWait() {
	w := &p.fenceWait
	if !w.woken.Load() && p.now < orNever(w.until) {
		return
	}
	w.woken.Store(false)
	w.until = 0
	if p.ops.Len() > 0 {
		first := p.ops.Front()
		if first.isQueued() && p.now >= first.deadline && p.mayNotOutwaitFence(first) && !p.passesFences(first) {
			w.until = 0
			p.refuse(first, errFenced)
		}
	}
	p.send()
}

// fencesOnUndeclared returns a command's txn.Request.Fenced, for the tags that its scripts come to.
// Like noteFences, that notes its use of a tag first. So a fence that it misses belongs to a connection which will find the use.
func (p *pipeline) fencesOnUndeclared(o *op) func(tag uint64) bool {
	if !o.mayStray() {
		return nil
	}
	s, since := p.shared, p.mayHaveClosedSince()
	q := fenceQuery{asker: p, write: o.write, upTo: o.lastFence, strays: true}
	return func(tag uint64) bool {
		s.uses.note(tag, p.id, s.Mono(), since)
		return s.fences.latest.Load() != 0 && s.fences.holdsUp(tag, q)
	}
}

// mayStray reports whether a command can come to tags that it does not name.
func (o *op) mayStray() bool {
	if o.command == 0 {
		return false
	}
	spec := command.Numbered(o.command)
	return spec.MayStray() || spec.Name == "exec"
}
