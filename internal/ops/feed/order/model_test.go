package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/clock"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
)

const (
	testFeed = 7
	accounts = 32
	hour     = 3_600_000
)

// model is shards that move money between accounts, and a shipper of theirs. It has no time: any step may come at any moment.
type model struct {
	*testing.T
	random *rand.Rand
	spec   cluster.Spec
	shards map[cluster.ShardID]*modelShard
	// version counts each account's changes, and locked says whether a transaction holds it.
	balance, version [accounts]int
	locked           [accounts]bool
	open             []*modelTxn
	txns             uint64

	place     feedtest.Memory
	sequencer *Sequencer
	chain     *feed.Chain
	budget    int
	asks      []Ask
	// now is the shards' running time, and lead what their date is ahead of that.
	now, lead cluster.Millis

	// These are what the segments have shown.
	seenBalance, seenVersion [accounts]int
	gaps                     []feed.Gap
	ahead                    int
	// through is in running time.
	through cluster.Millis
	serial  uint64
}

type modelShard struct {
	id    cluster.ShardID
	depth cluster.Depth
	// changes follow the number trimmed, and the first that it ever had followed start.
	changes                          []change.Change
	start, trimmed, index, bornAfter uint64
	prepared                         []wire.TxnID
}

func (s *modelShard) last() uint64 { return s.trimmed + uint64(len(s.changes)) }

type modelTxn struct {
	id wire.TxnID
	// Its parts take their locks in turn, and then commit in any order.
	parts  []modelPart
	locked int
}

type modelPart struct {
	account, amount int
	shard           *modelShard
	change.Part
}

func hashOf(account int) uint64 { return uint64(account) << 59 }

func newModel(t *testing.T, seed uint64) *model {
	m := &model{T: t, random: rand.New(rand.NewPCG(seed, 0)), spec: cluster.Spec{ID: 1, Shards: 4, Cells: 1}, shards: map[cluster.ShardID]*modelShard{}}
	for id := range cluster.ShardID(4) {
		m.shards[id] = &modelShard{id: id, start: 1 << 16, trimmed: 1 << 16, index: 1}
	}
	m.budget = []int{1, 2000, 1 << 20}[seed%3]
	m.now = 100 * hour
	m.restart()
	m.drain()
	return m
}

func (m *model) mono() time.Duration { return m.now.Sub(0) }

// poll begins a round.
func (m *model) poll() {
	m.sequencer.SetClock(0, clock.Reading{Date: m.now + m.lead, Lead: m.lead, HasLead: true}, m.mono())
	m.sequencer.Poll()
}

func (m *model) shardAt(hash uint64) *modelShard {
	for _, s := range m.shards {
		if m.spec.Hashes(s.id, s.depth).Has(hash) {
			return s
		}
	}
	panic("the shards do not tile the hashes")
}

// log adds a change, which now and then shares its entry with the last.
func (m *model) log(s *modelShard, part *change.Part, account, amount int) {
	m.balance[account] += amount
	m.version[account]++
	record := change.Record{Kind: change.Entire, Hash: hashOf(account), Body: codec.AppendUints(nil, uint64(m.version[account]), codec.Signed(int64(m.balance[account])))}
	s.index += uint64(m.random.IntN(2))
	if part != nil {
		s.index = max(s.index, part.LockedAt+1) // its locks are saved before it commits
	}
	s.changes = append(s.changes, change.Change{Shard: s.id, Number: s.last() + 1, Index: s.index, Date: m.now + m.lead, Lead: m.lead, HasLead: true, Part: part, Records: change.AppendRecord(nil, &record)})
}

func (m *model) begin() {
	m.txns++
	t := &modelTxn{id: wire.TxnID{Number: m.txns}}
	for _, account := range m.random.Perm(accounts)[:2+m.random.IntN(2)] {
		t.parts = append(t.parts, modelPart{account: account, amount: 1})
	}
	t.parts[0].amount = 1 - len(t.parts)
	m.open = append(m.open, t)
}

