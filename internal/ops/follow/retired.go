package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A fence must outlast a restart. Where it cannot, a cut-over needs the operator's word that there will be none.

// unretired returns the addresses for which the operator has not given it.
func (s *Source) unretired(addrs []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return slices.Contains(s.Retired, addr) })
}

// retireFlag is how the operator gives it for some more.
func (s *Source) retireFlag(addrs []string) string {
	return "--retired " + strings.Join(slices.Concat(s.Retired, addrs), ",")
}

// persist has some servers save their settings, and returns those that have not. It fails unless they are retired.
func (s *Source) persist(ctx context.Context, addrs []string) (fleeting []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := atOnce(addrs, func(addr string) error {
		c, err := s.dial(ctx, addr)
		if err == nil {
			_, err = c.do("CONFIG", "REWRITE")
		}
		return err
	})
	for i, err := range failures {
		if err != nil {
			fleeting = append(fleeting, addrs[i])
		}
	}
	if open := s.unretired(fleeting); len(open) > 0 {
		err = fmt.Errorf("some servers cannot save their settings, and would take writes again after a restart: %w\n"+
			"If nothing will start them again, pass %s", errors.Join(failures...), s.retireFlag(open))
	}
	return fleeting, err
}

// persistAsReplicas gives some fenced servers a second fence, for a restart with a flag that overrides the first.
// It returns the masters that have none, such as those of a Redis cluster.
func (s *Source) persistAsReplicas(ctx context.Context, addrs []string) (without []string) {
	failures := atOnce(addrs, func(addr string) error {
		found, err := s.visit(ctx, addr)
		if err != nil {
			return err
		}
		defer found.close()
		if !found.master { // its settings name its master already
			return nil
		}
		return found.persistAsReplica()
	})
	for i, err := range failures {
		if err != nil {
			without = append(without, addrs[i])
		}
	}
	return without
}

// persistAsReplica saves settings by which a master is the replica of a port that nothing can listen on.
// It stays a master until it restarts, so the CONFIG REWRITE that lifts the first fence lifts this one too.
func (c *conn) persistAsReplica() error {
	for _, words := range [][]string{{"MULTI"}, {"REPLICAOF", "127.0.0.1", "0"}, {"CONFIG", "REWRITE"}, {"REPLICAOF", "NO", "ONE"}} {
		if _, err := c.do(words...); err != nil {
			return err
		}
	}
	replies, err := c.do("EXEC")
	for _, reply := range replies.Items {
		err = cmp.Or(err, reply.Err())
	}
	return err
}

// checkNoneSilent fails if a server that the source has had does not answer, and is not retired. It may be only
// cut off from here, and the master by now. Or it may return without the fence, and become that.
func (c *comparison) checkNoneSilent() error {
	var silent []string
	for _, f := range c.families {
		for _, addr := range f.part.Addrs {
			if s := f.servers[addr]; f.failures[addr] != nil || (s != nil && f.isAstray(s)) {
				silent = append(silent, addr)
			}
		}
		for _, n := range f.master.nodes {
			if n.failed && !strings.HasSuffix(n.addr, ":0") { // whose address another has taken
				silent = append(silent, n.addr)
			}
		}
	}
	slices.Sort(silent)
	if silent = c.from.unretired(slices.Compact(silent)); len(silent) > 0 {
		return fmt.Errorf("these servers of the source do not answer, or follow one that does not, and may take writes now or later: %s\n"+
			"Bring them back. If you are sure that none is a master, or will ever be one, pass %s", strings.Join(silent, ", "), c.from.retireFlag(silent))
	}
	return nil
}
