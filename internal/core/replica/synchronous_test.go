package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestWritesGoAroundAStoppedVoterAtNoCost(t *testing.T) {
	team := newTeam(t, 1, 1)
	const steps = 20
	cost := func() (frames, waiting int) {
		before := team.sent
		team.run(steps*storyStep, 1)
		return team.sent - before, int(team.seq) - team.saved
	}
	team.run(time.Second, 1)
	calmFrames, calmWaiting := cost()
	term, stopped := team.members[0].Replica(0).Term(), team.members[1]

	stopped.stopped = true
	team.run(20*storyStep, 1)
	if frames, waiting := cost(); frames > calmFrames+steps/2 || waiting > calmWaiting {
		t.Errorf("%d frames were sent and %d writes wait, for %d and %d in the calm", frames, waiting, calmFrames, calmWaiting)
	}

	stopped.stopped = false
	team.run(5*storyStep, 1)
	team.members[4].stopped = true // its stand-in
	if _, waiting := cost(); waiting > calmWaiting || team.members[0].replication.Late(team.members[0].Roster.Get(stopped.self().ID)) || team.members[0].Replica(0).Term() != term {
		t.Errorf("it is not back in its team: %d writes wait", waiting)
	}
}

func TestWritesGoAroundAVoterWhoseRoundTripsLag(t *testing.T) {
	team := newTeam(t, 1, 1)
	prompt := map[cluster.NodeID]bool{}
	team.spy = func(f *wire.Frame) {
		for _, m := range f.Shard {
			prompt[f.To] = prompt[f.To] || (m.Kind == wire.Append && !m.Leisurely)
		}
	}
	leader := team.members[0].Roster
	writeWithTrip := func(toSecond cluster.Millis) {
		for range 200 {
			clear(prompt)
			for id, trip := range map[cluster.NodeID]cluster.Millis{2: toSecond, 3: 1, 4: 1, 5: 1} {
				wall := storyEpoch.Add(team.now)
				leader.Time(leader.Get(id), &wire.Frame{Header: wire.Header{Wall: wall, Echo: wire.EchoOf(trip)}}, wall)
			}
			team.step(1)
		}
	}
	writeWithTrip(15)
	if prompt[2] || !prompt[3] || !prompt[5] {
		t.Errorf("while node 2 lags, a write goes at once to %v", prompt)
	}
	writeWithTrip(1)
	if !prompt[2] || !prompt[3] || prompt[5] {
		t.Errorf("afterwards, a write goes at once to %v", prompt)
	}
}

func TestLazyMembersSpeakOnlyWithinTheirZonesAndSeldom(t *testing.T) {
	team := newTeam(t, 300, 1)
	frames := 0
	team.spy = func(f *wire.Frame) {
		routine := slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool {
			return m.Kind == wire.Append || m.Kind == wire.AppendReply || m.Kind == wire.Committed
		})
		if routine && max(f.From, f.To) > 3 {
			if frames++; f.From%3 != f.To%3 {
				t.Fatalf("%d sent %d %+v", f.From, f.To, f.Shard)
			}
		}
	}
	team.run(time.Second, 1)
	if team.run(time.Second, 0); frames > team.saved/8 {
		t.Errorf("the lazy copies of %d writes took %d frames", team.saved, frames)
	}
	for _, m := range team.members {
		for _, r := range m.Replicas() {
			if l := team.leaderOf(r.shard).Replica(r.shard).leader; r.Applied() != l.last || l.follower(r.ID()).Match != l.last {
				t.Fatalf("%v is behind %v", r, l)
			}
		}
	}
}
