package provider

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

// maxExits bounds the exits that are remembered.
const maxExits = 1000

// fleet is every machine that the provider has started.
type fleet struct {
	opts   Options
	net    network.Network
	trash  trash
	porter *porter
	sky    sky
	groups groups
	// seeds are the addresses of the first on-demand machines.
	seeds []string
	// say tells the user something.
	say func(format string, args ...any)

	founded, shaping, stopping atomic.Bool
	// resumed means that the cluster was found in its directory.
	resumed bool

	mu       sync.Mutex // taken after a machine's, never before
	record   record
	machines []*machine
	exits    []Exit
}

// order adds the recorded machines, without booting them.
func (f *fleet) order(doors []*door) error {
	var clusterDoor *door
	if f.opts.ClusterPort != nil {
		clusterDoor, doors = doors[len(doors)-1], doors[:len(doors)-1]
	}
	for _, recorded := range f.record.Machines {
		m, err := f.addLocked(recorded.Spec)
		if err != nil {
			return err
		}
		m.gone = recorded.Gone
		switch {
		case m.spec.Role == Gateway && len(doors) > 0:
			m.door, doors = doors[0], doors[1:]
			m.clusterDoor, clusterDoor = clusterDoor, nil
		case m.spec.Role == Gateway:
			return fmt.Errorf("%s has no port", m.spec.ID)
		case m.spec.Role == OnDemand && !m.gone && len(f.seeds) < OnDemandMachines:
			f.seeds = append(f.seeds, m.addr())
		}
		m.publish()
	}
	if boxes := f.opts.Boxes; boxes.Several() {
		f.seeds = nil
		for i := range OnDemandMachines {
			f.seeds = append(f.seeds, f.addr(boxes.hostAt(i)))
		}
	}
	if len(f.seeds) == 0 {
		for _, m := range f.nodes() {
			f.seeds = append(f.seeds, m.addr())
		}
	}
	if len(f.seeds) == 0 {
		return errors.New("every machine is gone")
	}
	return nil
}

func (f *fleet) addLocked(spec Spec) (*machine, error) {
	zone := slices.Index(Zones, spec.Zone)
	switch {
	case zone < 0:
		return nil, fmt.Errorf("%s is in the unknown zone %q", spec.ID, spec.Zone)
	case len(f.machines) >= MaxMachines:
		return nil, fmt.Errorf("one simulation can start at most %d machines", MaxMachines)
	case f.byIDLocked(spec.ID) != nil:
		return nil, fmt.Errorf("there is already a machine %s", spec.ID)
	}
	m := &machine{fleet: f, spec: spec, host: network.Host{Zone: zone, Index: len(f.machines)}}
	if f.opts.Boxes.Several() {
		var err error
		if m.host, err = f.opts.Boxes.host(spec.ID); err != nil {
			return nil, err
		}
	}
	m.publish()
	f.machines = append(f.machines, m)
	return m, nil
}

// arrive boots a new machine. One without an id gets the next.
func (f *fleet) arrive(spec Spec) error {
	f.mu.Lock()
	for n := 1; spec.ID == ""; n++ {
		if id := MachineID(spec.Role, n); f.byIDLocked(id) == nil {
			spec.ID = id
			f.say("%s arrives in %s", id, spec.Pool)
		}
	}
	m, err := f.addLocked(spec)
	f.mu.Unlock()
	if err != nil {
		return err
	}
	return m.change(func() error { return errors.Join(f.save(), m.boot()) })
}

func (f *fleet) replace(like Spec) error {
	like.ID = ""
	return f.arrive(like)
}

func (f *fleet) all() []*machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.machines)
}

// present returns the machines that are not gone.
func (f *fleet) present() []*machine {
	return slices.DeleteFunc(f.all(), func(m *machine) bool { return m.view.Load().State == Gone })
}

func (f *fleet) nodes() []*machine {
	return slices.DeleteFunc(f.present(), func(m *machine) bool { return m.spec.Role == Gateway })
}

func (f *fleet) byIDLocked(id string) *machine {
	if i := slices.IndexFunc(f.machines, func(m *machine) bool { return m.spec.ID == id }); i >= 0 {
		return f.machines[i]
	}
	return nil
}

func (f *fleet) find(ids []string) ([]*machine, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	found := make([]*machine, len(ids))
	for i, id := range ids {
		if found[i] = f.byIDLocked(id); found[i] == nil {
			return nil, fmt.Errorf("there is no machine %q: `spotkv sim machines` lists them", id)
		}
	}
	return found, nil
}

func (f *fleet) save() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.record.Founded, f.record.Machines = f.founded.Load(), nil
	for _, m := range f.machines {
		f.record.Machines = append(f.record.Machines, recordMachine{m.spec, m.view.Load().State == Gone})
	}
	return f.record.write(f.opts.Dir)
}

// shape turns the ordered limits on or off, for every link and those of later machines.
func (f *fleet) shape(on bool) error {
	f.shaping.Store(on)
	return errors.Join(f.limitZones(), each(f.present(), func(m *machine) error { return m.limit(0) }))
}

// rate returns a limit in bytes a second, or none while links are not shaped.
func (f *fleet) rate(mbit float64) int64 {
	if !f.shaping.Load() {
		return 0
	}
	return int64(BytesPerSecond(mbit))
}

// limitZones gives each box an equal share of the links between zones, and their delay.
func (f *fleet) limitZones() error {
	var delay time.Duration
	if f.shaping.Load() {
		delay = f.opts.ZoneDelay
	}
	return errors.Join(f.net.LimitZones(f.rate(f.opts.ZoneMbit/float64(f.opts.Boxes.Count()))), f.net.DelayZones(delay))
}

func (f *fleet) addr(h network.Host) string {
	return netip.AddrPortFrom(f.net.Addr(h), uint16(firstPort+h.Index)).String()
}

func (f *fleet) ended(exit Exit) {
	f.say("%s", exit)
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.exits) < maxExits {
		f.exits = append(f.exits, exit)
	}
}

// complain reports the failure of work that nobody waits for.
func (f *fleet) complain(err error) {
	if err != nil && !errors.Is(err, errGone) && !errors.Is(err, errStopping) {
		f.say("error: %v", err)
	}
}

// stop powers every machine off. SIGTERM would be a notice, and SIGKILL is always safe.
func (f *fleet) stop() {
	f.stopping.Store(true)
	f.sky.end()
	var wg sync.WaitGroup
	for _, m := range f.all() {
		wg.Go(func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			f.complain(m.powerOff())
		})
	}
	wg.Wait()
}

func (f *fleet) exitsSoFar() []Exit {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.exits)
}