// advance takes a transaction's next step, and reports whether it has ended.
func (m *model) advance(t *modelTxn) (ended bool) {
	unlock := func(p *modelPart) {
		m.locked[p.account] = false
		p.shard.prepared = slices.DeleteFunc(p.shard.prepared, func(id wire.TxnID) bool { return id == t.id })
	}
	if t.locked < len(t.parts) {
		p := &t.parts[t.locked]
		p.shard = m.shardAt(hashOf(p.account))
		if m.locked[p.account] || slices.Contains(p.shard.prepared, t.id) {
			for i := range t.parts[:t.locked] {
				unlock(&t.parts[i])
			}
			return true
		}
		p.shard.index += uint64(m.random.IntN(2))
		p.Part = change.Part{ID: t.id, Home: t.parts[0].shard.id, LockedAt: p.shard.index}
		m.locked[p.account], p.shard.prepared = true, append(p.shard.prepared, t.id)
		if t.locked++; t.locked > 1 {
			t.parts[0].Others = append(t.parts[0].Others, p.shard.id)
		}
		for i := 0; t.locked == len(t.parts) && i < len(t.parts); i++ {
			t.parts[i].shard.index++ // the entries with its locks are saved
		}
		return false
	}
	at := m.random.IntN(len(t.parts))
	p := t.parts[at]
	unlock(&p)
	m.log(p.shard, &p.Part, p.account, p.amount)
	t.parts, t.locked = slices.Delete(t.parts, at, at+1), t.locked-1
	return len(t.parts) == 0
}

func (m *model) split(s *modelShard) {
	if len(s.prepared) == 0 && s.depth < 3 {
		s.index++
		id := m.spec.Child(s.id, s.depth)
		s.depth++
		m.shards[id] = &modelShard{id: id, depth: s.depth, start: s.index << 16, trimmed: s.index << 16, index: s.index, bornAfter: s.last()}
	}
}

// answer gives one of the fetches under way its page.
func (m *model) answer() {
	if len(m.asks) == 0 {
		return
	}
	at := m.random.IntN(len(m.asks))
	ask := m.asks[at]
	m.asks = slices.Delete(m.asks, at, at+1)
	s := m.shardAt(ask.Hash)
	seen := ask.Seen.Number
	rewound := s.id == ask.Shard && seen > s.trimmed && (seen > s.last() || s.changes[seen-s.trimmed-1].Mark() != ask.Seen)
	if rewound || s.id != ask.Shard {
		ask.After, ask.Shipped = 0, 0
	}
	if ask.Shipped > s.trimmed {
		s.changes, s.trimmed = s.changes[ask.Shipped-s.trimmed:], ask.Shipped
	}
	from := max(ask.After, s.trimmed)
	rest := s.changes[from-s.trimmed:]
	n := min(len(rest), 1+m.random.IntN(8))
	page := change.Page{
		Feed: testFeed, Shard: s.id, Depth: s.depth, From: from, Newborn: s.bornAfter != 0 && from == s.start, BornAfter: s.bornAfter,
		More: n < len(rest), Prepared: slices.Clone(s.prepared), Changes: slices.Clone(rest[:n]), Rewound: rewound,
	}
	if err := m.sequencer.Take(&ask, &page, m.mono()); err != nil {
		m.Fatal(err)
	}
}

func (m *model) restart() {
	m.sequencer, m.asks = New(m.spec, testFeed, m.budget), nil
	var err error
	m.chain, err = m.sequencer.Resume(m.Context(), &m.place)
	if err != nil {
		m.Fatal(err)
	}
}

// cut makes a segment. Unless the shipper dies first, it is stored and checked.
func (m *model) cut(dies bool) {
	segment := m.sequencer.Cut(m.mono())
	if segment == nil {
		return
	}
	if dies && m.random.IntN(2) == 0 {
		m.asks = append(m.asks, m.sequencer.Asks(m.mono())...)
		for len(m.asks) > 0 {
			m.answer()
		}
		m.restart()
		return
	}
	if err := m.chain.Write(m.Context(), segment); err != nil {
		m.Fatal(err)
	}
	m.check(segment)
	if dies {
		m.restart()
	} else {
		m.sequencer.Stored()
	}
}

