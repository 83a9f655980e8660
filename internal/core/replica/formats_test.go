package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// A node sets damaged data aside. If it did that to a later release's, going back a release would erase a fleet.
func TestALaterFormatRefusesToStartAndIsNoDamage(t *testing.T) {
	n := startLoneNode(t, 1, nil, nil)
	state := n.Replica(0).state
	laterState := state
	laterState.Format++
	laterEntry := &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Data: append(entry.AppendTime(nil, 5), 100, 7)}
	for what, c := range map[string]struct {
		state any
		log   []disk.LogRecord
	}{
		"state":                  {&laterState, nil},
		"state of another shape": {map[string]any{"Format": laterState.Format, "Config": "text"}, nil},
		"entry":                  {&state, []disk.LogRecord{{Life: state.Life, Hard: state.Hard, PrevTerm: 1, Entries: []*raftpb.Entry{laterEntry}}}},
	} {
		err := NewHost(n.Env, time.Second).Open(disk.Contents{States: map[cluster.ShardID][]byte{0: codec.Marshal(c.state)}, Log: c.log})
		if err == nil || errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), "run a newer release") {
			t.Errorf("a later %s: %v", what, err)
		}
	}
}
