package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Stamps are made of indexes, and the lost machines may have gone far beyond the survivor.
func TestARebuiltLogUsesNoIndexOfALostWrite(t *testing.T) {
	const lostWrites = 10_000
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	h := w.machine("1").host
	facts := h.Replica(0).Facts()
	order := &wire.Rebuild{Replica: facts, Term: facts.Term, Version: facts.Config.Version, NextID: facts.Config.NextID}
	var err error
	w.runUntil(time.Second, func() bool { err = h.Rebuild(order); return !errors.Is(err, ErrRebuilding) })
	if last := h.Replica(0).Facts().LastIndex; err != nil || last < facts.LastIndex+lostWrites {
		t.Errorf("the log goes on from %d, where the survivor's ended at %d: %v", last, facts.LastIndex, err)
	}
}
