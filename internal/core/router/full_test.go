package router

import (
	"errors"
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestARefusalSaysWhetherADiskWasFull(t *testing.T) {
	for _, status := range []wire.Status{wire.Full, wire.Parked} {
		w := pollWorld(t)
		w.script(status)
		write, _ := w.on(ownTag, true, "write")
		w.run(DefaultHold)
		if cause, ok := errors.AsType[*Error](write.Err); !ok || cause.Full != (status == wire.Full) {
			t.Errorf("status %v gave %+v", status, write.Err)
		}
	}
}
