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
func (t *Transport) seedAddrs(seed string) (addrs []string) {
	host, port, _ := net.SplitHostPort(seed)
	if !isName(host) {
		return []string{seed}
	}
	name := t.name(host, func(name hostName) bool {
		age := time.Since(name.ended)
		return age >= lookupInterval || (name.addrs == nil && age >= dialTimeout)
	})
	for _, addr := range name.addrs {
		addrs = append(addrs, net.JoinHostPort(addr, port))
	}
	return addrs
}
