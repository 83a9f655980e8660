package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// holedDisk has a hole in every replica. It is its own mend and patch.
type holedDisk struct {
	disk.Disk
	inspected func(disk.Mend)
	verified  []func()
	events    []string
	lacks     []rows.Span
}

func (*holedDisk) Damaged(rows.Span) bool                      { return true }
func (d *holedDisk) Inspect(_ rows.Span, done func(disk.Mend)) { d.inspected = done }
func (d *holedDisk) Verify(_ rows.Span, done func())           { d.verified = append(d.verified, done) }
func (*holedDisk) Unearth([]rows.Span) []disk.Stratum          { return nil }
func (*holedDisk) Holes() []rows.Span                          { return []rows.Span{{Hi: []byte{1}}} }
func (d *holedDisk) Finish([]disk.Patch, func(error))          { d.events = append(d.events, "finish") }
func (d *holedDisk) Lacks() []rows.Span                        { return d.lacks }
func (d *holedDisk) Abandon()                                  { d.events = append(d.events, "abandon") }
func (d *holedDisk) Discard()                                  { d.events = append(d.events, "discard") }

func TestAPatchIsUsedOnlyOnceTheReplicaHasStoredItsEntry(t *testing.T) {
	for name, c := range map[string]struct {
		index, term uint64
		want        []string
	}{
		"of its stored entry":     {1, 1, []string{"finish"}},
		"of another log":          {1, 2, []string{"discard", "abandon"}},
		"of an entry yet to come": {2, 1, []string{"discard", "abandon"}},
	} {
		fetcher := &stuckFetcher{}
		n := fetchingNode(t, fetcher)
		d := &holedDisk{Disk: n.env.Disk}
		n.host.Disk = d
		n.mends.tick()
		d.inspected(d)
		fetcher.last.done(Fetched{}, errors.New("it is damaged there too"))
		state, err := replica.DecodeState(stoppedDisk().States[0])
		if err != nil {
			t.Fatal(err)
		}
		state.Applied, state.AppliedTerm = c.index, c.term
		fetcher.last.done(Fetched{State: codec.Marshal(&state), Rows: d}, nil)
		if c.index > 1 {
			n.now.Mono += patchWait
			n.mends.tick()
		}
		if slices.Sort(fetcher.sources); !slices.Equal(d.events, c.want) || !slices.Equal(fetcher.sources, []cluster.NodeID{2, 3}) {
			t.Errorf("a patch %s: %v after asking %v, want %v", name, d.events, fetcher.sources, c.want)
		}
	}
}

func TestWhatOneSourceLacksIsAskedOfTheNext(t *testing.T) {
	gap := []rows.Span{{Lo: []byte{0, 1}, Hi: []byte{1}}}
	for _, c := range []struct {
		secondLacks []rows.Span
		want        []string
	}{{nil, []string{"finish"}}, {gap, []string{"discard", "discard", "abandon"}}} {
		fetcher := &stuckFetcher{}
		n := fetchingNode(t, fetcher)
		d := &holedDisk{Disk: n.env.Disk}
		n.host.Disk = d
		n.mends.tick()
		d.inspected(d)
		for _, d.lacks = range [][]rows.Span{gap, c.secondLacks} {
			fetcher.last.done(Fetched{State: stoppedDisk().States[0], Rows: d}, nil)
		}
		if !slices.Equal(d.events, c.want) {
			t.Errorf("%v, want %v", d.events, c.want)
		}
	}
}

func TestANodeReportsItsDamagedReplicas(t *testing.T) {
	n := fetchingNode(t, &stuckFetcher{})
	n.host.Disk = &holedDisk{Disk: n.env.Disk}
	n.now.Mono += time.Minute
	if n.tickReport(); !slices.Equal(n.reporting.damaged, []cluster.ShardID{0}) {
		t.Errorf("it reports %v", n.reporting.damaged)
	}
}

func TestEachRecoveryHasACopyReadOnceAndWaitsForItsMend(t *testing.T) {
	fetcher := &stuckFetcher{}
	n := fetchingNode(t, fetcher)
	d := &holedDisk{Disk: n.env.Disk}
	n.host.Disk = d
	shards := []cluster.ShardID{0}
	for recovery := range 2 {
		pending := func() bool { return n.mends.verify(uint64(recovery), shards) }
		for range 2 {
			if !pending() || len(d.verified) != recovery+1 {
				t.Fatalf("recovery %d does not wait, or there were %d reads", recovery, len(d.verified))
			}
		}
		d.verified[recovery]()
		d.inspected(d) // which finds the lost hashes
		for try := range 2 {
			if !pending() {
				t.Fatalf("recovery %d does not wait for try %d at a mend", recovery, try)
			}
			n.now.Mono += leastMendPause
			n.mends.tick()
			d.inspected(d)
			for n.mends.current != nil {
				fetcher.last.done(Fetched{}, errors.New("it is damaged there too"))
			}
		}
		if pending() {
			t.Fatalf("recovery %d waits for a mend that keeps failing", recovery)
		}
	}
}
