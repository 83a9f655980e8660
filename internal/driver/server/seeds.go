package server

import (
	"cmp"
	"context"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// A node that is in no cluster enters the first that welcomes it. So when a cluster first speaks
// to one, its frames wait until every seed has been asked, and only the seeds' cluster is heard.

// maxHeldFrames bounds those that wait. Others are lost, and a node asks again.
const maxHeldFrames = 64

// entrance belongs to the loop.
type entrance struct {
	// held is not empty while the seeds are being asked.
	held []*wire.Frame
	// cluster is that of the seeds when they were last asked. If none was in any, it is the first that spoke.
	cluster cluster.ID
}

// receive gives the node a frame, unless that could take it into a cluster that it was not meant for.
func (l *life) receive(f *wire.Frame) {
	l.node.RefuseOldProgram(f)
	switch e := &l.entrance; {
	case l.node.Spec().ID != 0 || f.Cluster == 0 || f.Cluster == e.cluster:
		l.node.Receive(f)
	case len(e.held) < maxHeldFrames:
		if e.held = append(e.held, f.Keep()); len(e.held) == 1 {
			go l.askSeeds(l.server.config.Node.Seeds)
		}
	}
}

func (l *life) askSeeds(seeds []string) {
	found, err := l.network.ClusterOf(context.Background(), seeds)
	l.loop.Post(func() {
		if err != nil && l.node.Spec().ID == 0 {
			l.err = err
			return
		}
		held := l.entrance.held
		l.entrance = entrance{cluster: cmp.Or(found.Cluster, held[0].Cluster)}
		for _, f := range held {
			if f.Cluster == l.entrance.cluster {
				l.node.Receive(f)
			}
		}
	})
}
