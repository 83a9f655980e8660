package follow

import (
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

// checkFormerMasters fails if one does not answer, and is not retired. It may be only cut off from here, and still serve clients.
func (c *comparison) checkFormerMasters() error {
	var silent []string
	for _, f := range c.families {
		for _, addr := range c.from.unretired(f.part.Former) {
			if f.failures[addr] != nil && !f.master.clustered { // where it would learn of its successor
				silent = append(silent, addr)
			}
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("%s was the source's master, and does not answer, so it may take writes now or later. "+
			"Bring it back as a replica, or if it is off for good, pass %s", strings.Join(silent, " and "), c.from.retireFlag(silent))
	}
	return nil
}
