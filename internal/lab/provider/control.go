package provider

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider/network"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const serviceName = "Provider"

// Snapshot is what the provider sees from outside the machines.
type Snapshot struct {
	Machines []Machine
	// Links has the bytes that each machine's link has carried, and BetweenZones
	// those that crossed from one zone to another.
	Links        map[string]network.Counters
	BetweenZones int64
	// Work is that of each running process, by its PID.
	Work  map[int]Work
	Exits []Exit
}

// Work is what a process has used.
type Work struct {
	CPU time.Duration
	// Written is the bytes that it has sent, or left, for the disk to write.
	Written int64
}

// control is the provider's end of the control socket. Its methods match Client's.
type control struct {
	fleet    *fleet
	operator *operator
}

func (c *control) Act(a Action, _ *struct{}) error      { return c.fleet.act(a) }
func (c *control) Reclaim(r Reclaim, _ *struct{}) error { return c.fleet.reclaim(r) }
func (c *control) Shape(on bool, _ *struct{}) error     { return c.fleet.shape(on) }

func (c *control) BeginWeather(f Forecast, _ *struct{}) error { return c.fleet.sky.begin(c.fleet, f) }

func (c *control) EndWeather(_ struct{}, stopped *[]float64) error {
	*stopped = append([]float64{}, c.fleet.sky.end()...) // a null reply would be an error
	return nil
}

func (c *control) Status(wait time.Duration, status *admin.Status) error {
	return ask(c.operator, wait, status, func(client *admin.Client, ctx context.Context) (*admin.Status, error) {
		if c.fleet.opts.Servers != "" {
			return c.fleet.statusOfOtherBuild(ctx, client.Seeds())
		}
		return client.Status(ctx)
	})
}

func (c *control) Locate(key []byte, location *admin.Location) error {
	return ask(c.operator, locateWithin, location, func(client *admin.Client, ctx context.Context) (*admin.Location, error) {
		return client.Locate(ctx, key)
	})
}

func (c *control) LostMajorities(gone []string, lost *int) error {
	return ask(c.operator, mapWithin, lost, func(client *admin.Client, ctx context.Context) (*int, error) {
		return lostMajorities(ctx, client, c.fleet.record.Cells, gone)
	})
}

func (c *control) Snapshot(_ struct{}, s *Snapshot) error {
	usage, err := c.fleet.net.Usage()
	s.Links, s.Work = map[string]network.Counters{}, map[int]Work{}
	for _, m := range c.fleet.all() {
		view := m.view.Load()
		s.Machines = append(s.Machines, *view)
		if view.PID != 0 {
			s.Work[view.PID] = workOf(view.PID)
		}
		if counters, ok := usage.Hosts[m.host]; ok {
			s.Links[m.spec.ID] = counters
		}
	}
	for _, bytes := range usage.Zones {
		s.BetweenZones += bytes
	}
	s.Exits = c.fleet.exitsSoFar()
	return err
}

// Client commands the provider that runs in a directory. It is safe for concurrent use.
type Client struct{ rpc *rpc.Client }

// Dial connects to the provider that runs in a directory.
func Dial(dir string) (*Client, error) {
	var conn net.Conn
	if err := withSocket(dir, func(path string) (err error) {
		conn, err = net.Dial("unix", path)
		return err
	}); err != nil {
		return nil, fmt.Errorf("no simulation answers in %s; start one with `spotkv sim up`: %w", dir, err)
	}
	return &Client{jsonrpc.NewClient(conn)}, nil
}

// Close leaves the provider running.
func (c *Client) Close() error { return c.rpc.Close() }

func call[Reply any](c *Client, method string, request any) (reply Reply, err error) {
	err = c.rpc.Call(serviceName+"."+method, request, &reply)
	if err != nil && !errors.As(err, new(rpc.ServerError)) {
		err = fmt.Errorf("lost the provider: %w", err)
	}
	return reply, err
}

func (c *Client) do(method string, request any) error {
	_, err := call[struct{}](c, method, request)
	return err
}

// Act does something to some machines, and returns when it is done.
func (c *Client) Act(a Action) error { return c.do("Act", a) }

// Reclaim starts a reclamation.
func (c *Client) Reclaim(r Reclaim) error { return c.do("Reclaim", r) }

// Shape applies the link limits that Options.ShapeLater held back, or lifts them.
func (c *Client) Shape(on bool) error { return c.do("Shape", on) }

// BeginWeather makes some machines' hosts uneven, until EndWeather.
func (c *Client) BeginWeather(f Forecast) error { return c.do("BeginWeather", f) }

// EndWeather returns, for each machine that lost time, the share for which it really was stopped.
func (c *Client) EndWeather() ([]float64, error) { return call[[]float64](c, "EndWeather", struct{}{}) }

// Snapshot lists the machines and reads their links' counters.
func (c *Client) Snapshot() (Snapshot, error) { return call[Snapshot](c, "Snapshot", struct{}{}) }

// Status asks the cluster itself, and waits at most so long.
func (c *Client) Status(wait time.Duration) (*admin.Status, error) {
	return call[*admin.Status](c, "Status", wait)
}

// Locate asks the cluster where a key is.
func (c *Client) Locate(key string) (*admin.Location, error) {
	return call[*admin.Location](c, "Locate", []byte(key))
}

// LostMajorities counts the shards with half or more of their voters on some machines.
func (c *Client) LostMajorities(gone []string) (int, error) {
	return call[int](c, "LostMajorities", gone)
}

// Healthy reports whether a status shows every shard healthy.
func Healthy(status *admin.Status) bool {
	return status != nil && status.Shards.Total > 0 && status.Shards.Healthy == status.Shards.Total
}

// AwaitHealthy returns once every shard is healthy. Until then it tells how
// things stand every few seconds.
func (c *Client) AwaitHealthy(ctx context.Context, say func(string)) error {
	const poll, tellEvery = 100 * time.Millisecond, 5 * time.Second
	for told := time.Now(); ; {
		status, err := c.Status(2 * time.Second)
		if Healthy(status) || (err != nil && !errors.As(err, new(rpc.ServerError))) {
			return err
		}
		standing := fmt.Sprint(err)
		if err == nil {
			standing = fmt.Sprintf("%d of %d shards are healthy", status.Shards.Healthy, status.Shards.Total)
		}
		if time.Since(told) > tellEvery {
			say("waiting: " + standing)
			told = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", standing, ctx.Err())
		case <-time.After(poll):
		}
	}
}

// Missed reports whether an action failed only because its machines were
// already down or gone, or because a cut needs namespaces.
func Missed(err error) bool {
	for line := range strings.SplitSeq(err.Error(), "\n") {
		if !strings.HasSuffix(line, errGone.Error()) && !strings.HasSuffix(line, errDown.Error()) &&
			!strings.HasSuffix(line, network.ErrNoNamespaces.Error()) {
			return false
		}
	}
	return true
}
