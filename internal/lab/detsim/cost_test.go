package detsim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const (
	// packetBytes is Ethernet, IP and TCP, and recordBytes what TLS and a packet's prefix add to a frame.
	packetBytes, recordBytes = 66, 28
	// ackDelay is how long TCP waits for data to carry an acknowledgement.
	ackDelay = 40 * time.Millisecond
)

// shop is open-loop traffic like that of the scenarios: 70% reads of 1 KiB, through a gateway in each zone.
type shop struct {
	*world
	rate float64
	// popularity is cumulative, by key.
	popularity []float64
	// hotShare of the reads go to key 0.
	hotShare float64
	// atLeader skips the quorum reads.
	atLeader bool
	zones    map[*host]cluster.ZoneID
	writes   map[int]*keyWrites
	links    map[[2]*host]*meteredLink
	bill
}

type keyWrites struct {
	pending int
	ended   time.Duration
}

type meteredLink struct {
	stream wire.Stream
	// ackDue is when its receiver sends a bare acknowledgement, or zero.
	ackDue time.Duration
}

// bill is what the operations have cost since it was last cleared.
type bill struct {
	operations, frames, acks, crossing float64
	// kinds counts frames by the message that they left for.
	kinds map[string]float64
	// polled counts the requests to each host.
	polled map[*host]int
	// reads are the waits of those that no write to their key overlapped.
	reads, writeWaits []time.Duration
}

// inShop plays on 31 machines. With a skew of 0 keys are uniform, and with 0.99 as in the scenarios.
func inShop(t *testing.T, rate, skew float64, play func(*shop)) {
	t.Helper()
	inShopOfSeed(t, 1, rate, skew, play)
}

func inShopOfSeed(t *testing.T, seed uint64, rate, skew float64, play func(*shop)) {
	costly(t)
	t.Helper()
	inFleet(t, seed, 24, 1, 480, func(w *world) {
		w.setup.networkDelay, w.setup.checkpointBytes = 400*time.Microsecond, 4<<20
		w.found()
		w.setup.profile, w.setup.clients = scripted, 0
		w.startTraffic()
		s := &shop{world: w, rate: rate, zones: map[*host]cluster.ZoneID{}, writes: map[int]*keyWrites{}, links: map[[2]*host]*meteredLink{}}
		for _, m := range w.machines {
			s.zones[&m.host] = m.facts.Zone
		}
		w.gateways = nil
		for i := range zones {
			g := &gateway{host: w.newHost(fmt.Sprint("shop", i)), session: cluster.NodeID(w.rand.Uint64())}
			p, zone := w.newProcess(&g.host), spotMachine(i).Zone
			g.router = router.New(router.Options{Session: g.session, Seeds: w.seedAddrs(), Zone: zone}, p, w.newRand())
			p.logic, s.zones[&g.host], w.gateways = g.router, zone, append(w.gateways, g)
			p.post(func() {})
		}
		sum := 0.0
		for rank := range 4000 {
			sum += math.Pow(float64(rank+1), -skew)
			s.popularity = append(s.popularity, sum)
		}
		s.clear()
		w.ensnare(s.meter)
		w.pass(time.Second)
		for key := range s.popularity {
			s.call(pick(w, w.gateways...), key, true)
			w.pass(100 * time.Microsecond)
		}
		s.send()
		w.pass(time.Second)
		s.clear()
		play(s)
	})
}

func (s *shop) clear() { s.bill = bill{kinds: map[string]float64{}, polled: map[*host]int{}} }

func (s *shop) send() {
	key, write := sort.SearchFloat64s(s.popularity, s.rand.Float64()*s.popularity[len(s.popularity)-1]), s.chance(0.3)
	if !write && s.chance(s.hotShare) {
		key = 0
	}
	s.call(pick(s.world, s.gateways...), key, write)
	s.after(time.Duration(s.rand.ExpFloat64()/s.rate*float64(time.Second)), s.send)
}

var shopValue = strings.Repeat("v", 1024)

func (s *shop) shardOf(key int) cluster.ShardID {
	return s.owners.ShardOf(cluster.Hash([]byte(shopKey(key))))
}

func shopKey(key int) string { return fmt.Sprint("shop:", key) }

func (s *shop) call(g *gateway, key int, write bool) {
	words, writes, start := []string{"GET", shopKey(key)}, s.writes[key], s.now
	if writes == nil {
		writes = &keyWrites{}
		s.writes[key] = writes
	}
	if write {
		words = []string{"SET", words[1], shopValue}
		writes.pending++
	}
	call := router.Call{Write: write, AtLeader: s.atLeader, Tag: cluster.Hash([]byte(words[1])), Body: command.Body(words)}
	call.Done = func(r router.Result) {
		switch s.operations++; {
		case r.Err != nil:
			fail("a call failed", "%s: %v", words[:2], r.Err)
		case write:
			writes.pending, writes.ended, s.writeWaits = writes.pending-1, s.now, append(s.writeWaits, s.now-start)
		case writes.pending == 0 && writes.ended <= start:
			s.reads = append(s.reads, s.now-start)
		}
	}
	g.process.post(func() { g.router.Submit(call) })
}

