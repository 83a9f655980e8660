package cloud

import (
	"context"
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// Memory keeps a few bytes for the next process, until the machine reboots.
type Memory interface {
	Load() []byte
	Store([]byte)
}

// backdater counts a notice that names no time from the last poll that showed none. It may
// have come just after that, however long the service was silent or the process was down.
type backdater struct {
	Provider
	memory Memory
	uptime func() time.Duration
	// calm is the uptime at which that poll began, or zero.
	calm time.Duration
}

// Backdated returns a provider whose untimed notices never end later than the real ones. The memory may be nil.
func Backdated(provider Provider, memory Memory) Provider { return backdated(provider, memory, uptime) }

func backdated(provider Provider, memory Memory, uptime func() time.Duration) Provider {
	b := &backdater{Provider: provider, memory: memory, uptime: uptime}
	if memory != nil {
		calm, _ := binary.Varint(memory.Load())
		b.calm = time.Duration(calm)
	}
	return b
}

func (b *backdater) Poll(ctx context.Context, last Word) (Word, error) {
	began := b.uptime()
	word, err := b.Provider.Poll(ctx, last)
	switch {
	case word.Untimed && !last.Doomed && b.calm != 0:
		// A provider allows for the usual time between two polls.
		word.Deadline = word.Deadline.Add(-max(b.uptime()-b.calm-pollInterval, 0))
	case !word.Doomed && err == nil:
		if b.calm = began; b.memory != nil {
			b.memory.Store(binary.AppendVarint(nil, int64(began)))
		}
	}
	return word, err
}

// uptime reads a clock that all of the machine's processes share, and that nobody sets. It is zero if there is none.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return time.Duration(now.Nano())
}
