package threads

import (
	"runtime"
	"testing"
)

func TestLongWorkBeginsOnlyOnManyProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	most.Store(3)
	processors.Store(1)
	defer func() {
		most.Store(0)
		processors.Store(0)
		state = demand{}
	}()
	had := 0
	Beside(func() { had = runtime.GOMAXPROCS(0) })
	if had != 3 {
		t.Fatalf("the work began on %d processors", had)
	}
}
