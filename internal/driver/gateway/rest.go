package gateway

import (
	"sync/atomic"
	"time"
)

// rest spares looks a system call for most commands. A close may hide behind a backlog, so a look asks the kernel how much input
// each connection has that got any. But a connection that holds no command can start none before its next read, and that read
// shows the backlog anyway. So a look only notes that it has passed the connection over. It is safe for concurrent use.
type rest struct {
	// state is awake, resting, or when a look first passed it over, which is above zero.
	state atomic.Int64
}

const (
	awake   = 0
	resting = -1
)

// begin is for a connection that holds no command, and awaits input.
func (r *rest) begin() { r.state.CompareAndSwap(awake, resting) }

// passOver reports whether a look may leave the connection's backlog to its next read.
func (r *rest) passOver(now time.Duration) bool {
	return r.state.CompareAndSwap(resting, int64(now)) || r.state.Load() > 0
}

// end must come before each read. It returns when a look first passed the connection over, or zero.
func (r *rest) end() time.Duration { return time.Duration(max(r.state.Swap(awake), 0)) }
