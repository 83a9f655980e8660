package provider

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const (
	foundWithin  = 3 * time.Minute
	locateWithin = 5 * time.Second
	mapWithin    = 20 * time.Second
)

// operator does what a person with the admin commands would. It runs in the
// provider because only that process is on the simulated network.
type operator struct {
	ctx   context.Context
	fleet *fleet

	mu sync.Mutex
	// client is kept while its seeds are, for it remembers the planners.
	client *admin.Client
	seeds  []string
}

// connect uses the first seeds if any of them is up, and otherwise other nodes that are.
func (o *operator) connect() (_ *admin.Client, err error) {
	var seeds []string
	for _, m := range o.fleet.nodes() {
		if view := m.view.Load(); (view.State == Up || view.State == Doomed) && len(seeds) < OnDemandMachines {
			seeds = append(seeds, view.Addr)
		}
	}
	if len(seeds) == 0 || o.fleet.opts.Boxes.Several() {
		seeds = append(seeds, o.fleet.seeds...)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.client == nil || !slices.Equal(seeds, o.seeds) {
		o.seeds = seeds
		o.client, err = admin.Connect(seeds, o.fleet.secretPath())
	}
	return o.client, err
}

// found creates the cluster. It gives up at once if a process ends meanwhile.
func (o *operator) found() error {
	f := o.fleet
	client, err := admin.Connect(f.seeds[:1], f.secretPath())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(o.ctx, foundWithin)
	defer cancel()
	go func() {
		for ctx.Err() == nil && len(f.exitsSoFar()) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		cancel()
	}()
	options := admin.InitOptions{Shards: f.record.Shards, Cells: f.record.Cells, NoStandbys: f.opts.NoStandbys, Machines: max(len(f.nodes()), f.opts.Boxes.Founders)}
	options.Growth = f.opts.Growth
	if f.opts.Boxes.Several() {
		options.Waiting = func(n int) { f.say("  %d of %d nodes are at the seed", n, options.Machines) }
	}
	if f.opts.Servers != "" {
		err = f.foundOtherBuild(ctx, options)
	} else {
		_, err = client.Init(ctx, options)
	}
	if exits := f.exitsSoFar(); len(exits) > 0 {
		log, _ := os.ReadFile(exits[0].Log)
		return fmt.Errorf("%s, which ends: %s", exits[0], lastLine(log))
	}
	return err
}

// lostMajorities counts the shards that some machines' loss leaves without a majority of voters.
func lostMajorities(ctx context.Context, client *admin.Client, cells uint16, gone []string) (*int, error) {
	isGone, lost := map[string]bool{}, 0
	for _, id := range gone {
		isGone[id] = true
	}
	for cell := range cluster.CellID(cells) {
		holdings, err := client.Holdings(ctx, cell)
		if err != nil {
			return nil, err
		}
		for _, h := range holdings {
			all := len(h.Voters)
			left := len(slices.DeleteFunc(h.Voters, func(m *cluster.Machine) bool { return isGone[m.Name] }))
			if left < all && left <= min(all, cluster.ReplicationFactor)/2 {
				lost++
			}
		}
	}
	return &lost, nil
}

func lastLine(data []byte) string {
	text := strings.TrimSpace(string(data))
	return admin.Printable(text[strings.LastIndex(text, "\n")+1:])
}

// ask puts one question to the cluster.
func ask[Answer any](o *operator, within time.Duration, answer *Answer, question func(*admin.Client, context.Context) (*Answer, error)) error {
	client, err := o.connect()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(o.ctx, within)
	defer cancel()
	got, err := question(client, ctx)
	if err == nil {
		*answer = *got
	}
	return err
}
