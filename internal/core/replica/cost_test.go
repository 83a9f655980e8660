package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/roster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// team is three hosts that lead many shards, and threes of others that have their lazy copies.
// Its network and logs cost next to nothing, so that the hosts' own work shows.
type team struct {
	tb      testing.TB
	now     time.Duration
	members []*teamMember
	// frames are on their way, and arrived is the memory of the last step's.
	frames, arrived []*wire.Frame
	buffer          []byte
	// spy, if set, sees each frame between members.
	spy func(*wire.Frame)
	// polled, if set, sees each reply that is not OK.
	polled func(*wire.Reply)
	// writes are sent in turn, each to its shard's leader.
	writes                []wire.Request
	seq                   uint64
	saved, sent, messages int
}

type teamMember struct {
	*Host
	disk *forgetfulDisk
	// A stopped member's frames wait for it in inbox.
	stopped bool
	inbox   []*wire.Frame
}

// forgetfulDisk keeps no log.
type forgetfulDisk struct {
	*devices
	unsynced int
}

func (d *forgetfulDisk) Append([]disk.LogRecord, func()) { d.unsynced++ }

func newTeam(tb testing.TB, shards, lazySets int) *team {
	t, spec := &team{tb: tb, now: time.Second}, cluster.Spec{ID: 7, Shards: uint32(shards), Cells: 1}
	var machines []cluster.Machine
	for i := range 3 + 3*lazySets {
		name := fmt.Sprint(i + 1)
		machines = append(machines, cluster.Machine{
			ID: cluster.NodeID(i + 1), Boot: cluster.BootID(i+1) << 40, Version: 1, Addr: name, Pool: cluster.PoolID(name), Zone: cluster.ZoneID(rune('a' + i%3)),
		})
	}
	for _, m := range machines {
		d := &forgetfulDisk{devices: &devices{Evaluator: command.NewEvaluator(script.New), disk: emptyDisk(), queues: map[string][]func(){}}}
		out, random := wire.NewOutbox(t), rand.New(rand.NewPCG(uint64(m.ID), 0))
		out.Header = wire.Header{Cluster: spec.ID, From: m.ID, Boot: m.Boot}
		table := roster.New(m, out, random, t.now)
		table.Merge(machines)
		h := NewHost(Env{
			Spec: spec, Roster: table, Out: out, Disk: d, Spool: d, Evaluator: d, Boot: m.Boot,
			Rand: random, Log: slog.New(slog.DiscardHandler), Memory: budget.ForNode(1 << 30),
		}, t.now)
		h.Format = cluster.BuildFormats.Newest
		for shard := range shards {
			first, lazy := shard%3, 3+3*(shard/3%lazySets)
			config := cluster.NewConfig(slices.Concat(machines[first:3], machines[:first], machines[lazy:lazy+3]))
			config.Members[5].Role, config.Members[5].Standby = cluster.Learner, true
			if config.On(m.ID) != nil {
				h.Found(cluster.ShardID(shard), config)
			}
		}
		t.members = append(t.members, &teamMember{Host: h, disk: d})
	}
	for i := range 8 * shards {
		key := fmt.Sprint("key:", i)
		t.writes = append(t.writes, wire.Request{
			Write: true, Attempt: 1, Shard: t.members[0].Spec.RootAt(cluster.Hash([]byte(key))), Body: command.Body([]string{"SET", key, strings.Repeat("v", 1024)}),
		})
	}
	t.run(3*time.Second, 0)
	return t
}

// Send implements wire.Network.
func (t *team) Send(_ cluster.Contact, sent *wire.Frame) {
	if sent.To == clientID {
		for i := range sent.Replies {
			if sent.Replies[i].Status == wire.OK {
				t.saved++
			} else if t.polled != nil {
				t.polled(&sent.Replies[i])
			}
		}
		return
	}
	if t.spy != nil {
		t.spy(sent)
	}
	var stream wire.Stream
	t.buffer = sent.Append(t.buffer[:0])
	f, err := stream.DecodeCopy(t.buffer)
	if err != nil {
		t.tb.Fatal(err)
	}
	t.frames, t.sent, t.messages = append(t.frames, f), t.sent+1, t.messages+len(f.Shard)
}

func (t *team) leaderOf(shard cluster.ShardID) *teamMember {
	for _, m := range t.members {
		if r := m.Replica(shard); !m.stopped && r != nil && r.Leads() {
			return m
		}
	}
	return nil
}

// run lets time pass, with some writes in each step.
func (t *team) run(d time.Duration, writes int) {
	for end := t.now + d; t.now < end; {
		t.step(writes)
	}
}

func (t *team) step(writes int) {
	t.now += storyStep
	wall := storyEpoch.Add(t.now)
	t.arrived, t.frames = t.frames, t.arrived[:0]
	for _, f := range t.arrived {
		t.members[f.To-1].inbox = append(t.members[f.To-1].inbox, f)
	}
	for _, m := range t.members {
		if !m.stopped {
			m.begin(t.now, wall)
		}
	}
	for range writes {
		t.seq++
		q := &t.writes[t.seq%uint64(len(t.writes))]
		q.Seq, q.Floor, q.Deadline = t.seq, uint64(t.saved), wall.Add(11*time.Second)
		if m := t.leaderOf(q.Shard); m != nil {
			m.Serving.Serve(clientID, q)
		}
	}
	for _, m := range t.members {
		if !m.stopped {
			endStep(m.Host)
		}
	}
}

func (m *teamMember) begin(now time.Duration, wall cluster.Millis) {
	m.Roster.Advance(now)
	m.Advance(now, cluster.Moment{Time: wall})
	for ; m.disk.unsynced > 0; m.disk.unsynced-- {
		m.onSynced()
	}
	m.disk.finishWork()
	for _, f := range m.inbox {
		receiveFrame(m.Host, f, nil)
		f.Recycle()
	}
	m.inbox = m.inbox[:0]
}

func TestAWriteTakesFewAllocations(t *testing.T) {
	team := newTeam(t, 100, 1)
	team.run(2*time.Second, 1)
	// Each replica keeps the entry, its data and the reply. The leader also evaluates it.
	const most = 6*3 + 14
	if n := testing.AllocsPerRun(2000, func() { team.step(1) }); n > most || team.saved < 3990 {
		t.Errorf("%d writes were saved, with %v allocations each; want at most %d", team.saved, n, most)
	}
}

// BenchmarkAWrite is what six replicas spend on a write of 1 KiB, with no system call.
func BenchmarkAWrite(b *testing.B) {
	for _, load := range []struct{ perSecond, lazySets int }{{500, 1}, {500, 12}, {100_000, 1}} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			t, steps := newTeam(b, 500, load.lazySets), int(time.Second/storyStep)
			perStep := max(load.perSecond/steps, 1)
			t.run(time.Second, 10)
			t.run(time.Second, 0)
			t.sent, t.messages = 0, 0
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%perStep == 0 {
					t.step(perStep)
					t.run(time.Second/time.Duration(load.perSecond)-storyStep, 0)
				}
			}
			b.ReportMetric(float64(t.sent)/float64(b.N), "frames/op")
			b.ReportMetric(float64(t.messages)/float64(b.N), "messages/op")
			if t.run(time.Second, 0); t.saved != int(t.seq) {
				b.Fatalf("%d of %d writes were saved", t.saved, t.seq)
			}
		})
	}
}
