package threads

import (
	"os"
	"runtime"
	"slices"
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
	waits := make([]int, 100)
	for packet := range waits {
		if _, err := out.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for int(heard.Load()) <= packet {
			Yield()
			waits[packet]++
		}
	}
	// Another of Go's threads may take a packet from the kernel and then lose its core, so no single wait has a bound.
	slices.Sort(waits)
	if median := waits[len(waits)/2]; median > 2 {
		t.Errorf("half of the packets have waited through %d yields or more", median)
	}
	if long := waits[len(waits)*9/10]; long >= 10 {
		t.Errorf("a tenth of the packets have waited through %d yields or more", long)
	}
}
