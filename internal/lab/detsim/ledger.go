package detsim

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/wal"
)

// promisedPools is written out here, so that the check cannot follow a change to the product.
const promisedPools = 3

// ledger is the true history of one shard, kept outside its replicas and
// across their restarts.
type ledger struct {
	// configs are those applied anywhere, in order of version.
	configs []cluster.Config
	// sealedUntil is the index that the step reached which applied the end of the last seal.
	sealedUntil uint64
	// votedUntil is, for a former voter, the last index at which it voted.
	votedUntil map[cluster.NodeID]uint64
	// synced has the nodes that ever made an entry durable, and checkpointed
	// the highest applied index that each ever stored.
	synced       map[entryID][]cluster.NodeID
	checkpointed map[cluster.NodeID]uint64

	// rebuilds has the last version before each recovery.
	rebuilds []uint64
	terms    map[position]uint64 // of the applied entries
	applied  map[position]digest
	leaders  map[uint64]*replica.Replica // by term
	ballots  map[ballotID]ballot
	// acked is the latest acknowledged write.
	acked entryID
	// owed has the write that each new member's copy must come with: see custody.go.
	owed map[cluster.ReplicaID]entryID
	// lasted has when each machine's copy last seemed to last, and needed when each node was last removed, told to delete, or given a salvaged copy: see disposal.go.
	lasted map[*machine]time.Duration
	needed map[cluster.NodeID]time.Duration
}

type entryID struct{ index, term uint64 }

// position is a place in a shard's log. A recovery may fork the log.
type position struct {
	rebuilds int
	index    uint64
}

func (l *ledger) position(version, index uint64) position {
	rebuilds, _ := slices.BinarySearch(l.rebuilds, version)
	return position{rebuilds, index}
}

// digest is the state of the first replica seen at an index.
type digest struct {
	rows   uint64
	config []byte
	by     string
}

type ballotID struct {
	term  uint64
	voter cluster.ReplicaID
}

type ballot struct {
	candidate cluster.ReplicaID
	doubtful  bool
}

// sighting is a replica as it was after its node's last step.
type sighting struct {
	replica                *replica.Replica
	applied, term, version uint64
	leads, doubtful        bool
}

func (w *world) ledger(shard cluster.ShardID) *ledger {
	if w.ledgers[shard] == nil {
		w.ledgers[shard] = &ledger{
			votedUntil: map[cluster.NodeID]uint64{}, synced: map[entryID][]cluster.NodeID{}, checkpointed: map[cluster.NodeID]uint64{},
			terms: map[position]uint64{}, applied: map[position]digest{}, leaders: map[uint64]*replica.Replica{}, ballots: map[ballotID]ballot{},
			owed: map[cluster.ReplicaID]entryID{}, lasted: map[*machine]time.Duration{}, needed: map[cluster.NodeID]time.Duration{},
		}
	}
	return w.ledgers[shard]
}

func (l *ledger) newest() *cluster.Config {
	if len(l.configs) == 0 {
		return &cluster.Config{}
	}
	return &l.configs[len(l.configs)-1]
}

func votes(m *cluster.Member) bool { return m != nil && m.Role != cluster.Learner }

func (w *world) recordSynced(m *machine, r *disk.LogRecord) {
	l := w.ledger(r.Shard)
	for _, e := range r.Entries {
		id := entryID{e.GetIndex(), e.GetTerm()}
		l.synced[id] = append(l.synced[id], m.id)
	}
}

func (w *world) stateSynced(m *machine, shard cluster.ShardID, kind changeKind, encoded []byte) {
	state, err := replica.DecodeState(encoded)
	if err != nil {
		fail("a stored state does not decode", "%s shard %s: %v", m.name, shardName(shard), err)
	}
	l := w.ledger(shard)
	w.reachedIf(kind == install && l.newest().Removed(state.Replica), installedAfterRemoval)
	if kind == install && state.Replica == cluster.Salvaged {
		l.needed[m.id] = w.now
	}
	w.witnessTail(m, l, &state)
	l.checkpointed[m.id] = max(l.checkpointed[m.id], state.Applied)
	w.checkArrival(m, l, &state)
}

// checkRestart holds a node that has just opened its disk to doubting it, unless its machine
// has kept a mark and the disk truly has every batch that the last process relied on.
func (w *world) checkRestart(m *machine) {
	for _, r := range m.node.Replicas() {
		if !r.Doubtful() && (!wal.Resumes(m.marks.mark) || m.image.logged < m.marks.reliedOn) {
			w.failInside("a restarted replica trusts its disk", "%s: %v", m.name, r)
		}
	}
}

