package threads

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestLongWorkOnOneProcessorLetsPacketsIn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	defer out.Close()
	var heard atomic.Int32
	go func() {
		for b := make([]byte, 1); ; heard.Add(1) {
			if _, err := in.Read(b); err != nil {
				return
			}
		}
	}()
	for sent := int32(1); sent <= 100; sent++ {
		if _, err := out.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		// Go's scheduler now and then takes up the yielding goroutine again out of turn.
		for yields := 0; heard.Load() < sent; yields++ {
			if yields == 10 {
				t.Fatalf("packet %d has waited through %d yields", sent, yields)
			}
			Yield()
		}
	}
}
