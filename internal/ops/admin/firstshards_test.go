package admin

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestASmallClusterBeginsWithFewShardsOnlyIfTheySplit(t *testing.T) {
	for _, tt := range []struct {
		options  InitOptions
		machines int
		want     uint32
	}{
		{InitOptions{Growth: cluster.DefaultGrowth}, 0, 20},
		{InitOptions{Growth: cluster.DefaultGrowth}, 11, 44},
		{InitOptions{Growth: cluster.DefaultGrowth}, 16, 256},
		{InitOptions{Growth: cluster.DefaultGrowth}, 55, 880},
		{InitOptions{Growth: cluster.DefaultGrowth, Shards: 300}, 11, 300},
		{InitOptions{}, 11, 256},
	} {
		got := tt.options.specFor(1, tt.machines).Shards
		if got != tt.want {
			t.Errorf("%d machines with %+v get %d shards, want %d", tt.machines, tt.options, got, tt.want)
		}
	}
}
