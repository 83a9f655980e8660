package scripttest

import (
	"runtime/metrics"
	"syscall"
	"testing"
	"time"
)

func spent() (cpu time.Duration, bytes uint64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return time.Duration(usage.Utime.Nano()), sample[0].Value.Uint64()
}

// Within fails a fuzz test if body takes more CPU time or allocates more than
// that. Both are the whole process's, so body is blamed only if it does so thrice.
func Within(t *testing.T, maxCPU time.Duration, maxBytes uint64, body func()) {
	t.Helper()
	for try := 1; ; try++ {
		cpuBefore, bytesBefore := spent()
		body()
		cpu, bytes := spent()
		if cpu, bytes = cpu-cpuBefore, bytes-bytesBefore; cpu <= maxCPU && bytes <= maxBytes {
			return
		} else if try == 3 {
			t.Fatalf("took %v of CPU and allocated %d KiB", cpu, bytes>>10)
		}
	}
}
