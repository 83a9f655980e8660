package backup

import (
	"context"
	"fmt"
	"slices"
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
	// By shard, tries spaces them, and runs counts the directories that it has been given.
	tries []backoff
	runs  []int

	mu sync.Mutex
	// list is what is recorded, and aside the last copy of it that was set aside.
	list, aside *Manifest
	asides      int
	nextRecord  time.Time
	lastCopy    time.Time
	// lastFailure is that of a shard which was given up.
	lastFailure error
}

func newProgress(m *Manifest, to Storage, o *Options) *progress {
	return &progress{to: to, options: o, tries: make([]backoff, len(m.Shards)), runs: make([]int, len(m.Shards)), list: m.clone()}
}

func (m *Manifest) clone() *Manifest {
	c := *m
	c.Shards = slices.Clone(m.Shards)
	return &c
}

// nextRun is for filing.run.
func (p *progress) nextRun(shard cluster.ShardID) string {
	if p.runs[shard]++; p.runs[shard] == 1 {
		return p.list.ID
	}
	return fmt.Sprintf("%s-%d", p.list.ID, p.runs[shard]-1)
}

// record takes a shard's new file.
func (p *progress) record(ctx context.Context, shard cluster.ShardID, file ShardFile) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	// An undecided copy is the last there is, if its shard has since been lost and made anew. So some list must keep it.
	if old := &p.list.Shards[shard]; old.Undecided && (p.aside == nil || p.aside.Shards[shard].Stored != old.Stored) {
		list := p.list.clone()
		if err := list.write(ctx, p.to, fmt.Sprintf("undecided-%s-%d.json", list.ID, p.asides+1), p.options); err != nil {
			return err
		}
		p.aside, p.asides = list, p.asides+1
	}
	began := time.Now()
	if p.list.Shards[shard] = file; !file.Undecided {
		p.lastCopy = began
	}
	if began.Before(p.nextRecord) {
		return nil
	}
	err := p.list.write(ctx, p.to, progressName, p.options)
	if len(p.list.Shards) > shortList {
		p.nextRecord = began.Add(recordPause * time.Since(began))
	}
	return err
}

// putOff takes a shard's failure, and returns errLater or errLeftOut.
func (p *progress) putOff(shard cluster.ShardID, err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	try := &p.tries[shard]
	if try.failedAt.Before(p.lastCopy) { // it has waited behind others, and may have served meanwhile
		try.failedAt = time.Time{}
	}
	if err = try.fail(p.options, err); err == nil {
		return errLater
	}
	p.lastFailure = err
	return errLeftOut
}
