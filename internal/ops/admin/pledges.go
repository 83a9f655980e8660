package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/driver/transport"
)

// The same machines may wait at several seeds, which do not agree among themselves. So a command founds
// a cluster only while its machines are pledged to it, and each is pledged to one command at a time.

// maxPledges bounds the machines that are asked. They are those of lowest id, so two commands ask the same.
const maxPledges = 64

// reserveMachines is awaitMachines, but returns a seed that is in no cluster only once its machines are kept for the cluster with an id.
func (c *Client) reserveMachines(ctx context.Context, id cluster.ID, options InitOptions) (*wire.Description, error) {
	for {
		d, err := c.awaitMachines(ctx, options)
		if err != nil || d.Spec.ID != 0 {
			return d, err
		}
		answers, err := askAll[wire.Description](ctx, c, 0, pledgers(d), c.timeout, &wire.Describe{Pledge: id})
		if errors.Is(err, transport.ErrForbidden) {
			return nil, err
		}
		taken := false
		for _, a := range answers {
			taken = taken || a.Spec.ID != 0 || (a.Pledged != id && a.Pledged != 0)
		}
		if err == nil && !taken {
			return d, nil
		}
		c.release(ctx, id, d)
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("another `spotkv init` is founding a cluster of the machines at %s: %w", Printable(d.Self.Addr), ctx.Err())
		case <-time.After(rand.N(hearAllSeeds)): // so that two commands which each got some do not meet again
		}
	}
}

// release frees a seed's machines for another command. A pledge that it misses lapses.
func (c *Client) release(ctx context.Context, id cluster.ID, seed *wire.Description) {
	_, _ = askAll[wire.Description](ctx, c, 0, pledgers(seed), c.timeout, &wire.Describe{Pledge: id, Release: true})
}

// pledgers returns a seed, and some of the machines that wait there.
func pledgers(seed *wire.Description) []cluster.Contact {
	contacts := []cluster.Contact{seed.Self.Contact()}
	for _, m := range slices.SortedFunc(slices.Values(seed.Machines), func(a, b cluster.Machine) int { return cmp.Compare(a.ID, b.ID) }) {
		if m.ID != seed.Self.ID && len(contacts) <= maxPledges {
			contacts = append(contacts, m.Contact())
		}
	}
	return contacts
}
