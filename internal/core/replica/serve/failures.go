package serve

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
)

// A client's request that fails is over, and its reply says so. A duty is work whose reply nobody reads: a commit, a parcel,
// or a step of the sweep or of a split. One that fails leaves nothing in the shard's log, so it is still to do, and is tried again.

// failureLogPause spaces a node's reports of those.
const failureLogPause = time.Second

// duty names a request that is one, and is otherwise empty.
func (q *request) duty() string {
	switch {
	case q.delivery != nil:
		return "publishing keyspace events"
	case q.step != nil && !q.step.Kind.Locks():
		return "committing a transaction, whose keys stay locked"
	}
	return ""
}

// failed reports whether a duty's call has, and then tells the operator.
func (s *Shard) failed(call *eval.Call, duty string) bool {
	if f := s.front; call.Err != nil && f.now >= f.nextFailureLog {
		f.nextFailureLog = f.now + failureLogPause
		f.Log.Error("a shard's own work has failed, and will be tried again", "shard", s.id, "work", duty, "error", call.Err)
		s.logPanic(call)
	}
	return call.Err != nil
}

func (s *Shard) logPanic(call *eval.Call) {
	if call.Panic != "" {
		s.front.Log.Error("a request failed on a bug", "shard", s.id, "panic", call.Panic)
	}
}
