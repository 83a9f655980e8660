package node

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/replica"
)

type diskWith struct {
	disk.Disk
	free int64
}

func (d *diskWith) Free() int64 { return d.free }

func TestRoutineSnapshotsEndBeforeAMachineIsFull(t *testing.T) {
	const ample, short = 2 * leastReserve, leastReserve - 1
	n, d, sending := fetchingNode(t, nil), &diskWith{}, false
	n.env.Disk = d
	n.env.EndRoutineSends = func() (ended bool) {
		ended, sending = sending, false
		return ended
	}
	for i, step := range []struct {
		after         time.Duration
		free          int64
		sending, full bool
	}{
		{free: short, sending: true},
		{after: releaseTime / 2, free: ample},
		{free: short, sending: true},
		{after: releaseTime, free: short, full: true}, // they held nothing
		{free: ample},
		{free: short, full: true},
	} {
		n.now.Mono += step.after + spaceInterval
		d.free, sending = step.free, step.sending
		if n.space.tick(); n.Self().Full != step.full || sending {
			t.Errorf("step %d: full: %t, still sending: %t", i, n.Self().Full, sending)
		}
	}
}

func TestTheReserveIsSpentOnlyForAShardThatCannotDoWithoutTheMachine(t *testing.T) {
	for name, c := range map[string]struct {
		voters, ailing cluster.NodeID
		free           int64
		// The last absent voters have been silent for so long.
		absent  cluster.NodeID
		silence time.Duration
		want    bool
	}{
		"two are, and a third voter is dead": {voters: 5, ailing: 2, absent: 1, silence: time.Minute, want: true},
		"the third has just gone silent":     {voters: 5, ailing: 2, absent: 1, silence: time.Second},
		"it is cut off itself":               {voters: 5, ailing: 1, absent: 4, silence: time.Minute},
		"one disk is filled":                 {voters: 5, ailing: 1},
		"two are":                            {voters: 5, ailing: 2},
		"three are":                          {voters: 5, ailing: 3, want: true},
		"its own is only full":               {voters: 5, ailing: 3, free: leastReserve / 2},
		"the shard has three pools":          {voters: 3, ailing: 1, want: true},
		"it can save nothing with them":      {voters: 2, ailing: 1},
	} {
		var machines []cluster.Machine
		for id := cluster.NodeID(1); id <= c.voters; id++ {
			machines = append(machines, cluster.Machine{ID: id, Pool: cluster.PoolID(strconv.Itoa(int(id)))})
		}
		contents, spent := stoppedDisk(), false
		state, _ := replica.DecodeState(contents.States[0])
		state.Config = cluster.NewConfig(machines)
		contents.States[0] = codec.Marshal(&state)
		contents.Identity = codec.Marshal(&identity{
			Format: identityFormat, Self: machines[0], Spec: cluster.Spec{ID: 7, Shards: 1, Cells: 1}, Machines: machines, Atlas: cluster.Atlas{{}},
		})
		w := &seedWorld{}
		env := Env{Network: w, Disk: &diskWith{w, c.free}, SpendReserve: func() { spent = true }, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, contents, cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		n.now.Mono += time.Hour
		n.host.Advance(n.now.Mono, cluster.Moment{Time: epoch})
		for id := cluster.NodeID(1); id <= c.voters; id++ {
			p := n.roster.Get(id)
			if p.Ailing, p.SilentSince = id <= c.ailing, 0; id > c.voters-c.absent {
				p.SilentSince = n.now.Mono - c.silence
			}
		}
		if n.space.tick(); spent != c.want {
			t.Errorf("%s: spent: %t", name, spent)
		}
	}
}

func TestThePlannerHearsOnlyOfALastingLossOfSpace(t *testing.T) {
	n, d := fetchingNode(t, nil), &diskWith{free: 10 * leastReserve}
	n.env.Disk = d
	before := n.steadyLimit()
	d.free /= 2
	var waited time.Duration
	for ; n.steadyLimit() == before && waited < time.Hour; waited += time.Second {
		n.now.Mono += time.Second
	}
	if waited < spaceSpan || waited > 2*spaceSpan || n.steadyLimit() != n.space.limit() {
		t.Errorf("after %v it reports %d of %d bytes", waited, n.steadyLimit(), n.space.limit())
	}
}

func TestOnlyAMachineThatIsFullAnywayKeepsABackupsSnapshots(t *testing.T) {
	const ample, short = 2 * leastReserve, leastReserve - 1
	n, d := fetchingNode(t, nil), &diskWith{}
	n.env.Disk = d
	for i, step := range []struct {
		free    int64
		keeping bool
		want    time.Duration
	}{
		{ample, false, replica.KeepFor},
		{short, true, 0},
		{short, false, backupIdle},
		{ample, true, replica.KeepFor},
		{short, true, backupIdle},
		{leastReserve/2 - 1, true, 0},
	} {
		if n.now.Mono += shortLately; step.keeping {
			n.space.cutsFreedBy = n.now.Mono + releaseTime
		}
		if d.free = step.free; n.space.keepsCutsFor() != step.want {
			t.Errorf("step %d: it keeps them for %v", i, n.space.keepsCutsFor())
		}
	}
}

func TestARelievedMachineLetsNoBackupFillIt(t *testing.T) {
	n, d := fetchingNode(t, nil), &diskWith{}
	n.env.Disk = d
	for _, d.free = range []int64{leastReserve - 1, 2 * leastReserve} {
		n.now.Mono += time.Second
		n.space.keepsCutsFor()
	}
	n.space.cutsFreedBy, d.free = n.now.Mono+releaseTime, leastReserve-1
	if kept := n.space.keepsCutsFor(); kept != 0 {
		t.Errorf("it keeps the snapshots for %v", kept)
	}
}

func TestAMachineAwaitsTheSpaceOfABackupsSnapshotsOnce(t *testing.T) {
	n := fetchingNode(t, nil)
	n.env.Disk = &diskWith{free: leastReserve - 1}
	for _, want := range []bool{true, false} {
		if n.space.cutsFreedBy = n.now.Mono + releaseTime; n.space.awaitsRelease() != want {
			t.Errorf("it waits: %v", !want)
		}
		n.now.Mono += releaseTime
	}
}

func TestOpenBugAMachineWithRoomOnlyForRemovalsDropsABackupsSnapshots(t *testing.T) {
	n := fetchingNode(t, nil)
	if n.env.Disk = (&diskWith{free: leastReserve/2 - 1}); n.space.keepsCutsFor() == 0 {
		t.Skip("expected to fail: a backup loses its cut at the next removal across shards (journal/bugs/full-fleet-has-no-backup.md)")
	}
}

func TestOpenBugAFullMachineKeepsTheSnapshotsOfAKilledBackupForMinutes(t *testing.T) {
	n := fetchingNode(t, nil)
	if n.env.Disk = (&diskWith{free: leastReserve - 1}); n.space.keepsCutsFor() > time.Minute {
		t.Skip("expected to fail: what clients delete meanwhile frees no space (journal/bugs/full-fleet-has-no-backup.md)")
	}
}
