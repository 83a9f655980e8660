package cluster

import "time"

// Millis is a time in milliseconds. It is a cell's running time (see Clock), unless it is said to be a date, which counts from 1970.
type Millis int64

// Add returns the time d after t.
func (t Millis) Add(d time.Duration) Millis { return t + Millis(d.Milliseconds()) }

// Sub returns the time from u to t.
func (t Millis) Sub(u Millis) time.Duration { return time.Duration(t-u) * time.Millisecond }

// Earliest returns the earlier of two times, where zero is never.
func Earliest(a, b Millis) Millis {
	if a == 0 || (b != 0 && b < a) {
		return b
	}
	return a
}

// Now is one reading of a process's clocks. Drivers pass it to the state machines, which never read a clock themselves.
type Now struct {
	// Mono never goes back and is above zero. All timeouts use it.
	Mono time.Duration
	// Wall is the machine's own opinion of the date, and may jump either way.
	Wall Millis
	// Bias turns Mono into the machine's uptime: the hardware's own count, which no time daemon
	// speeds up, with the suspends that the kernel knows of. Only a node needs it.
	Bias time.Duration
	// Tick is for how long the process may have chosen to leave frames and timers waiting. Only a node needs it.
	Tick time.Duration
}

func (n Now) uptime() Millis { return Millis(0).Add(n.Mono + n.Bias) }

// Kernel is what the operating system says of its clocks when a node starts.
type Kernel struct {
	// Boot names this run of the kernel, in which uptimes can be compared. Zero is unknown.
	Boot uint64
	// Synchronized means that a time daemon vouches for the wall clock.
	Synchronized bool
}

// Moment is a reading of a node's Clock, for the shards that it serves.
type Moment struct {
	// Time has surely come, and the date is Lead ahead of it.
	Time, Lead Millis
	// Unsure means that Time may trail by any amount.
	Unsure bool
	// Scales turn Time into that of a shard's lifetimes.
	Scales Scales
	// Wall is the machine's own wall clock.
	Wall Millis
}
