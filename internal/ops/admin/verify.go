package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// verified are the copies that one recovery has had read through, by node.
type verified map[cluster.NodeID][]cluster.ShardID

// add takes in the copies that some repairs would rebuild from or discard, and returns those that are new.
func (v *verified) add(repairs []Repair) verified {
	if *v == nil {
		*v = verified{}
	}
	fresh := verified{}
	for _, r := range repairs {
		nodes := r.Discards
		if r.Loss != AllLost && !r.Unborn {
			nodes = append(slices.Clip(nodes), r.Node)
		}
		for _, node := range nodes {
			if !slices.Contains((*v)[node], r.Shard()) {
				(*v)[node], fresh[node] = append((*v)[node], r.Shard()), append(fresh[node], r.Shard())
			}
		}
	}
	return fresh
}

// verify waits for as long as the nodes say that they are reading or mending.
func (c *Client) verify(ctx context.Context, cell *cellRecovery, wanted verified) error {
	s, err := c.open(cell.spec.ID)
	if err != nil {
		return err
	}
	defer s.close()
	token, began, heard := rand.Uint64(), time.Now(), map[cluster.NodeID]time.Time{}
	for told := false; len(wanted) > 0; {
		if !told && cell.reading != nil && time.Since(began) > c.timeout {
			cell.reading(cell.cell)
			told = true
		}
		for _, m := range cell.answering {
			if wanted[m.ID] != nil && min(time.Since(began), time.Since(heard[m.ID])) > commandTimeouts*c.timeout {
				return fmt.Errorf("have %s read its copies: %w. If its disk is full or hung, mend that, or stop its node and give it up too", Label(&m), errNoAnswer)
			} else if wanted[m.ID] != nil {
				s.send(m.Contact(), &wire.Inspect{Verify: wanted[m.ID], Token: token})
			}
		}
		if err := s.listen(ctx, quickResend, func(from cluster.NodeID, reply wire.Control) bool {
			if answer, ok := reply.(*wire.Inspection); ok && answer.Verifying {
				heard[from] = time.Now()
			} else if ok {
				delete(wanted, from)
			}
			return len(wanted) == 0
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkRebuilt fails if a copy has gone bad since a shard was rebuilt from it. It leads, so no plan has that shard, but it can gain no voter.
func (cell *cellRecovery) checkRebuilt() (err error) {
	for i, s := range cell.survivors {
		for _, r := range s.Replicas {
			if r.Unreadable && r.Replica == r.Config.Recovery() && r.Config.Voters(cluster.Incoming) == 1 {
				err = errors.Join(err, fmt.Errorf("%s was rebuilt on %s, whose copy has a bad block and cannot be passed on: "+
					"save that node's data directory, stop it, and run this again to give it up too", ShardLabel(r.Shard), Label(&cell.answering[i])))
			}
		}
	}
	return err
}
