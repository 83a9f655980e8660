package boat

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	sm "github.com/lni/dragonboat/v4/statemachine"
)

const (
	requestTimeout = 5 * time.Second
	// retryGap is the wait after Dragonboat has dropped a request unapplied.
	retryGap = time.Millisecond
)

// Tuning is the settings that are worth trying on a new kind of machine.
type Tuning struct {
	Workers         uint64 `default:"16" help:"Dragonboat's Raft workers on each host, each with a log of its own."`
	SnapshotEntries uint64 `default:"50000" help:"How many of a shard's entries Dragonboat applies between snapshots."`
}

// Host is the process that runs one NodeHost.
type Host struct {
	Tuning
	Index int
	Dir   string
	Redis string
	Raft  []string `help:"Every host's address."`

	raft     *dragonboat.NodeHost
	rows     *pebble.DB
	sessions [Shards]*client.Session
	// gates let a leadership transfer wait for the requests under way, which Dragonboat could lose.
	gates [Shards]sync.RWMutex
}

// Run serves until the process is killed.
func (h *Host) Run() (err error) {
	for _, name := range []string{"raft", "rsm", "transport", "logdb", "dragonboat", "config", "raftpb", "pebblekv"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	if h.rows, err = openRows(filepath.Join(h.Dir, "rows")); err != nil {
		return err
	}
	expert := config.GetDefaultExpertConfig()
	expert.Engine.ExecShards, expert.LogDB.Shards = h.Workers, h.Workers
	// Each log sets aside this much disk several times over. By default, six hosts would take tens of gigabytes.
	expert.LogDB.KVWriteBufferSize = 256 << 20 / max(h.Workers, 2)
	// Every replica is ticked once in this time, so the true round trip would cost cores.
	h.raft, err = dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir: filepath.Join(h.Dir, "raft"), RTTMillisecond: 200, RaftAddress: h.Raft[h.Index], Expert: expert,
	})
	if err != nil {
		return err
	}
	for shard := range uint64(Shards) {
		h.sessions[shard] = h.raft.GetNoOPSession(raftID(shard))
		if spare(shard) == h.Index {
			continue
		}
		members := map[uint64]dragonboat.Target{}
		for host, addr := range h.Raft {
			if host != spare(shard) {
				members[replicaOn(host)] = addr
			}
		}
		if err := h.start(shard, members); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", h.Redis)
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go h.serve(conn)
		}
	}
	return err
}

func raftID(shard uint64) uint64 { return shard + 1 }

// start starts a founding replica or, without members, a learner.
func (h *Host) start(shard uint64, members map[uint64]dragonboat.Target) error {
	create := func(uint64, uint64) sm.IOnDiskStateMachine { return machine{h.rows, shard} }
	return h.raft.StartOnDiskReplica(members, members == nil, create, config.Config{
		ShardID: raftID(shard), ReplicaID: replicaOn(h.Index), IsNonVoting: members == nil,
		ElectionRTT: 10, HeartbeatRTT: 1, CheckQuorum: true, PreVote: true,
		SnapshotEntries: h.SnapshotEntries, CompactionOverhead: h.SnapshotEntries / 10,
	})
}

// persist repeats a call while Dragonboat says that it did nothing.
func persist(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	for {
		err := call(ctx)
		if ctx.Err() != nil || !errors.Is(err, dragonboat.ErrShardNotReady) && !errors.Is(err, dragonboat.ErrSystemBusy) {
			return err
		}
		time.Sleep(retryGap)
	}
}

// read is linearizable: SyncRead uses ReadIndex.
func (h *Host) read(shard uint64, key []byte) (reply []byte, err error) {
	h.gates[shard].RLock()
	defer h.gates[shard].RUnlock()
	err = persist(func(ctx context.Context) error {
		found, err := h.raft.SyncRead(ctx, raftID(shard), rowKey(shard, key))
		reply, _ = found.([]byte)
		return err
	})
	return reply, err
}

func (h *Host) write(shard uint64, key, value []byte) error {
	h.gates[shard].RLock()
	defer h.gates[shard].RUnlock()
	row := encodeRow(rowKey(shard, key), value)
	return persist(func(ctx context.Context) error {
		_, err := h.raft.SyncPropose(ctx, h.sessions[shard], row)
		return err
	})
}

// lead makes a host the leader of a shard.
func (h *Host) lead(shard uint64, host int) error {
	h.gates[shard].Lock()
	defer h.gates[shard].Unlock()
	var asked time.Time
	return persist(func(context.Context) error {
		leader, _, known, err := h.raft.GetLeaderID(raftID(shard))
		if err != nil || known && leader == replicaOn(host) {
			return err
		}
		if known && time.Since(asked) > time.Second {
			asked, err = time.Now(), h.raft.RequestLeaderTransfer(raftID(shard), replicaOn(host))
		}
		return errors.Join(err, dragonboat.ErrShardNotReady)
	})
}

// step is one of the operator's calls about a shard and a host. It is also the command's name.
type step string

const (
	stepLead    step = "LEAD"
	stepAdd     step = "ADD"
	stepJoin    step = "JOIN"
	stepCatchUp step = "CATCHUP"
	stepPromote step = "PROMOTE"
	stepRemove  step = "REMOVE"
)

func (h *Host) operate(s step, shard uint64, host int) error {
	id, replica := raftID(shard), replicaOn(host)
	switch s {
	case stepLead:
		return h.lead(shard, host)
	case stepAdd:
		return persist(func(ctx context.Context) error {
			return h.raft.SyncRequestAddNonVoting(ctx, id, replica, h.Raft[host], 0)
		})
	case stepJoin:
		return h.start(shard, nil)
	case stepCatchUp:
		// A read succeeds only at a replica that has caught up. A newcomer's first ones can be lost.
		return persist(func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second/2)
			defer cancel()
			_, err := h.raft.SyncRead(ctx, id, rowKey(shard, nil))
			if errors.Is(err, dragonboat.ErrTimeout) {
				return dragonboat.ErrShardNotReady
			}
			return err
		})
	case stepPromote:
		return persist(func(ctx context.Context) error {
			return h.raft.SyncRequestAddReplica(ctx, id, replica, h.Raft[host], 0)
		})
	case stepRemove:
		return persist(func(ctx context.Context) error { return h.raft.SyncRequestDeleteReplica(ctx, id, replica, 0) })
	}
	return fmt.Errorf("unknown command %q", s)
}
