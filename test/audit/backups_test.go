package audit

import (
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Machines crash and pause while backups are taken amid transfers. Each backup that says it is whole must have whole transactions.
func TestBackupsAmidFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes", "5", "--pools", "5")
	b := openBank(t, c.addr)
	stop := keepActing(t, []string{c.addr, c.addr, c.addr}, b.act)
	began := map[string]time.Time{}
	for round, fault := range [][2]string{{"crash", "restart"}, {"pause", "resume"}, {"power-off", "restart"}} {
		var faults sync.WaitGroup
		leader, _, standby := c.sixCopies(round)
		faults.Go(func() {
			time.Sleep(100*time.Millisecond + below(300*time.Millisecond))
			c.do(fault[0], leader, standby)
			briefly()
			c.do(fault[1], leader, standby)
		})
		place := filepath.Join(filepath.Dir(c.dir), fmt.Sprint("backup", round))
		began[place] = time.Now()
		out, err := c.operate("backup", "--to", place, "--parallel", "1")
		t.Logf("%5.1fs the backup has ended", c.now().Seconds())
		if faults.Wait(); err != nil {
			t.Fatalf("backup: %v: %s", err, out)
		}
	}
	stop()
	c.judge(nil)
	b.reconcile(c.addr, time.Now())
	c.end(syscall.SIGTERM)
	for place, at := range began {
		fresh := newCluster(t, "--nodes", "6")
		if out, err := fresh.operate("restore", "--from", place); err != nil {
			t.Fatalf("restore: %v: %s", err, out)
		}
		t.Logf("%s has %d of %d transfers", filepath.Base(place), b.reconcile(fresh.addr, at), len(b.transfers))
		fresh.end(syscall.SIGTERM)
	}
}
