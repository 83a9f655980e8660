package backup

import (
	"context"
	"net"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestEveryShardIsToldWhyItsCellHasNoMap(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	r, err := newReader(Source{Cluster: commandtest.NewCluster(2), Seeds: []string{silent.Addr().String()}}, 0)
	must(t, err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, first := r.locate(ended, r.cellOf(0), 0)
	if _, second := r.locate(ended, r.cellOf(1), 1); first == nil || second == nil {
		t.Errorf("the first was told %v, and the second %v", first, second)
	}
}