func (s *shop) link(from, to *host) *meteredLink {
	if s.links[[2]*host{from, to}] == nil {
		s.links[[2]*host{from, to}] = &meteredLink{}
	}
	return s.links[[2]*host{from, to}]
}

// meter counts a frame as one packet, and another for the acknowledgement unless a frame back carries it in time.
func (s *shop) meter(from, to *host, f *wire.Frame) bool {
	out, back := s.link(from, to), s.link(to, from)
	bytes := packetBytes + recordBytes + len(out.stream.Append(nil, f))
	if out.ackDue <= s.now {
		s.acks, bytes, out.ackDue = s.acks+1, bytes+packetBytes, s.now+ackDelay
	}
	if back.ackDue > s.now {
		s.acks, bytes, back.ackDue = s.acks-1, bytes-packetBytes, 0
	}
	if s.frames++; s.zones[from] != s.zones[to] {
		s.crossing += float64(bytes)
	}
	s.kinds[purpose(f)]++
	s.polled[to] += len(f.Requests)
	return false
}

// purpose names the message that a frame left for, which is its last.
func purpose(f *wire.Frame) string {
	urgent := slices.IndexFunc(f.Shard, func(m wire.ShardMessage) bool { return !m.Leisurely })
	switch {
	case len(f.Requests) > 0:
		return "request"
	case len(f.Replies) > 0 && len(f.Replies[0].Body) > len(shopValue):
		return "value"
	case len(f.Replies) > 0:
		return "reply"
	case len(f.Control) > 0:
		return "control"
	case urgent >= 0:
		return fmt.Sprint("kind ", f.Shard[urgent].Kind)
	}
	return fmt.Sprint("late rider ", f.Shard[0].Kind)
}

func (b *bill) packets() float64 { return (b.frames + b.acks) / b.operations }

func (b *bill) String() string {
	slices.Sort(b.reads)
	text := fmt.Sprintf("an operation: %.2f frames, %.2f packets, %.0f bytes between zones; reads take %v, p99 %v, at most %v; frames:",
		b.frames/b.operations, b.packets(), b.crossing/b.operations, b.reads[len(b.reads)/2], b.reads[len(b.reads)*99/100], slices.Max(b.reads))
	for _, kind := range slices.Sorted(maps.Keys(b.kinds)) {
		text += fmt.Sprintf(" %s %.2f,", kind, b.kinds[kind]/b.operations)
	}
	return text
}

func TestAnOperationTakesFewPackets(t *testing.T) {
	t.Parallel()
	inShop(t, 2400, 0, func(s *shop) {
		s.pass(3 * time.Second)
		if t.Log(&s.bill); s.packets() > 8 {
			t.Error("over 8 packets an operation")
		}
	})
}

// Where the few hottest keys happen to have their voters moves one fleet's figure by 3% either way.
func TestAnOperationSendsFewBytesBetweenZones(t *testing.T) {
	t.Parallel()
	var crossing, operations float64
	for seed := uint64(1); seed <= 3; seed++ {
		inShopOfSeed(t, seed, 5000, 0.99, func(s *shop) {
			s.pass(2 * time.Second)
			t.Log(&s.bill)
			crossing += s.crossing
			operations += s.operations
		})
	}
	if crossing/operations > 1500 {
		t.Errorf("%.0f bytes an operation, over 1,500", crossing/operations)
	}
}

// The leader dies as it acknowledges a write, and the key is read through gateways that have not heard of that.
func TestNoSettledReadWaitsForADeadLeader(t *testing.T) {
	t.Parallel()
	inShop(t, 7200, 0.99, func(s *shop) {
		const key = 3000
		s.call(s.gateways[0], key, true)
		for s.writes[key].pending > 0 {
			s.pass(100 * time.Microsecond)
		}
		s.pass(s.setup.networkDelay)
		s.vanish(s.leader(s.shardOf(key)))
		s.call(s.gateways[1], key, false)
		s.call(s.gateways[2], key, false)
		s.pass(700 * time.Millisecond)
		read, write := slices.Max(s.reads), slices.Max(s.writeWaits)
		if t.Log(read, write); read >= 20*time.Millisecond || write > 250*time.Millisecond {
			t.Errorf("a read waited %v, and a write %v", read, write)
		}
	})
}

func TestALeaderReadAsksTwoFollowers(t *testing.T) {
	t.Parallel()
	inShop(t, 300, 0, func(s *shop) {
		s.atLeader = true
		s.pass(3 * time.Second)
		if asked, reads := s.kinds[fmt.Sprint("kind ", wire.ReadIndex)], s.operations-float64(len(s.writeWaits)); asked > 2.02*reads {
			t.Errorf("%.0f confirmations for %.0f reads", asked, reads)
		}
	})
}
