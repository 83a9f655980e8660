package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// anyTag is the tag of a write that may change any key, as in router.Call.
const anyTag = 0

// fence stands for a connection's writes in flight or about to be, when its client has gone or may have. Other connections'
// commands on their tags wait for them to end. Unlike a write that is given up, they are still retried.
type fence struct {
	tags   []uint64
	lifted chan struct{}
}

// fences finds the fences on a tag. It is safe for concurrent use.
type fences struct {
	any   atomic.Bool
	mu    sync.Mutex
	byTag map[uint64]map[*fence]struct{}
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
	fs.any.Store(true)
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
	close(f.lifted)
}

// on returns the fences that a command on some tags must wait for, but for one.
func (fs *fences) on(first uint64, others []uint64, except *fence) (found []*fence) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	add := func(tag uint64) {
		for f := range fs.byTag[tag] {
			if f != except && (len(found) == 0 || found[len(found)-1] != f) {
				found = append(found, f)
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
	return found
}

// fenceWrites fences the writes in flight, until no call of the connection is.
func (p *pipeline) fenceWrites() { p.fenceOps(func(l *lane) []*op { return l.ops[:l.sent] }) }

// fenceOps fences the writes outside the lanes, and those among some commands of each lane.
func (p *pipeline) fenceOps(of func(*lane) []*op) {
	var tags []uint64
	if p.writesAnyKey {
		tags = append(tags, anyTag)
	}
	for _, call := range p.outside {
		if call.Write {
			tags = append(tags, call.Tag)
		}
	}
	for l := range p.allLanes {
		for _, o := range of(l) {
			if o.write {
				tags = append(append(tags, o.hash), o.others...)
			}
		}
	}
	p.fenceTags(tags)
}

func (p *pipeline) fenceTags(tags []uint64) {
	if len(tags) == 0 {
		return
	}
	if p.fence == nil {
		p.fence = &fence{lifted: make(chan struct{})}
	}
	p.server.fences.raise(p.fence, tags)
}

// noteEnd takes in that a call or a batch has ended.
func (p *pipeline) noteEnd() {
	if p.inFlight--; p.inFlight == 0 {
		p.liftFence()
	}
}

func (p *pipeline) liftFence() {
	if p.fence != nil {
		p.server.fences.lift(p.fence)
		p.fence = nil
	}
}

// awaitFences waits for the writes that other connections have fenced on some tags so far, and returns how long that took. It is for the reader.
func (p *pipeline) awaitFences(first uint64, others []uint64) (took time.Duration) {
	now := time.Since(p.server.started) // a fence that this misses is raised later, and its connection then finds the use
	p.server.uses.note(first, p.session.id, now, p.sight.unseenSince)
	for _, tag := range others {
		p.server.uses.note(tag, p.session.id, now, p.sight.unseenSince)
	}
	if !p.server.fences.any.Load() {
		return 0
	}
	for _, f := range p.server.fences.on(first, others, p.fence) {
		p.send()
		began := time.Now()
		p.unlocked(func() { <-f.lifted })
		took += time.Since(began)
	}
	return took
}
