package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const (
	// lookupInterval is how long a name's addresses are used before it is looked up again.
	lookupInterval = 5 * time.Second
	// Of a name with many addresses, the lowest steadyAddrs are always used, so that
	// machines which wait for a cluster meet, and as many more are drawn at each lookup.
	steadyAddrs = 4
)

// ErrNoSeed refuses an empty list of seeds.
var ErrNoSeed = errors.New("no seed: give the HOST:PORT of at least one node")

// ParseSeeds returns a list of seeds without its stray white space and empty
// items, or says why it could never be dialled.
func ParseSeeds(list []string) ([]string, error) {
	var seeds []string
	for _, item := range list {
		seeds = append(seeds, strings.FieldsFunc(item, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })...)
	}
	if len(seeds) == 0 {
		return nil, ErrNoSeed
	}
	for _, seed := range seeds {
		_, port, _ := net.SplitHostPort(seed)
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
			return nil, fmt.Errorf("seed %q is not HOST:PORT", seed)
		}
	}
	return seeds, nil
}

// seedName is what a seed's host name stood for when it was last looked up.
type seedName struct {
	addrs []string
	asked time.Time
}

// seedAddrs returns the addresses that a seed stands for. A name is a list of
// seeds, since any one of its addresses may be the asker's own, or a node that is
// in no cluster. It never blocks, so a name has none until its first lookup ends.
func (t *Transport) seedAddrs(seed string) []string {
	host, port, _ := net.SplitHostPort(seed)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{seed}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	name := t.names[seed]
	if age := time.Since(name.asked); age >= lookupInterval || (name.addrs == nil && age >= dialTimeout) {
		t.names[seed] = seedName{name.addrs, time.Now()}
		go t.lookUp(seed, host, port)
	}
	return name.addrs
}

// lookUp keeps the last addresses if it fails.
func (t *Transport) lookUp(seed, host, port string) {
	ctx, cancel := context.WithTimeout(t.ctx, lookupInterval)
	defer cancel()
	addrs, err := t.lookupHost(ctx, host)
	slices.Sort(addrs)
	rest := addrs[min(len(addrs), steadyAddrs):]
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	addrs = addrs[:min(len(addrs), 2*steadyAddrs)]
	for i := range addrs {
		addrs[i] = net.JoinHostPort(addrs[i], port)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.trouble = err
		return
	}
	t.names[seed] = seedName{addrs, time.Now()}
}