func (m *model) check(segment *feed.Segment) {
	if segment.Number > 1 {
		m.gaps = append(m.gaps, segment.Gaps...)
	}
	for _, c := range segment.Cursors {
		m.ahead += len(c.Ahead)
	}
	through := m.through
	m.through = segment.Through - segment.Leads.Cells[0] // which is too early if the lead has risen since
	if m.through > m.now || segment.Serial <= m.serial || segment.Serial > uint64(m.now)+segment.Number {
		m.Fatalf("misdated: at %d, a segment through %d follows one through %d, and the serial %d follows %d", m.now, m.through, through, segment.Serial, m.serial)
	}
	m.serial = segment.Serial
	for _, step := range segment.Steps {
		for _, c := range step {
			if c.Date-c.Lead < through && m.gaps == nil {
				m.Fatalf("misdated: a change of %d comes after a segment through %d", c.Date-c.Lead, through)
			}
			_ = c.EachRecord(func(r *change.Record) error {
				in, account := codec.NewReader(r.Body), r.Hash>>59
				version := int(in.Uint())
				if version != m.seenVersion[account]+1 && m.gaps == nil {
					m.Fatalf("out of order: account %d has change %d after %d", account, version, m.seenVersion[account])
				}
				m.seenVersion[account], m.seenBalance[account] = version, int(in.Int())
				return nil
			})
		}
		sum := 0
		for _, balance := range m.seenBalance {
			sum += balance
		}
		if sum != 0 && m.gaps == nil {
			m.Fatalf("torn: the accounts sum to %d in segment %d", sum, segment.Number)
		}
	}
}

func (m *model) step() {
	m.now++
	switch n := m.random.IntN(1000); {
	case n < 100:
		if account := m.random.IntN(accounts); !m.locked[account] {
			m.log(m.shardAt(hashOf(account)), nil, account, 0)
		}
	case n < 190:
		m.begin()
	case n < 650 && len(m.open) > 0:
		if at := m.random.IntN(len(m.open)); m.advance(m.open[at]) {
			m.open = slices.Delete(m.open, at, at+1)
		}
	case n < 850:
		m.answer()
	case n < 950:
		m.asks = append(m.asks, m.sequencer.Asks(m.mono())...)
	case n < 975:
		m.poll()
	case n < 992:
		m.cut(m.random.IntN(8) == 0)
	case n < 994:
		m.lead = cluster.Millis(m.random.IntN(3)-1) * hour
	default:
		m.split(m.shardAt(m.random.Uint64()))
	}
}

// drain ends the transactions, and ships until nothing more comes.
func (m *model) drain() {
	for _, t := range m.open {
		for !m.advance(t) {
			continue
		}
	}
	m.open = nil
	for idle := 0; idle < 10; idle++ {
		m.now++
		m.poll()
		for m.asks = append(m.asks, m.sequencer.Asks(m.mono())...); len(m.asks) > 0; m.asks = append(m.asks, m.sequencer.Asks(m.mono())...) {
			m.answer()
		}
		if m.sequencer.HasNews() {
			idle = 0
		}
		m.cut(false)
	}
}

func TestEveryPrefixIsWholeAndInOrder(t *testing.T) {
	ahead := 0
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed)
			for range 4000 {
				m.step()
			}
			m.drain()
			if m.gaps != nil {
				t.Fatalf("a gap without a cause: %v", m.gaps)
			}
			if m.seenVersion != m.version || m.through != m.now {
				t.Fatalf("stuck: through %d at %d, with the changes %v of %v", m.sequencer.Last().Through, m.now, m.seenVersion, m.version)
			}
			ahead += m.ahead
		})
	}
	if ahead == 0 {
		t.Error("no part was ever ahead of its shard's cursor")
	}
}

