package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// ErrDataLoss stops a recovery that could lose a saved write without leave to.
var ErrDataLoss = errors.New("a saved write could be missing: wait for the machines to return, unless `recover` has fenced them already, or pass --accept-data-loss")

var errOnlyFenced = errors.New("the lost machines may be fenced already, and then the plan's shards stay down until this is run again")

// ErrDamagedCopies ends a recovery that has spared the damaged copies of some shard.
var ErrDamagedCopies = errors.New("some shards stay down, since their latest copies have bad blocks and rebuilding them would give up the rows in those for good. " +
	"Bring back a machine with a sound copy, unless it was fenced. Or save the survivors' data directories, and pass --discard-damaged")

// ErrFenceBarsCopies ends a recovery that has held back a fence for the sake of a spared shard.
var ErrFenceBarsCopies = errors.New("other shards stay down too, since rebuilding them fences machines that may hold the only sound copies. " +
	"If those will never return, pass --leave-damaged")

// ErrPlanWorsened stops a recovery that would lose more than the plan that it showed.
var ErrPlanWorsened = errors.New("the plan became worse after fencing, so nothing was rebuilt: read it, and run this again if you accept it")

// RecoverOptions says which machines are lost for good.
type RecoverOptions struct {
	// Lost are names, ids or addresses. AllSilent adds every machine that does not answer.
	Lost      []string
	AllSilent bool
	// AcceptDataLoss allows rebuilding a shard that could lack a saved write.
	AcceptDataLoss bool
	// DiscardDamaged allows rebuilding a shard though its last or latest copies have bad blocks.
	DiscardDamaged bool
	// LeaveDamaged allows fencing the other members of such a shard while it stays down.
	LeaveDamaged bool
	// NothingElseRuns is the operator's word that the cluster has not gone on among machines that no survivor knows.
	NothingElseRuns bool
	// SwitchOff, if set, returns nil once a lost machine is off and will stay so. It is called for several at once.
	SwitchOff func(context.Context, cluster.Machine) error
	// AreOff is the operator's word that the lost machines which are not switched off here are off already.
	AreOff bool
	// DryRun stops after the plan.
	DryRun bool
	// Planned, if set, is shown the plan before anything changes.
	Planned func(*Recovery)
	// Reading, if set, is told when a cell's copies take long to read through.
	Reading func(cluster.CellID)
}

// Recovery is what a recovery will do, or did.
type Recovery struct {
	Fenced  []cluster.NodeID
	Repairs []Repair
	// Of the fenced machines, some are switched off first. The rest are taken to be off on the operator's word.
	SwitchOff   []cluster.Machine
	TakenForOff []cluster.NodeID
	// Recreated has the hashes that come back empty: those of whole shards, and of bad blocks.
	Recreated []cluster.HashRange
	// Stranded has the other shards that may drop a confirmed transaction, each with some of its keys.
	Stranded map[cluster.ShardID][]string
	// Spared are the repairs that are left undone, since they would delete damaged copies that matter.
	Spared []Repair
	// Unfenced are the lost machines that are left unfenced for the sake of those shards, which holds up their cells' other repairs.
	Unfenced []cluster.NodeID
	// Names labels the machines.
	Names map[cluster.NodeID]string
}

// Risky reports whether any shard could lack a saved write.
func (r *Recovery) Risky() bool {
	return slices.ContainsFunc(r.Repairs, func(repair Repair) bool { return repair.Loss != NoLoss })
}

// worseThan reports whether some shard could lack a write, or loses all, that did not in an earlier plan.
func (r *Recovery) worseThan(shown *Recovery) bool {
	before := map[cluster.ShardID]Loss{}
	for _, repair := range shown.Repairs {
		before[repair.Shard()] = repair.Loss
	}
	return slices.ContainsFunc(r.Repairs, func(now Repair) bool {
		was := before[now.Shard()]
		return now.Loss > was && (was == NoLoss || now.Loss >= PartLost)
	})
}

// outcome is the error of a plan that leaves shards down.
func (r *Recovery) outcome() error {
	if len(r.Unfenced) > 0 {
		return errors.Join(ErrDamagedCopies, ErrFenceBarsCopies)
	}
	if len(r.Spared) > 0 {
		return ErrDamagedCopies
	}
	return nil
}

