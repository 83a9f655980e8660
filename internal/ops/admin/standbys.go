package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// standbyPools is how many spot pools a cell needs for standbys.
const standbyPools = cluster.ReplicationFactor + 1

// StandbyOutlook says how many standbys to expect. ShardCounts says how many are ready.
type StandbyOutlook struct {
	// StandbysOn is false if they are turned off in every cell that answered.
	StandbysOn bool `json:"standbys_on"`
	// StandbysWanted counts the shards of the cells that have them on, and have six spot pools.
	StandbysWanted int `json:"standbys_wanted"`
	// StandbysNote says why some shards will stay without one. If it is empty, those that are missing will come.
	StandbysNote string `json:"standbys_note,omitempty"`
	// StandbyWaits says what holds up those that the planners are not building now.
	StandbyWaits []wire.Wait `json:"standby_waits,omitempty"`
}

func outlookOf(cell *wire.CellStatus) StandbyOutlook {
	pools, replica := map[cluster.PoolID]bool{}, meanReplica(cell.Machines)
	crowded := false
	for i := range cell.Machines {
		m := &cell.Machines[i]
		if stayingSpot(m) {
			pools[m.Pool] = true
			crowded = crowded || m.Full || (m.Room != 0 && float64(m.Bytes) > standbySpace(float64(m.Bytes+m.Room), replica))
		}
	}
	needed := standbyPools
	if cell.Shards.Anchored > 0 && cell.Shards.Anchored == cell.Shards.Total {
		needed--
	}
	switch {
	case cell.NoStandbys:
		return StandbyOutlook{StandbysNote: "they are off, until `spotkv standbys on`"}
	case len(pools) < needed:
		return StandbyOutlook{StandbysOn: true, StandbysNote: fmt.Sprintf("they need %d spot pools, and %d have machines that are staying", needed, len(pools))}
	}
	outlook := StandbyOutlook{StandbysOn: true, StandbysWanted: cell.Shards.Total, StandbyWaits: cell.StandbyWaits}
	switch {
	case cell.Shards.Standbys == cell.Shards.Total:
	case crowded:
		outlook.StandbysNote = fmt.Sprintf("some machines have no room, since they take standbys only up to %.0f%% of their space", 100*cluster.StandbyFill)
	case lopsided(cell.Machines):
		outlook.StandbysNote = fmt.Sprintf("some pools are too small, since a machine takes standbys only up to %g times the mean", cluster.SpreadCeiling)
	}
	return outlook
}

// lopsided reports whether a spot machine has reached the ceiling, in replicas or in bytes. The planner goes by a sum of both.
func lopsided(machines []wire.MachineStatus) bool {
	var count, replicas, bytes, mostReplicas, mostBytes float64
	for i := range machines {
		if m := &machines[i]; stayingSpot(m) {
			count, replicas, bytes = count+1, replicas+float64(m.Replicas), bytes+float64(m.Bytes)
			mostReplicas, mostBytes = max(mostReplicas, float64(m.Replicas)), max(mostBytes, float64(m.Bytes))
		}
	}
	return count*max(mostReplicas/max(replicas, 1), mostBytes/max(bytes, 1)) >= cluster.SpreadCeiling
}

// mergeOutlooks keeps the first cell's note, and names that cell unless all say the same.
func mergeOutlooks(cells []CellStatus) (all StandbyOutlook) {
	for _, cell := range cells {
		all.StandbysOn = all.StandbysOn || cell.StandbysOn
		all.StandbysWanted += cell.StandbysWanted
		for _, wait := range cell.StandbyWaits {
			if i := slices.IndexFunc(all.StandbyWaits, func(w wire.Wait) bool { return w.Why == wait.Why }); i >= 0 {
				all.StandbyWaits[i].Shards += wait.Shards
			} else {
				all.StandbyWaits = append(all.StandbyWaits, wait)
			}
		}
		if all.StandbysNote == "" && cell.StandbysNote != "" {
			all.StandbysNote = cell.StandbysNote
			if slices.ContainsFunc(cells, func(c CellStatus) bool { return c.StandbysNote != cell.StandbysNote }) {
				all.StandbysNote = fmt.Sprintf("in cell %d %s", cell.Cell, cell.StandbysNote)
			}
		}
	}
	return all
}

// standbySpace returns the bytes up to which a machine with some space is sure to take standbys. The
// planner wants room for the new one and the largest shard, and the mean replica stands in for both.
func standbySpace(space, replica float64) float64 { return cluster.StandbyFill*space - 2*replica }

// StandbysText says how many standbys are ready, and why the rest will not come or are not on their way yet.
func (s *Status) StandbysText() string {
	text := fmt.Sprintf("%d of %d shards have a standby ready", s.Shards.Standbys, s.Shards.Total)
	if s.StandbysNote != "" {
		return text + ": " + s.StandbysNote
	}
	for _, wait := range s.StandbyWaits {
		text += fmt.Sprintf("; %d %s", wait.Shards, wait.Why)
	}
	return text
}

// SetStandbys turns the standbys of every cell on or off. It tells no cell unless all answer.
func (c *Client) SetStandbys(ctx context.Context, on bool) error {
	status, err := c.status(ctx, fully)
	if err != nil {
		return err
	}
	return c.tellPlanners(ctx, status, &wire.SetStandbys{On: on})
}

func (c *Client) tellPlanners(ctx context.Context, status *Status, order wire.Control) error {
	if status.anyCellSilent() || slices.ContainsFunc(status.Cells, status.cutOff) {
		return errors.New("some cell, or most of one, does not answer: see `spotkv status`")
	}
	for told, cell := range status.Cells {
		if cell.Planner == 0 { // it is vacant
			continue
		}
		planner, err := status.plannerOf(cell)
		if err != nil {
			return err
		}
		if err := c.tellPlanner(ctx, status, planner, order); err != nil {
			return fmt.Errorf("tell cell %d, after %d others were told: %w", cell.Cell, told, err)
		}
	}
	return nil
}

func (s *Status) plannerOf(cell CellStatus) (*cluster.Machine, error) {
	at := slices.IndexFunc(s.Machines, func(m wire.MachineStatus) bool { return m.ID == cell.Planner })
	if at < 0 {
		return nil, fmt.Errorf("the planner of cell %d is not among its machines: try again", cell.Cell)
	}
	return &s.Machines[at].Machine, nil
}

// tellPlanner goes through other machines too if the planner is slow to answer.
func (c *Client) tellPlanner(ctx context.Context, status *Status, planner *cluster.Machine, order wire.Control) error {
	s, err := c.open(status.Spec.ID)
	if err != nil {
		return err
	}
	defer s.close()
	var done *wire.Done
	began := time.Now()
	if err := s.converse(ctx, commandTimeouts*c.timeout, c.timeout/10, func() {
		if s.send(planner.Contact(), order); time.Since(began) > c.timeout/3 {
			s.sendThrough(status.neighbours(planner), planner.ID, order)
		}
	}, func(from cluster.NodeID, reply wire.Control) bool {
		done, _ = reply.(*wire.Done)
		return done != nil && from == planner.ID
	}); err != nil {
		return err
	}
	return refusal(done)
}
