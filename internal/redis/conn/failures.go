package conn

import (
	"bytes"
	"errors"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The codes of the two replies that report trouble with the cluster. No client
// library acts on them; on TRYAGAIN, go-redis would repeat a whole pipeline.
const (
	notApplied = "NOTAPPLIED "
	unknown    = "UNKNOWN "
)

const (
	errOverloaded resp.Error = notApplied + "the gateway is short of memory"
	errBehind     resp.Error = notApplied + "an earlier command on this key could not be served"
	errStale      resp.Error = notApplied + "the write waited for longer than its hold before the gateway could read it"
	errFenced     resp.Error = notApplied + "a write of another connection on this key has not been settled"
	errResent     resp.Error = unknown + "a client has just given up the same request, which may have applied, so it was not run again"
	errOrphaned   resp.Error = unknown + "the connection was closed first, and the write goes on without it"
	errLeft       resp.Error = notApplied + "the connection was closed first"
)

// failure returns the reply for an error. One that has no code yet is UNKNOWN,
// unless the command is known to have had no effect.
func (s *Shared) failure(err error) []byte {
	coded, ok := errors.AsType[resp.Error](err)
	switch {
	case ok:
	case errors.Is(err, router.ErrNotApplied):
		coded = resp.Error(notApplied + reason(err))
	default:
		coded = resp.Error(unknown + reason(err))
	}
	reply := resp.AppendError(nil, coded)
	for i, code := range [...]string{notApplied, unknown} {
		if hasCode(reply, code) {
			s.failures[i].Add(1)
		}
	}
	return reply
}

func reason(err error) string {
	if routed, ok := errors.AsType[*router.Error](err); ok {
		return routed.Reason
	}
	return err.Error()
}

func hasCode(reply []byte, code string) bool { return bytes.HasPrefix(reply[1:], []byte(code)) }

// readFailure is the error for a command that changes nothing in any case.
func readFailure(err error) error {
	if _, ok := errors.AsType[resp.Error](err); ok {
		return err
	}
	return resp.Error(notApplied + reason(err))
}