// Name labels a machine.
func (r *Recovery) Name(id cluster.NodeID) string {
	if name, ok := r.Names[id]; ok {
		return name
	}
	return id.String()
}

// cellRecovery is one cell's part.
type cellRecovery struct {
	census
	spec   cluster.Spec
	shards Scope
	lost   []cluster.NodeID
	// survivors are the machines that answer, in the same order.
	survivors       []Survivor
	repairs, spared []Repair
	discardDamaged  bool
	// mayBarCopies means that a spared shard does not hold back the fence. Otherwise unfenced are the machines for which it does.
	mayBarCopies bool
	unfenced     []cluster.NodeID
	verified     verified
	reading      func(cluster.CellID)
	// vacant are the addresses at which no twin has answered. Each costs a timeout, so it is asked again only if one was met there.
	vacant []cluster.Contact
	// settings is the result of askSettings.
	settings wire.ReplicaFacts
	// unseen are the cells of this part in which no machine answers, though they may have shards.
	unseen []cluster.CellID
	// endsUpgrade means that a named machine holds up an upgrade until it is fenced.
	endsUpgrade bool
	// fenced means that this run has sent the fence, so that the next plan is carried out.
	fenced bool
}

// Recover rebuilds the shards that cannot elect a leader without the lost
// machines. It is safe to run again after a failure.
func (c *Client) Recover(ctx context.Context, options RecoverOptions) (*Recovery, error) {
	cells, answering, err := c.findLost(ctx, options)
	if err != nil {
		return nil, err
	}
	// A cell without a machine must not hold up the others.
	var unfinished error
	for _, cell := range cells {
		if len(cell.answering) == 0 {
			unfinished = errors.Join(unfinished, errUnseen(cell.cell))
		} else if err := c.inspect(ctx, cell); err != nil {
			return nil, err
		} else if len(cell.unseen) > 0 && len(cell.repairs)+len(cell.spared) > 0 {
			return nil, errUnseen(cell.unseen[0])
		}
		unfinished = errors.Join(unfinished, cell.checkRebuilt())
	}
	mayBeLeftBehind := leftBehind(cells)
	// A cell whose shards all return by themselves is left alone.
	cells = slices.DeleteFunc(cells, func(cell *cellRecovery) bool { return len(cell.repairs)+len(cell.spared) == 0 && !cell.endsUpgrade })
	if len(cells) == 0 && unfinished != nil {
		return nil, unfinished
	}
	for _, cell := range cells {
		if err := cell.checkUnheard(); err != nil {
			return nil, err
		}
	}
	plan := summarize(cells)
	plan.chooseSwitches(cells, answering, options.SwitchOff != nil)
	if plan.Risky() {
		if err := c.findStranded(ctx, plan, cells[0].spec.ID, answering); err != nil {
			return nil, err
		}
	}
	if options.Planned != nil {
		options.Planned(plan)
	}
	if mayBeLeftBehind && !options.NothingElseRuns {
		return plan, ErrLeftBehind
	}
	if options.DryRun {
		return plan, errors.Join(unfinished, plan.outcome())
	}
	if plan.Risky() && !options.AcceptDataLoss {
		return plan, ErrDataLoss
	}
	if len(plan.TakenForOff) > 0 && !options.AreOff {
		return plan, ErrMayBeOn
	}
	settings, err := c.askSettings(ctx, cells, answering)
	if err != nil {
		return plan, err
	}
	if err := plan.switchOff(ctx, options.SwitchOff); err != nil {
		return plan, err
	}
	// Where nothing is rebuilt, the lost machines may yet return with sound copies.
	for _, cell := range cells {
		if cell.onlySpares() {
			continue
		}
		if err := c.fence(ctx, cell); err != nil {
			return plan, errors.Join(err, errOnlyFenced)
		}
	}
	if err := c.addNewcomers(ctx, cells); err != nil {
		return plan, errors.Join(err, errOnlyFenced)
	}
	// Only now can the lost machines no longer add to a survivor's log.
	for _, cell := range cells {
		if cell.onlySpares() {
			continue
		}
		fenced := len(cell.lost)
		cell.fenced, cell.settings = true, settings
		if err := c.inspect(ctx, cell); err != nil {
			return plan, errors.Join(err, errOnlyFenced)
		}
		if len(cell.lost) > fenced {
			return plan, errMembershipChanged(cell.cell)
		}
	}
	shown := plan
	plan = summarize(cells)
	if plan.SwitchOff, plan.TakenForOff, plan.Stranded = shown.SwitchOff, shown.TakenForOff, shown.Stranded; plan.Risky() && !options.AcceptDataLoss {
		return plan, errors.Join(ErrDataLoss, errOnlyFenced)
	}
	if plan.worseThan(shown) {
		return plan, ErrPlanWorsened
	}
	for _, cell := range cells {
		unfinished = errors.Join(unfinished, c.rebuildAll(ctx, cell))
	}
	return plan, errors.Join(unfinished, plan.outcome())
}

