package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A master takes whoever sends PSYNC for a replica. This file keeps that from harming the source.

const (
	// valkeyVersion is the release whose snapshots a Valkey is asked for. An older kind cannot hold fields that expire.
	valkeyVersion = "9.0.0"
	// bystanderVersion is the last release for which a Valkey does not wait before it changes a slot.
	bystanderVersion = "7.2.0"
)

// ErrCounted means that following would weaken or hinder the source, and the operator has not allowed for that.
var ErrCounted = errors.New("the source would count the follower as a replica")

// checkHarmless returns an ErrCounted if a link to a master would do harm, or may.
func (f *Follower) checkHarmless(master *server) error {
	if f.Events || f.Counted {
		return nil
	}
	err := f.checkGuard(master)
	if err == nil {
		_, err = master.mustMute()
	}
	if err != nil && !errors.Is(err, errLink) && !errors.Is(err, ErrCounted) {
		return fmt.Errorf("%w: %w", ErrCounted, err)
	}
	return err
}

// checkGuard returns an ErrCounted if a master takes writes only while it has replicas. No reader of its stream can stay out of that count.
func (f *Follower) checkGuard(master *server) error {
	if f.Events || f.Counted || !master.guarded {
		return nil
	}
	own, _, err := master.guard()
	if own > 0 {
		return fmt.Errorf("%w, so %s could take writes with fewer than its %s %d", ErrCounted, master.addr, fenceSetting, own)
	}
	return err
}

// keepAlive acknowledges nothing, so that the master never counts this process for WAIT, or chooses it for FAILOVER.
// With mute it first takes back its version. That must get no reply, or the master would drop the link.
func (s *server) keepAlive(ctx context.Context, mute bool) {
	if mute {
		_ = s.send(resp.AppendCommand(resp.AppendCommand(nil, "CLIENT", "REPLY", "SKIP"), "REPLCONF", "version", bystanderVersion)) // the next fails too
	}
	for s.send(resp.AppendCommand(nil, "REPLCONF", "ACK", "0")) == nil {
		if pause(ctx, watchPause) != nil {
			return
		}
	}
}

// mustMute reports whether CLUSTER SETSLOT would wait for the follower, unless keepAlive would be refused. It must come before PSYNC.
func (s *server) mustMute() (bool, error) {
	if !s.clustered || !s.valkey {
		return false, nil
	}
	_, err := s.do("CLIENT", "REPLY", "ON")
	return err == nil, err
}
