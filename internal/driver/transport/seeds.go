package transport

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// lookupInterval is how long a seed's addresses are used before its name is looked up again.
const lookupInterval = 5 * time.Second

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

// seedAddrs returns the addresses that a seed stands for. A name is a list of
// seeds, since any one of its addresses may be the asker's own, or a node that is
// in no cluster. It never blocks, so a name has none until its first lookup ends.
func (t *Transport) seedAddrs(seed string) []string { return atPortOf(seed, t.seedName(seed).addrs) }

// CountSeeds returns how many addresses a frame to each seed goes to. A name that has none counts as one.
func (t *Transport) CountSeeds(seeds []string) (n int) {
	for _, seed := range seeds {
		n += max(len(t.seedName(seed).addrs), 1)
	}
	return n
}

// seedName returns what is known of a seed's host. An address stands for itself.
func (t *Transport) seedName(seed string) hostName {
	host, _, _ := net.SplitHostPort(seed)
	if !isName(host) {
		return hostName{all: []string{host}, addrs: []string{host}, ended: time.Now()}
	}
	return t.name(host, func(name hostName) bool {
		age := time.Since(name.ended)
		return age >= lookupInterval || (name.addrs == nil && age >= dialTimeout)
	})
}

func atPortOf(seed string, hosts []string) (addrs []string) {
	_, port, _ := net.SplitHostPort(seed)
	for _, host := range hosts {
		addrs = append(addrs, net.JoinHostPort(host, port))
	}
	return addrs
}