// onlySpares reports whether the cell has spared shards, and no reason to fence.
func (cell *cellRecovery) onlySpares() bool {
	return len(cell.spared) > 0 && len(cell.repairs) == 0 && !cell.endsUpgrade
}

// findLost returns the cells to look at, in each of which every machine is a survivor or lost, and the machines of all cells that answer.
func (c *Client) findLost(ctx context.Context, options RecoverOptions) (cells []*cellRecovery, answering []cluster.Machine, err error) {
	if len(options.Lost) == 0 && !options.AllSilent {
		return nil, nil, errors.New("name the lost machines, or pass --all-silent")
	}
	v, err := c.survey(ctx, fully)
	if err != nil {
		return nil, nil, err
	}
	defer v.close()
	all, err := c.awaitCensus(ctx, v)
	if err != nil {
		return nil, nil, err
	}
	for _, word := range options.Lost {
		if err := checkLost(all, word); err != nil {
			return nil, nil, err
		}
	}
	parts, scopes := scopesOf(v.spec, all, v.mingled())
	for i, census := range parts {
		for i := range census.answering { // an older node would leave out facts that the plan rests on
			if err := cluster.BuildFormats.CheckPeer(&census.answering[i], cluster.BuildFormats.Oldest); err != nil {
				return nil, nil, fmt.Errorf("recover with the release that the nodes run: %w", err)
			}
		}
		answering = append(answering, census.answering...)
		cell := &cellRecovery{census: census, spec: v.spec, shards: scopes[i], discardDamaged: options.DiscardDamaged, mayBarCopies: options.LeaveDamaged, reading: options.Reading}
		cell.unseen = census.unseenAmong(all)
		var unnamed []string
		for _, m := range census.quiet {
			idle := m.Gone || m.Fenced
			named := slices.ContainsFunc(options.Lost, func(word string) bool { return called(&m, word) })
			if named && slices.ContainsFunc(census.answering, func(other cluster.Machine) bool { return m.KeepsWayBack(other.Formats.Newest) }) {
				cell.endsUpgrade = true
			}
			if named || (options.AllSilent && !idle) {
				cell.lost = append(cell.lost, m.ID)
			} else if !idle {
				unnamed = append(unnamed, Label(&m))
			}
		}
		switch {
		case len(cell.lost) == 0 && !options.AllSilent:
		case len(unnamed) > 0 && len(census.answering) > 0:
			return nil, nil, fmt.Errorf("these machines do not answer either, and may hold newer copies: %s. Bring them back, or name them too", strings.Join(unnamed, ", "))
		default:
			cells = append(cells, cell)
		}
	}
	return cells, answering, nil
}

// checkLost refuses a name that no quiet machine has. A machine that came back
// with an empty disk answers under its old name, and its past self is still lost.
func checkLost(cells []census, word string) error {
	match := func(m cluster.Machine) bool { return called(&m, word) }
	switch {
	case slices.ContainsFunc(cells, func(c census) bool { return slices.ContainsFunc(c.quiet, match) }):
		return nil
	case slices.ContainsFunc(cells, func(c census) bool { return slices.ContainsFunc(c.answering, match) }):
		return fmt.Errorf("machine %q answers, so it is not lost", word)
	}
	return fmt.Errorf("there is no machine %q. If its whole cell is lost, start new nodes first. Or give addresses, or pass --all-silent", word)
}

