package provider

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func TestSlowDiskTimes(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		DiskSlowness
		// Operations begin and may go on at these times, in turn.
		times []time.Duration
	}{
		{DiskSlowness{}, []time.Duration{5, 5}},
		{DiskSlowness{Delay: 2 * ms}, []time.Duration{5, 7, 5, 7}},
		{DiskSlowness{IOPS: 100}, []time.Duration{5, 15, 6, 25, 90, 100}},
		{DiskSlowness{Pause: 100 * ms}, []time.Duration{5, 100, 150, 150, 299, 300}},
		{DiskSlowness{Pause: 100 * ms, Every: time.Second}, []time.Duration{299, 299, 1001, 1100}},
	} {
		var d slowDisk
		start := time.Now()
		d.set(c.DiskSlowness, start)
		for i := 0; i < len(c.times); i += 2 {
			if got := d.admit(start.Add(c.times[i] * ms)).Sub(start); got != c.times[i+1]*ms {
				t.Errorf("%+v: an operation at %s went on at %s", c.DiskSlowness, c.times[i]*ms, got)
			}
		}
	}
}

func TestSlowDiskHoldsReadsAndSyncs(t *testing.T) {
	const delay = 50 * time.Millisecond
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	must(t, err)
	defer file.Close()
	_, err = file.WriteString("x")
	must(t, err)
	var d slowDisk
	ended := make(chan struct{})
	defer close(ended)
	runtime.LockOSThread() // the filter ends with this test's thread
	if err := d.intercept(ended); err != nil {
		t.Skip(err)
	}
	d.set(DiskSlowness{Delay: delay}, time.Now())
	start, got := time.Now(), make([]byte, 1)
	_, err = file.ReadAt(got, 0)
	must(t, err)
	must(t, file.Sync())
	if took := time.Since(start); took < 2*delay || got[0] != 'x' {
		t.Errorf("a read of %q and a sync took %s", got, took)
	}
}