// halfCommitted leaves a transaction that has committed in all its shards but one, which it returns.
func (m *model) halfCommitted() (*modelTxn, *modelShard) {
	t := &modelTxn{id: wire.TxnID{Number: 1}, parts: []modelPart{{account: 0, amount: 1}, {account: accounts - 1, amount: -1}}}
	for range 3 {
		m.advance(t)
	}
	return t, t.parts[0].shard
}

func TestDroppedChangesAreAGapAndHoldNothingUp(t *testing.T) {
	for seed := range uint64(6) {
		m := newModel(t, seed)
		txn, s := m.halfCommitted()
		m.advance(txn)
		s.changes, s.trimmed = nil, s.last()
		m.drain()
		if len(m.gaps) == 0 || m.gaps[0].Hashes != m.spec.Hashes(s.id, 0) || m.gaps[0].Why != WhyLeap {
			t.Fatalf("silent: the gaps are %v", m.gaps)
		}
		if m.seenVersion[0]+m.seenVersion[accounts-1] != 1 || m.through != m.now {
			t.Fatalf("stuck: the other part has not come, and the feed is through %d at %d", m.sequencer.Last().Through, m.now)
		}
	}
}

func TestAPartThatIsNeverLoggedIsAGap(t *testing.T) {
	m := newModel(t, 2)
	m.sequencer.Healed(m.sequencer.Moment() + 1)
	_, s := m.halfCommitted()
	s.prepared = nil
	m.drain()
	if len(m.gaps) != 1 || m.gaps[0].Why != WhyNoPart {
		t.Fatalf("silent: the gaps are %v", m.gaps)
	}
}

func TestASilentShardHoldsOthersUpOnlyForThePatience(t *testing.T) {
	m := newModel(t, 2)
	txn, silent := m.halfCommitted()
	began := m.now
	for m.gaps == nil && m.now.Sub(began) < 2*Patience {
		m.now += 1000
		m.poll()
		for _, ask := range m.sequencer.Asks(m.mono()) {
			if ask.Shard == silent.id {
				m.sequencer.Failed(&ask, m.mono())
			} else {
				m.asks = append(m.asks, ask)
				m.answer()
			}
		}
		m.cut(false)
	}
	if waited := m.now.Sub(began); waited < Patience || len(m.gaps) != 1 || m.gaps[0].Why != WhySilent || m.sequencer.Last().Through > began {
		t.Fatalf("after %v the gaps are %v, and the feed is through %d", waited, m.gaps, m.sequencer.Last().Through)
	}
	m.advance(txn)
	m.drain()
	if m.seenVersion != m.version || len(m.gaps) != 1 {
		t.Fatalf("once the shard is back, the changes are %v of %v, and the gaps %v", m.seenVersion, m.version, m.gaps)
	}
}

func TestAShipperThatIsCutOffMakesNoGap(t *testing.T) {
	m := newModel(t, 2)
	txn, silent := m.halfCommitted()
	round := func(answers func(cluster.ShardID) bool) {
		m.now += 1000
		m.sequencer.Poll()
		for _, ask := range m.sequencer.Asks(m.mono()) {
			if answers(ask.Shard) {
				m.asks = append(m.asks, ask)
				m.answer()
			} else {
				m.sequencer.Failed(&ask, m.mono())
			}
		}
		m.cut(false)
	}
	othersAnswer := func(id cluster.ShardID) bool { return id != silent.id }
	round(othersAnswer)
	for range 100 {
		round(func(cluster.ShardID) bool { return false })
	}
	if !m.sequencer.CutOff(m.mono()) {
		t.Error("it does not make way for a spare")
	}
	round(othersAnswer)
	round(othersAnswer)
	m.advance(txn)
	m.drain()
	if m.seenVersion != m.version || len(m.gaps) != 0 || m.sequencer.CutOff(m.mono()) {
		t.Fatalf("once it is back, the changes are %v of %v, and the gaps %v", m.seenVersion, m.version, m.gaps)
	}
}

