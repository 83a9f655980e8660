package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file decides which server is a part's master. It never ranks two that claim to be, and takes none on a guess.

// ErrUnclear means that it cannot be shown which server has the source's data. A failover that is under way may yet settle it.
var ErrUnclear = errors.New("the source's master is unclear")

// family is the servers that one part has, or has had.
type family struct {
	part *Part
	// servers have answered, and failures says why the others have not. Both go by address.
	servers  map[string]*server
	failures map[string]error
	master   *server
}

func (f *family) close() {
	for _, s := range f.servers {
		s.close()
	}
}

// find asks the servers that the operator has named, those that the part has had, and their masters.
// If the names are fresh, the operator has given them since the part's master was last seen.
func (s *Source) find(ctx context.Context, p *Part, fresh bool) (f *family, err error) {
	f = &family{part: p, servers: map[string]*server{}, failures: map[string]error{}}
	for _, addr := range slices.Concat(p.Addrs, s.Addrs) {
		for addr != "" && f.servers[addr] == nil && f.failures[addr] == nil {
			if next, err := s.visit(ctx, addr); err != nil {
				f.failures[addr] = err
			} else {
				f.servers[addr], addr = next, next.masterOf(p.firstSlot())
			}
		}
	}
	if f.master, err = f.choose(s.Addrs, fresh); err == nil {
		err = f.master.serves(p.Slots)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// lead returns the master that is at an address, or that the server there points to. It is nil if that does not answer.
func (f *family) lead(addr string) *server {
	for range len(f.servers) {
		s := f.servers[addr]
		if s == nil {
			break
		} else if addr = s.masterOf(f.part.firstSlot()); addr == s.addr && s.master {
			return s
		}
	}
	return nil
}

// has reports whether a server has the master's data, or will take it once its link is up.
func (f *family) has(s *server) bool {
	master := f.lead(s.addr)
	return s.history == f.master.history || (!s.clustered && master != nil && master.process == f.master.process)
}

// isAstray reports whether a server is a replica without the master's data, whose own master does not answer.
func (f *family) isAstray(s *server) bool {
	return !s.clustered && !f.has(s) && f.lead(s.addr) == nil
}

// choose returns the only server that claims the part, if that is the one that was named, or can be shown to succeed the last.
func (f *family) choose(named []string, fresh bool) (*server, error) {
	p, last := f.part, f.part.Addrs[0]
	if _, alive := errors.AsType[resp.Error](f.failures[last]); alive { // it is loading, or runs a script
		return nil, f.failures[last]
	}
	var master *server
	for _, addr := range slices.Concat([]string{last}, named, p.Heirs) {
		switch s := f.lead(addr); {
		case s == nil || (addr != last && !slices.Contains(named, addr) && !s.descendsFrom(p.History)):
		case master == nil:
			master = s
		case master.process != s.process:
			return nil, twoMasters(master, s)
		}
	}
	if master == nil {
		return nil, f.noMaster()
	}
	leads := func(addr string) bool { s := f.lead(addr); return s != nil && s.process == master.process }
	isNamed := slices.ContainsFunc(named, leads)
	// A replica that left while no follower looked may be a copy for another use. A cluster agrees on its masters.
	inherits := slices.ContainsFunc(p.Heirs, leads) && (!fresh || master.clustered)
	switch {
	case isNamed && leads(last): // whatever its history, as after a restart
	case master.descendsFrom(p.History) && (leads(last) || inherits || (isNamed && (fresh || master.clustered))):
	default:
		return nil, f.unproven(master)
	}
	return master, nil
}

// noMaster says why there is none, and names a former replica that the operator may know to be it.
func (f *family) noMaster() error {
	p := f.part
	err := cmp.Or(f.failures[p.Addrs[0]], fmt.Errorf("%w: none of %s leads to a master", errLink, p.Addrs))
	for _, addr := range p.Addrs {
		if s := f.lead(addr); s != nil && s.descendsFrom(p.History) {
			return errors.Join(err, f.unproven(s))
		}
	}
	return err
}

func (f *family) unproven(s *server) error {
	return fmt.Errorf("%w: the cluster follows %s, and nothing shows that %s has replaced it. "+
		"If it has, start the follower with that address, and with --afresh if it is no part of that source", ErrUnclear, f.part.Addrs[0], s.addr)
}

func twoMasters(one, other *server) error {
	return fmt.Errorf("%w: both %s and %s are masters, so one is no part of that source. "+
		"Stop the one that clients do not use, or name only the other to a follower with --afresh", ErrUnclear, one.addr, other.addr)
}

// checkNamed returns an error unless every address that the operator has given is of this source.
func (f *family) checkNamed(named []string) error {
	for _, addr := range named {
		if f.lead(addr) == nil && !slices.Contains(f.part.Addrs, addr) && !slices.ContainsFunc(f.master.nodes, func(n node) bool { return n.addr == addr }) {
			return fmt.Errorf("%w: %s may be no part of that source: %w", ErrUnclear, addr, cmp.Or(f.failures[addr], errors.New("its master does not answer")))
		}
	}
	return nil
}

// checkAlone returns an error if a server that the part has had is now a master beside its own. Clients may be using that.
func (f *family) checkAlone() error {
	for _, addr := range f.part.Addrs {
		if s := f.lead(addr); s != nil && s.addr == addr && s.process != f.master.process {
			return twoMasters(f.master, s)
		}
	}
	return nil
}

// checkIs returns an error if the operator has named anything but the source of some parts, or a master fails a check.
// A source that is down passes, under a name that it had.
func (s *Source) checkIs(ctx context.Context, parts []Part, check func(master *server) error) error {
	strange := slices.ContainsFunc(s.Addrs, func(addr string) bool {
		return !slices.ContainsFunc(parts, func(p Part) bool { return slices.Contains(p.Addrs, addr) })
	})
	for _, p := range parts {
		f, err := s.find(ctx, &p, true)
		if err == nil {
			err = cmp.Or(f.checkNamed(s.Addrs), check(f.master))
			f.close()
		}
		if err != nil && (strange || errors.Is(err, ErrUnclear) || !errors.Is(err, errLink)) {
			return err
		}
	}
	return nil
}

// descendsFrom reports whether the server has some history, or has branched off from it.
func (s *standing) descendsFrom(history string) bool {
	return history != "" && (s.history == history || s.former == history)
}

// continues reports whether the server's stream begins with so many bytes of some history.
func (s *standing) continues(history string, offset int64) bool {
	return (s.history == history && offset <= s.offset) || (s.former == history && offset <= s.shared)
}
