package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestARebuildShutsTheShardIfItIsTold(t *testing.T) {
	for _, shut := range []bool{false, true} {
		w := newStory(t)
		w.do("cluster", []string{"5", "5"})
		h := w.machine("1").host
		facts := h.Replica(0).Facts()
		order := &wire.Rebuild{Replica: facts, Term: facts.Term, Version: facts.Config.Version, NextID: facts.Config.NextID, Shut: shut}
		var err error
		w.runUntil(time.Second, func() bool { err = h.Rebuild(order); return !errors.Is(err, ErrRebuilding) })
		if err != nil || h.Replica(0).Facts().Shut != shut {
			t.Errorf("want shut to be %t: %v", shut, err)
		}
	}
}
