package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

const (
	// seedPatience is how long ClusterOf waits for a seed that neither answers nor fails to be dialled.
	seedPatience = 3 * time.Second
	// pollInterval is how often it repeats its question.
	pollInterval = 50 * time.Millisecond
)

// ErrTwoClusters refuses a list of seeds.
var ErrTwoClusters = errors.New("the seeds are in different clusters")

// Sighting says which cluster answered at an address.
type Sighting struct {
	Addr    string
	Cluster cluster.ID
}

// Check fails unless another seed is in the same cluster.
func (s Sighting) Check(other Sighting) error {
	if s.Cluster == other.Cluster {
		return nil
	}
	return fmt.Errorf("%w: %s is in %v, and %s in %v. Give the seeds of one", ErrTwoClusters, s.Addr, s.Cluster, other.Addr, other.Cluster)
}

// ClusterOf asks every address of every seed, and returns one that is in a cluster, or zero if none is.
// It fails with ErrTwoClusters if they disagree. So that a dead seed fails nothing, it takes
// at most half the time that ctx has left. Its connections are its own, and end with it.
func (t *Transport) ClusterOf(ctx context.Context, seeds []string) (Sighting, error) {
	patience := seedPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	p := poll{first: cluster.NewVisitorID(rand.Uint64() >> 1), answered: map[string]bool{}, news: make(chan struct{}, 1)}
	network := newTransport(Options{}, t.keys, p.take)
	defer network.Close()
	again, expired := time.NewTicker(pollInterval), time.After(patience)
	defer again.Stop()
	for waiting := p.ask(t, network, seeds, true); waiting; {
		select {
		case <-again.C:
			waiting = p.ask(t, network, seeds, true)
		case <-p.news:
			waiting = p.ask(t, network, seeds, false)
		case <-expired:
			waiting = false
		case <-ctx.Done():
			return Sighting{}, ctx.Err()
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.found, p.err
}

// poll is the state of one ClusterOf. An answer does not say where it was asked, so each address
// is asked under a sender's id of its own: first, plus twice its place in addrs.
type poll struct {
	first cluster.NodeID
	news  chan struct{}

	mu       sync.Mutex
	addrs    []string
	answered map[string]bool
	found    Sighting
	err      error
}

// ask reports whether any seed may still change the outcome. With send, it puts the question to those.
func (p *poll) ask(names, network *Transport, seeds []string, send bool) (waiting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, seed := range seeds {
		name := names.seedName(seed)
		waiting = waiting || name.ended.IsZero()
		for _, addr := range atPortOf(seed, name.all) {
			if !slices.Contains(p.addrs, addr) {
				p.addrs = append(p.addrs, addr)
			}
		}
	}
	for i, addr := range p.addrs {
		to := cluster.Contact{Addr: addr}
		if p.answered[addr] {
			continue
		}
		if waiting = waiting || !network.outages.has(to); send {
			header := wire.Header{From: p.first + cluster.NodeID(2*i), Wall: cluster.Millis(time.Now().UnixMilli())}
			network.Send(to, &wire.Frame{Header: header, Control: []wire.Control{&wire.Ping{}}})
		}
	}
	return waiting && p.err == nil
}

func (p *poll) take(f *wire.Frame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := uint64(f.To-p.first) / 2
	if i >= uint64(len(p.addrs)) {
		return
	}
	p.answered[p.addrs[i]] = true
	if seen := (Sighting{p.addrs[i], f.Cluster}); seen.Cluster != 0 && p.found.Cluster == 0 {
		p.found = seen
	} else if seen.Cluster != 0 && p.err == nil {
		p.err = p.found.Check(seen)
	}
	select {
	case p.news <- struct{}{}:
	default:
	}
}