// inspect plans a cell's repairs, and goes by no copy that has not been read through.
func (c *Client) inspect(ctx context.Context, cell *cellRecovery) error {
	for {
		if err := c.gather(ctx, cell); err != nil {
			return err
		}
		repairs := Plan(cell.shards, cell.survivors)
		wanted := cell.verified.add(repairs)
		if len(wanted) == 0 {
			cell.adopt(repairs)
			cell.keepSettings()
			return nil
		}
		if err := c.verify(ctx, cell, wanted); err != nil {
			return err
		}
	}
}

// gather asks the survivors what they hold.
func (c *Client) gather(ctx context.Context, cell *cellRecovery) error {
	shards, question := cell.shards, cell.shards.Question()
	question.Binding = cell.fenced
	answers, err := askAll[wire.Inspection](ctx, c, cell.spec.ID, cell.contacts(), commandTimeouts*c.timeout, question)
	if err != nil {
		return fmt.Errorf("inspect cell %d: %w", cell.cell, err)
	}
	var survivors []Survivor
	for _, m := range cell.answering {
		if answers[m.ID] == nil {
			return fmt.Errorf("inspect %s: %w", Label(&m), errNoAnswer)
		}
		survivors = append(survivors, Survivor{m.ID, m.Addr, m.Ailing, *answers[m.ID]})
	}
	twins, err := c.inspectTwins(ctx, cell, shards, survivors)
	if err != nil {
		return fmt.Errorf("inspect the twins in cell %d: %w", cell.cell, err)
	}
	cell.survivors = survivors
	return CheckTwins(shards, survivors, twins)
}

// adopt sorts repairs into those to make and those to leave.
func (cell *cellRecovery) adopt(repairs []Repair) {
	cell.repairs, cell.spared = nil, nil
	for _, repair := range repairs {
		if len(repair.Discards) > 0 && !cell.discardDamaged {
			cell.spared = append(cell.spared, repair)
			continue
		}
		cell.repairs = append(cell.repairs, repair)
		cell.lost = append(cell.lost, repair.Absent...)
	}
	slices.Sort(cell.lost)
	cell.lost = slices.Compact(cell.lost)
	if cell.mayBarCopies || cell.fenced || cell.onlySpares() {
		return
	}
	for _, m := range cell.quiet {
		if !m.Fenced && slices.Contains(cell.lost, m.ID) && slices.ContainsFunc(cell.spared, func(r Repair) bool { return slices.Contains(r.Holders, m.ID) }) {
			cell.unfenced = append(cell.unfenced, m.ID)
			cell.repairs, cell.endsUpgrade = nil, false
		}
	}
}

// inspectTwins asks at each address where a survivor may have a twin. One that does not answer has stopped.
func (c *Client) inspectTwins(ctx context.Context, cell *cellRecovery, shards Scope, survivors []Survivor) (twins []Survivor, err error) {
	leads := slices.DeleteFunc(TwinLeads(shards, survivors), func(lead cluster.Contact) bool {
		met := slices.ContainsFunc(survivors, func(s Survivor) bool { return s.Twin == lead.Addr })
		return !met && slices.Contains(cell.vacant, lead)
	})
	for len(leads) > 0 {
		// A session has one way to each node.
		var round, later []cluster.Contact
		for _, lead := range leads {
			if slices.ContainsFunc(round, func(other cluster.Contact) bool { return other.ID == lead.ID }) {
				later = append(later, lead)
			} else {
				round = append(round, lead)
			}
		}
		answers, err := askAll[wire.Inspection](ctx, c, cell.spec.ID, round, c.timeout, shards.Question())
		if err != nil {
			return nil, err
		}
		for _, lead := range round {
			if answer := answers[lead.ID]; answer != nil {
				twins = append(twins, Survivor{Node: lead.ID, Addr: lead.Addr, Inspection: *answer})
			} else {
				cell.vacant = append(cell.vacant, lead)
			}
		}
		leads = later
	}
	return twins, nil
}