// observe checks a node after a step.
func (w *world) observe(m *machine) {
	if w.unobserved {
		m.outbound.votes, m.outbound.acks = nil, nil
		return
	}
	replicas := m.node.Replicas()
	w.checkOwners(m, replicas)
	for _, r := range replicas {
		w.observeReplica(m, r)
	}
	// A snapshot can close a replica in the very step in which it votes, so votes are judged while its last sighting stands.
	for i := range m.outbound.votes {
		w.checkVote(m, &m.outbound.votes[i])
	}
	if len(m.replicas) > len(replicas) {
		for _, shard := range w.shards() {
			if s := m.replicas[shard]; s != nil && !slices.Contains(replicas, s.replica) {
				w.tracef(&m.host, shard, "closes replica %d", s.replica.ID())
				delete(m.replicas, shard)
			}
		}
	}
	for _, a := range m.outbound.acks {
		if shard, isWrite := w.traffic.writes[a.request]; isWrite {
			w.checkSaved(m, shard, a.index, w.traffic.empty[a.request])
			w.traffic.acknowledgers[a.request] = m
		}
	}
	m.outbound.votes, m.outbound.acks = m.outbound.votes[:0], m.outbound.acks[:0]
	w.noteNotices(m, replicas)
	w.noteLasting(m)
}

func (w *world) observeReplica(m *machine, r *replica.Replica) {
	s := m.replicas[r.Shard()]
	if s == nil || s.replica != r {
		s = &sighting{replica: r, doubtful: true}
		m.replicas[r.Shard()] = s
	}
	before := *s
	s.applied, s.term, s.version, s.leads = r.Applied(), r.Term(), r.Config().Version, r.Leads()
	s.doubtful = r.Doubtful()
	if *s == before {
		return
	}
	if before.term != s.term || before.version != s.version || before.leads != s.leads || before.doubtful != s.doubtful {
		w.traceReplica(m, r)
	}
	w.reachedIf(before.applied == 0 && r.Hollow(), hollowLeft)
	w.reachedIf(before.applied == 0 && s.doubtful && m.image.States[r.Shard()] == nil, bornDoubtful)
	w.noteDepth(r.Shard(), r.Config().Depth)
	if s.leads && (!before.leads || before.term != s.term) {
		w.checkElection(m, r, before.doubtful)
	}
	if s.version > w.ledger(r.Shard()).newest().Version {
		w.checkConfig(m, r)
	}
	// What a recovery cuts off a shard may be from no log.
	if cutOff := r.ID() == cluster.Salvaged && w.setup.profile == beyond && w.spec.BornAt(r.Shard()) > 0; s.applied != before.applied && !r.Hollow() && !cutOff {
		w.checkAgreement(m, r, before.applied)
	}
}

func (w *world) checkVote(m *machine, vote *wire.ShardMessage) {
	l, id := w.ledger(vote.Shard), ballotID{vote.Term, vote.From}
	s := m.replicas[vote.Shard]
	cast := ballot{vote.To, s == nil || s.doubtful}
	earlier, voted := l.ballots[id]
	switch {
	case !voted:
	case earlier.candidate == cast.candidate:
		cast.doubtful = cast.doubtful && earlier.doubtful
	case !slices.Contains(w.nemesis.everRolledBack, m):
		w.failInside("a replica voted twice in a term", "%s shard %s term %d: for %d and then %d", m.name, shardName(vote.Shard), vote.Term, earlier.candidate, vote.To)
	default:
		// An old disk may forget its vote. Both count, for the check of each election.
		l.ballots[ballotID{vote.Term, ^vote.From}] = earlier
	}
	l.ballots[id] = cast
}

// checkElection recounts the votes that a new leader was sent.
func (w *world) checkElection(m *machine, r *replica.Replica, wasDoubtful bool) {
	l, config, term := w.ledger(r.Shard()), r.Config(), r.Term()
	if other := l.leaders[term]; other != nil && other != r {
		w.failInside("two leaders in one term", "%s: %v\nearlier: %v", m.name, r, other)
	}
	l.leaders[term] = r
	voters := func(doubtful bool) cluster.MemberSet {
		return config.Select(func(member *cluster.Member) bool {
			if member.ID == r.ID() {
				return wasDoubtful == doubtful
			}
			want := ballot{r.ID(), doubtful}
			return l.ballots[ballotID{term, member.ID}] == want || l.ballots[ballotID{term, ^member.ID}] == want
		})
	}
	sure, doubtful := voters(false), voters(true)
	if !config.QuorumDespiteOne(sure, doubtful) {
		w.failInside("a leader was elected without enough sure votes", "%s: %v\nby position in %s: sure %b, doubtful %b", m.name, r, configText(&config), sure, doubtful)
	}
	w.reached["state: election"]++
	if !config.Quorum(sure) && len(l.leaders) > 1 {
		w.reached["state: cold election"]++
	}
	if config.Joint() {
		w.reached["state: election while joint"]++
	}
}

// truePool is the pool that a node's machine counts as, whatever the node says.
func (w *world) truePool(id cluster.NodeID) cluster.PoolID { return w.homes[id].facts.Pool }

