package replica

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestNoRowsGoToABackupByAnOlderProgram(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	host := w.machines[0].host
	for _, c := range []struct {
		format, reads cluster.Format
		refused       bool
	}{{cluster.Format8, cluster.Format7, true}, {cluster.Format7, 0, true}, {cluster.Format7, cluster.Format7, false}} {
		host.Format = c.format
		if _, err := host.OpenSnapshot(&wire.SnapshotRequest{Class: wire.Backup, Cut: 7, Reads: c.reads}); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
