package backup

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Each record of progress lists every shard, and all wait for it. So a list of over
// shortList shards is followed by no other for recordPause times as long as it took.
const shortList, recordPause = 100, 50

// progress follows a backup that is being written.
type progress struct {
	to      Storage
	options *Options

	mu sync.Mutex
	// files has the depth that is expected of a shard which is not copied yet, and aside is the last copy of it that was set aside.
	files, aside map[cluster.ShardID]ShardFile
	tries        map[cluster.ShardID]*tries
	// list is what is recorded.
	list       *Manifest
	asides     int
	nextRecord time.Time
	lastCopy   time.Time
	// lastFailure is that of a shard which was given up.
	lastFailure error
}

// tries spaces those at one shard, and counts the directories that it has been given.
type tries struct {
	backoff
	runs int
}

// newProgress adds to a manifest the shards that are expected to have come of those that it lacks.
func newProgress(m *Manifest, expected cluster.Map, to Storage, o *Options) *progress {
	files := m.files()
	Tiling(m.Cluster, func(shard cluster.ShardID) cluster.Depth {
		if f := files[shard]; !f.saved() {
			files[shard] = ShardFile{Copied: Copied{Depth: max(f.Depth, depthIn(expected)(shard))}}
		}
		return files[shard].Depth
	})
	m.setShards(files)
	return &progress{to: to, options: o, files: files, tries: map[cluster.ShardID]*tries{}, list: new(*m)}
}

// of is for the one worker that has a shard.
func (p *progress) of(shard cluster.ShardID) (ShardFile, *tries) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tries[shard] == nil {
		p.tries[shard] = &tries{}
	}
	return p.files[shard], p.tries[shard]
}

func (p *progress) discard(shard cluster.ShardID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.files[shard] = ShardFile{Copied: Copied{Depth: p.files[shard].Depth}}
}

// nextRun is for filing.run.
func (t *tries) nextRun(id string) string {
	if t.runs++; t.runs == 1 {
		return id
	}
	return fmt.Sprintf("%s-%d", id, t.runs-1)
}

// record takes a shard's new file.
func (p *progress) record(ctx context.Context, shard cluster.ShardID, file ShardFile) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	// An undecided copy is the last there is, if its shard has since been lost and made anew. So some list must keep it.
	if old := p.files[shard]; old.Undecided && p.aside[shard].Stored != old.Stored {
		if err := p.write(ctx, fmt.Sprintf("undecided-%s-%d.json", p.list.ID, p.asides+1)); err != nil {
			return err
		}
		p.aside, p.asides = maps.Clone(p.files), p.asides+1
	}
	began := time.Now()
	if p.files[shard] = file; !file.Undecided {
		p.lastCopy = began
	}
	if began.Before(p.nextRecord) {
		return nil
	}
	err := p.write(ctx, progressName)
	if len(p.list.Shards) > shortList {
		p.nextRecord = began.Add(recordPause * time.Since(began))
	}
	return err
}

func (p *progress) write(ctx context.Context, name string) error {
	p.list.setShards(p.files)
	return p.list.write(ctx, p.to, name, p.options)
}

// putOff takes a shard's failure, and returns errLater or errLeftOut.
func (p *progress) putOff(shard cluster.ShardID, err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	try := p.tries[shard]
	if try.failedAt.Before(p.lastCopy) { // it has waited behind others, and may have served meanwhile
		try.failedAt = time.Time{}
	}
	if err = try.fail(p.options, err); err == nil {
		return errLater
	}
	p.lastFailure = err
	return errLeftOut
}