func (w *world) checkConfig(m *machine, r *replica.Replica) {
	shard, config := r.Shard(), r.Config()
	for i, a := range config.Members {
		for _, b := range config.Members[:i] {
			if a.Role&b.Role != 0 && w.truePool(a.Node) == w.truePool(b.Node) {
				fail("two voters in one pool", "shard %s: %s", shardName(shard), configText(&config))
			}
		}
	}
	l := w.ledger(shard)
	before := *l.newest()
	for _, member := range before.Members {
		if config.Member(member.ID) == nil {
			l.needed[member.Node] = w.now
		}
		if votes(&member) {
			l.votedUntil[member.Node] = r.Applied()
		}
	}
	if before.Sealed {
		l.sealedUntil = r.Applied()
	}
	w.witnessStandby(l, &before, &config)
	l.configs = append(l.configs, config)
	w.tracef(nil, shard, "CONFIG %s", configText(&config))
	if config.Joint() {
		w.reached["state: joint configuration"]++
	}
	if before.Version > 0 && config.Parked() != before.Parked() {
		w.reached[map[bool]string{true: "state: parked", false: "state: unparked"}[config.Parked()]]++
		if config.Parked() {
			w.checkParking(shard)
		}
	}
	down := w.machinesWhere(func(m *machine) bool { return !m.up() })
	w.reachedIf(len(config.Members) < len(before.Members) && len(w.network.cuts) > 0 && len(down) > 0, removalAmidFaults)
	w.configChanged(m, &before, &config)
}

func (w *world) checkAgreement(m *machine, r *replica.Replica, from uint64) {
	l, applied, version := w.ledger(r.Shard()), r.Applied(), r.Config().Version
	for index := applied; index > from; index-- {
		term, ok := r.EntryTerm(index)
		if !ok {
			break
		}
		if other, seen := l.terms[l.position(version, index)]; seen && other != term {
			w.failInside("replicas applied different entries at one index", "%s has term %d at index %d, and another had term %d: %v", m.name, term, index, other, r)
		}
		l.terms[l.position(version, index)] = term
	}
	d := digest{rows: w.digestRows(m, r), config: codec.Marshal(r.Config()), by: m.name}
	switch first, seen := l.applied[l.position(version, applied)]; {
	case !seen:
		l.applied[l.position(version, applied)] = d
	case first.rows != d.rows:
		w.failInside("replicas hold different rows at one index", "%s differs from %s at index %d: %v", m.name, first.by, applied, r)
	case !bytes.Equal(first.config, d.config):
		w.failInside("replicas hold different configurations at one index", "%s differs from %s at index %d: %v", m.name, first.by, applied, r)
	}
}

func (w *world) digestRows(m *machine, r *replica.Replica) uint64 {
	m.drive.inspected = true
	defer func() { m.drive.inspected = false }()
	return digestOf(r.Rows(), r.Hashes().Span())
}

func digestOf(from rows.Reader, span rows.Span) (sum uint64) {
	from.Scan(span, func(key, value []byte) bool {
		sum = (sum*31+xxhash.Sum64(key))*31 + xxhash.Sum64(value)
		return true
	})
	return sum
}

// checkSaved holds an acknowledgement to the first promise. A fence in a sealed shard holds no client's write, and must be on a majority.
func (w *world) checkSaved(m *machine, shard cluster.ShardID, index uint64, fence bool) {
	l := w.ledger(shard)
	term, known := l.terms[l.position(l.newest().Version, index)]
	if s := m.replicas[shard]; s != nil {
		if own, ok := s.replica.EntryTerm(index); ok {
			term, known = own, true
		}
	}
	holders := l.diskHolders(entryID{index, term})
	// A fence may be answered in the very step that applies the end of the seal.
	if latest := l.configs[max(len(l.configs)-2, 0):]; fence && (l.newest().Sealed || index <= l.sealedUntil) {
		if !slices.ContainsFunc(latest, func(c cluster.Config) bool {
			return c.Quorum(c.Select(func(m *cluster.Member) bool { return slices.Contains(holders, m.Node) }))
		}) {
			fail("a fence was acknowledged before a majority had synced it", "%s shard %s index %d is on %v; %s", m.name, shardName(shard), index, holders, configText(l.newest()))
		}
		return
	}
	var pools []cluster.PoolID
	for _, id := range holders {
		if pool := w.truePool(id); (votes(l.newest().On(id)) || l.votedUntil[id] >= index) && !slices.Contains(pools, pool) {
			pools = append(pools, pool)
		}
	}
	if len(pools) < promisedPools {
		fail("a write was acknowledged before three pools had synced it", "%s shard %s index %d term %d (known: %t) is on %v, whose voters are in %v; %s",
			m.name, shardName(shard), index, term, known, holders, pools, configText(l.newest()))
	}
	if l.newest().Voters(cluster.Incoming) == promisedPools {
		w.reached["state: write saved by three voters"]++
	}
	if index > l.acked.index {
		l.acked = entryID{index, term}
		if s := m.replicas[shard]; s != nil {
			w.checkCustody(m, s.replica, l.acked)
		}
	}
}
