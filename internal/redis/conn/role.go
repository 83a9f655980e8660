package conn

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A cluster that follows another store, or has been cut over to one, is no master. Its shards refuse what they must (command/door.go).
// A gateway only passes on a connection's READONLY, and tells the role to those who ask.

const (
	// roleLife is how long a gateway goes by the role that it last found.
	roleLife = time.Second
	// roleWait is how long a command waits for a shard to tell the role. It then gets the last one that was found.
	roleWait = 250 * time.Millisecond
)

// knownRole is what a gateway has last found.
type knownRole struct {
	replica atomic.Bool
	// askAt is when it asks again, and asked counts its questions, which go to each shard in turn.
	askAt atomic.Int64
	asked atomic.Uint64
}

func (r *knownRole) String() string {
	if r.replica.Load() {
		return "slave"
	}
	return "master"
}

// withRole answers a command that tells the role. It first asks a shard, if that is due.
func (c *session) withRole(args command.Args, answer func() []byte) ([]byte, error) {
	s := c.shared
	if c.pipe.now < time.Duration(s.role.askAt.Load()) {
		return answer(), nil
	}
	return c.answerBy(op{hash: noKeys}, args, func(call Caller, _ time.Duration) ([]byte, error) {
		s.askRoleIfDue(call)
		return answer(), nil
	})
}

func (s *Shared) askRoleIfDue(call Caller) {
	now, due := s.Mono(), s.role.askAt.Load()
	if int64(now) < due || !s.role.askAt.CompareAndSwap(due, int64(now+roleLife)) {
		return
	}
	const stride = 0x9e3779b97f4a7c15 // which spreads the questions evenly over the hashes
	to := cluster.Point(s.role.asked.Add(stride))
	result := call(router.Call{To: to, Deadline: now + roleWait, Body: command.AskRoleBody()})
	if result.Err == nil {
		_, err := command.Reply(result.Body)
		s.role.replica.Store(errors.Is(err, resp.Error(command.ErrStale)))
	}
}

func (c *session) role(args command.Args) ([]byte, error) {
	role := &c.shared.role
	return c.withRole(args, func() []byte { return command.AppendRole(nil, role.replica.Load()) })
}

// readOnly is READONLY or READWRITE.
func (c *session) readOnly(args command.Args) ([]byte, error) {
	c.staleReads = command.Is(args[0], "readonly")
	return okReply, nil
}

// staleFlag returns what to add to the protocol of a body, whose reads may be stale or not.
func (s *Shared) staleFlag(stale bool) resp.Proto {
	if stale && s.Backend.Format() >= cluster.Format9 {
		return command.StaleReads
	}
	return 0
}

// allowingStale returns a Caller whose reads a cluster that follows will answer.
func (s *Shared) allowingStale(call Caller) Caller {
	return func(q router.Call) router.Result {
		command.AddToProto(q.Body, s.staleFlag(true))
		return call(q)
	}
}
