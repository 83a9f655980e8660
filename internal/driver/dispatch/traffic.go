package dispatch

import "github.com/spotkv/spotkv/internal/base/wire"

// Traffic is a monitor.Traffic. A nil dispatcher has sent nothing.
func (d *Dispatcher) Traffic() (counters *wire.Counters, dials uint64) {
	if d == nil {
		return nil, 0
	}
	return d.router.Sent(), d.network.Dials()
}
