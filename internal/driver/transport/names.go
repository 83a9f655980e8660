package transport

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// lookupTimeout leaves the resolver the time to give up on silent name servers, and ask the next.
	lookupTimeout = 30 * time.Second
	// A dial waits so long for a new answer, and then takes the last one.
	lookupPatience = 300 * time.Millisecond
	// Of a name with many addresses, the lowest steadyAddrs are always used, so that
	// machines which wait for a cluster meet, and as many more are drawn at each lookup.
	steadyAddrs = 4
)

// hostName is what a name stood for when it was last looked up.
type hostName struct {
	// addrs are those of all that are in use.
	all, addrs []string
	// err is why the last lookup failed, which leaves addrs as they were.
	err   error
	ended time.Time
	// lookup is closed when the one under way ends. It is nil if there is none.
	lookup chan struct{}
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// name returns what is known of a name, and has it looked up if that is stale. It never blocks.
func (t *Transport) name(host string, stale func(hostName) bool) hostName {
	t.mu.Lock()
	defer t.mu.Unlock()
	name := t.names[host]
	if name.lookup == nil && stale(name) {
		name.lookup = make(chan struct{})
		t.names[host] = name
		go t.lookUp(host, name)
	}
	return name
}

func (t *Transport) lookUp(host string, last hostName) {
	defer close(last.lookup)
	ctx, cancel := context.WithTimeout(t.ctx, lookupTimeout)
	defer cancel()
	addrs, err := t.lookupHost(ctx, host)
	slices.Sort(addrs)
	rest := addrs[min(len(addrs), steadyAddrs):]
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.trouble, addrs = err, last.all
	}
	t.names[host] = hostName{all: addrs, addrs: addrs[:min(len(addrs), 2*steadyAddrs)], err: err, ended: time.Now()}
}

// resolve returns the addresses to dial for a host. The lookup outlives a dial that does not wait for it.
func (t *Transport) resolve(ctx context.Context, host string) ([]string, error) {
	if !isName(host) {
		return []string{host}, nil
	}
	name := t.name(host, func(hostName) bool { return true })
	var impatient <-chan time.Time
	if name.addrs != nil {
		impatient = time.After(lookupPatience)
	}
	select {
	case <-name.lookup:
	case <-impatient:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if name = t.name(host, func(hostName) bool { return false }); name.addrs == nil {
		return nil, name.err
	}
	return name.addrs, nil
}

// Resolving reports whether some name's first lookup is under way, so that its peer has not been asked anything yet.
func (t *Transport) Resolving() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, name := range t.names {
		if name.ended.IsZero() {
			return true
		}
	}
	return false
}

// forgetNames drops those that nothing has asked for in a long time, such as the names of reclaimed machines.
func (t *Transport) forgetNames(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for host, name := range t.names {
		if name.lookup == nil && now.Sub(name.ended) > 24*time.Hour {
			delete(t.names, host)
		}
	}
}