// hasPart reports whether a survivor has a copy of a shard that is to be rebuilt, or is to get one.
// A replica that still waits for its first copy has none, and on a full disk never will.
func (cell *cellRecovery) hasPart(s *Survivor) bool {
	return slices.ContainsFunc(cell.repairs, func(r Repair) bool {
		return r.Node == s.Node || slices.ContainsFunc(s.Replicas, func(facts wire.ReplicaFacts) bool { return facts.Shard == r.Shard() && len(facts.Config.Members) > 0 })
	})
}

// fence has the survivors store the fence. One without a part need not, and hears of it from the others if its disk is full or hung.
func (c *Client) fence(ctx context.Context, cell *cellRecovery) error {
	var asked []cluster.Contact
	for _, s := range cell.survivors {
		if !s.Ailing || cell.hasPart(&s) {
			asked = append(asked, cluster.Contact{ID: s.Node, Addr: s.Addr})
		}
	}
	answers, err := askAll[wire.Done](ctx, c, cell.spec.ID, asked, commandTimeouts*c.timeout, &wire.Fence{Nodes: cell.lost})
	if err != nil {
		return fmt.Errorf("fence in cell %d: %w", cell.cell, err)
	}
	for i := range cell.survivors {
		s := &cell.survivors[i]
		if err := refusal(answers[s.Node]); err != nil && (cell.hasPart(s) || len(answers) == 0) {
			return fmt.Errorf("fence on %s: %w. If its disk is full or hung, mend that, or stop its node and give it up too", Label(&cell.answering[i]), err)
		}
	}
	return nil
}

func (c *Client) rebuild(ctx context.Context, cell *cellRecovery) error {
	repairs := slices.DeleteFunc(slices.Clone(cell.repairs), func(r Repair) bool { return r.Unborn && r.Rebuild.CutUp == nil })
	if len(repairs) == 0 {
		return nil
	}
	s, err := c.open(cell.spec.ID)
	if err != nil {
		return err
	}
	defer s.close()
	contacts, pending := map[cluster.NodeID]cluster.Contact{}, map[cluster.ShardID]*Repair{}
	for _, contact := range cell.contacts() {
		contacts[contact.ID] = contact
	}
	for i := range repairs {
		pending[repairs[i].Shard()] = &repairs[i]
	}
	var failures []error
	err = s.converse(ctx, commandTimeouts*c.timeout, slowResend, func() {
		for _, repair := range pending {
			s.send(contacts[repair.Node], &repair.Rebuild)
		}
	}, func(from cluster.NodeID, reply wire.Control) bool {
		if done, ok := reply.(*wire.Done); ok && pending[done.Shard] != nil && pending[done.Shard].Node == from {
			delete(pending, done.Shard)
			if err := refusal(done); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", ShardLabel(done.Shard), err))
			}
		}
		return len(pending) == 0
	})
	if err = errors.Join(append(failures, err)...); err != nil {
		return fmt.Errorf("%d shards of cell %d are not known to be rebuilt, so run this again: %w", len(pending)+len(failures), cell.cell, err)
	}
	return nil
}

func summarize(cells []*cellRecovery) *Recovery {
	r := &Recovery{Names: map[cluster.NodeID]string{}}
	for _, cell := range cells {
		if !cell.onlySpares() {
			r.Fenced = append(r.Fenced, cell.lost...)
		}
		r.Spared, r.Unfenced = append(r.Spared, cell.spared...), append(r.Unfenced, cell.unfenced...)
		r.Repairs = append(r.Repairs, cell.repairs...)
		for _, repair := range cell.repairs {
			if repair.Loss == AllLost {
				r.Recreated = append(r.Recreated, cell.spec.Hashes(repair.Shard(), repair.Rebuild.Depth))
			}
			r.Recreated = append(r.Recreated, repair.Rebuild.Replica.LostHashes...)
		}
		for _, m := range slices.Concat(cell.answering, cell.quiet) {
			r.Names[m.ID] = Label(&m)
		}
	}
	return r
}