// rewind takes a shard back to before its last changes, which have been shipped, and gives it so many others.
func (m *model) rewind(s *modelShard, others int) {
	image := *s
	image.changes = slices.Clone(s.changes)
	for range 3 {
		m.log(s, nil, 0, 0)
	}
	m.drain()
	*s = image
	m.now++
	for range others {
		m.log(s, nil, 0, 0)
	}
}

func TestAShardThatGoesBackMakesOneGapWhateverItsNumbersHaveReached(t *testing.T) {
	for others := range 20 {
		for _, restarts := range []bool{false, true} {
			m := newModel(t, uint64(others))
			m.rewind(m.shards[0], others)
			if restarts {
				m.restart()
			}
			m.drain()
			m.restart()
			m.drain()
			if len(m.gaps) != 1 || m.gaps[0].Why != WhyRewound || (others > 0 && m.seenVersion != m.version) {
				t.Fatalf("silent: after %d other changes, the gaps are %v, and the feed has change %d of %d", others, m.gaps, m.seenVersion[0], m.version[0])
			}
		}
	}
}

// A base that follows the last gap must follow every change that the shard has lost, or those would be applied over it.
func TestNoChangeOfALostHistoryComesBehindItsLastGap(t *testing.T) {
	m := newModel(t, 2)
	round := func() {
		m.now++
		m.poll()
		for m.asks = m.sequencer.Asks(m.mono()); len(m.asks) > 0; m.asks = append(m.asks, m.sequencer.Asks(m.mono())...) {
			m.answer()
		}
		m.cut(false)
	}
	txn, awaited := m.halfCommitted()
	s := m.shards[0]
	if s == awaited {
		s = m.shards[3]
	}
	round()
	s.changes = nil
	round()
	named := len(m.gaps)
	m.advance(txn)
	m.drain()
	if named != 1 || m.seenVersion != m.version || len(m.gaps) != 2 {
		t.Fatalf("%d gaps came while the lost part was held, and then %v", named, m.gaps[named:])
	}
}

func TestASplitThatIsUndoneMakesOneGap(t *testing.T) {
	m := newModel(t, 2)
	parent := m.shards[0]
	m.split(parent)
	child := m.shards[m.spec.Child(0, 0)]
	m.log(child, nil, 7, 0)
	m.drain()
	delete(m.shards, child.id)
	parent.depth = 0
	m.drain()
	m.restart()
	m.drain()
	if len(m.gaps) != 1 || !m.gaps[0].Hashes.Has(hashOf(7)) {
		t.Fatalf("silent: the gaps are %v", m.gaps)
	}
}

// Every part that one shard has dropped holds up another shard, whose later transactions hold up the first.
func TestPartsThatWereDroppedKeepNoLongBacklogInMemory(t *testing.T) {
	const budget, pageBytes = 4000, 8 * (changeOverhead + 30)
	for _, restarts := range []bool{false, true} {
		m := newModel(t, 1)
		busy := m.shards[0]
		work := func(transactions int) {
			for range transactions {
				m.now++
				m.txns++
				txn := &modelTxn{id: wire.TxnID{Number: m.txns}, parts: []modelPart{{account: 0, amount: 1}, {account: accounts - 1, amount: -1}}}
				for !m.advance(txn) {
					continue
				}
				for range 10 {
					m.log(busy, nil, 1, 0)
				}
			}
		}
		work(50)
		busy.changes, busy.trimmed = nil, busy.last()
		work(300)
		m.budget = budget
		m.restart()
		for round := 0; m.seenVersion[1] != m.version[1]; round++ {
			if held, ready := m.sequencer.heldBytes, m.sequencer.Ready(); held > 10*budget || ready > 2*budget+pageBytes || round > 10_000 {
				t.Fatalf("stuck: in round %d it holds %d bytes, and has %d for one segment", round, held, ready)
			}
			m.now++
			m.poll()
			m.asks = m.sequencer.Asks(m.mono())
			for len(m.asks) > 0 {
				m.answer()
			}
			m.cut(false)
			if restarts && round == 3 {
				m.restart()
			}
		}
	}
}
