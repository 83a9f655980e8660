package provider

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider/metadata"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

// Verb is something the provider can do to a machine at once.
type Verb string

// The verbs. Where one uses a field of Action, its comment names it.
const (
	Notice      Verb = "notice"   // state a deadline, Notice from now, in the metadata
	Withdraw    Verb = "withdraw" // take back notice and hint
	Hint        Verb = "hint"     // recommend rebalancing
	Sigterm     Verb = "sigterm"  // give notice by signal only
	Destroy     Verb = "destroy"  // cut the network, kill the process, delete the disk
	Arrive      Verb = "arrive"   // start the new machine Spec
	Crash       Verb = "crash"
	PowerOff    Verb = "power-off" // a crash after which the machine boots again
	Restart     Verb = "restart"
	Pause       Verb = "pause"
	Resume      Verb = "resume"
	CutBoth     Verb = "cut"
	CutIn       Verb = "cut-in"
	CutOut      Verb = "cut-out"
	Partition   Verb = "partition" // separate the machines from Others, or if OneWay only silence them
	Heal        Verb = "heal"      // end every cut and partition that was aimed at the machine
	Throttle    Verb = "throttle"  // limit the link to Mbit, or with zero as ordered
	Slow        Verb = "slow"      // replace its Slowness
	Backup      Verb = "backup"    // back the cluster up from the machine, and return when that is done
	Misbehave   Verb = "metadata"  // give the metadata service Fault
	SaveDisk    Verb = "save-disk" // take an image of the disk, even while it runs
	RestoreDisk Verb = "restore-disk"
	WipeDisk    Verb = "wipe-disk"
	FlipBits    Verb = "flip-bits" // in files chosen by Seed
	Truncate    Verb = "truncate"  // a file chosen by Seed
)

// Action is one verb, done to some machines at the same time.
type Action struct {
	Do       Verb
	Machines []string
	Notice   time.Duration
	Spec     Spec
	Others   []string
	OneWay   bool
	Mbit     float64
	Fault    metadata.Fault
	Seed     uint64
	Slowness Slowness
}

func (f *fleet) act(a Action) error {
	if a.Do == Arrive {
		return f.arrive(a.Spec)
	}
	targets, err := f.find(a.Machines)
	if err != nil {
		return err
	}
	if a.Do == Partition {
		return f.partition(targets, a)
	}
	if a.Do == Backup && len(targets) == 1 {
		return f.backUp(targets[0])
	}
	return each(targets, func(m *machine) error { return m.act(a) })
}

// each works on machines all at once, since many verbs wait for the kernel.
func each(machines []*machine, work func(*machine) error) error {
	errs := make([]error, len(machines))
	var wg sync.WaitGroup
	for i, m := range machines {
		wg.Go(func() { errs[i] = m.change(func() error { return work(m) }) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

func (m *machine) act(a Action) error {
	self := []network.Host{m.host}
	switch a.Do {
	case Notice:
		m.doomed = true
		m.metadata.SetDeadline(time.Now().Add(a.Notice))
	case Withdraw:
		m.doomed = false
		m.metadata.SetDeadline(time.Time{})
		m.metadata.SetHint(time.Time{})
	case Hint:
		m.metadata.SetHint(time.Now())
	case Misbehave:
		m.metadata.SetFault(a.Fault)
	case Sigterm:
		m.doomed = true
		return m.signal(syscall.SIGTERM)
	case Destroy:
		return m.destroy()
	case Crash:
		m.kill()
	case PowerOff:
		return m.powerOff()
	case Slow:
		return m.slow(a.Slowness)
	case Restart:
		m.kill()
		return m.start()
	case Pause:
		return m.pause()
	case Resume:
		m.paused = false
		return m.signal(syscall.SIGCONT)
	case CutBoth:
		return errors.Join(m.block(self, nil), m.block(nil, self))
	case CutIn:
		return m.block(nil, self)
	case CutOut:
		return m.block(self, nil)
	case Heal:
		return m.heal()
	case Throttle:
		return m.limit(a.Mbit)
	case SaveDisk:
		return m.saveDisk()
	case RestoreDisk, WipeDisk: // a machine gets another disk only by booting from it
		return errors.Join(m.powerOff(), m.damageDisk(a))
	case FlipBits, Truncate:
		m.kill()
		return m.damageDisk(a)
	default:
		return fmt.Errorf("unknown action %q", a.Do)
	}
	return nil
}

func (f *fleet) partition(side []*machine, a Action) error {
	far, err := f.hosts(a.Others)
	if err != nil {
		return err
	}
	return each(side, func(m *machine) error {
		self := []network.Host{m.host}
		if err := m.block(self, far); err != nil || a.OneWay {
			return err
		}
		return m.block(far, self)
	})
}

// Reclaim is a whole reclamation, timed by the provider.
type Reclaim struct {
	// Machine or Pool says what to take.
	Machine, Pool string
	// Over spreads a pool's notices over a time.
	Notice, Over time.Duration
}

// Spread returns when the ith of n things happens, if they take a time from first to last.
func Spread(over time.Duration, i, n int) time.Duration {
	return over * time.Duration(i) / time.Duration(max(n-1, 1))
}

func (f *fleet) reclaim(r Reclaim) error {
	if r.Notice < 0 || r.Over < 0 {
		return errors.New("a duration cannot be negative")
	}
	targets, err := f.reclaimable(r)
	if err != nil {
		return err
	}
	var now []*machine
	for i, m := range targets {
		if wait := Spread(r.Over, i, len(targets)); wait > 0 {
			f.later(wait, m, func() error { return m.reclaim(r.Notice) })
		} else {
			now = append(now, m)
		}
	}
	return each(now, func(m *machine) error { return m.reclaim(r.Notice) })
}

func (f *fleet) reclaimable(r Reclaim) ([]*machine, error) {
	if r.Machine != "" {
		targets, err := f.find([]string{r.Machine})
		if err == nil && targets[0].spec.Role == Gateway {
			return nil, errors.New("a gateway is never reclaimed: crash it instead")
		}
		return targets, err
	}
	var targets []*machine
	for _, m := range f.all() {
		if r.Pool != "" && m.spec.Pool == r.Pool && m.view.Load().State != Gone {
			targets = append(targets, m)
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("no machine is in a pool named %q", r.Pool)
	}
	return targets, nil
}

func (m *machine) reclaim(notice time.Duration) error {
	f := m.fleet
	if notice > 0 {
		// A second notice may bring the deadline forward, but the first still stands.
		if deadline := time.Now().Add(notice); m.deadline.IsZero() || deadline.Before(m.deadline) {
			m.deadline = deadline
			f.say("%s has %s of notice", m.spec.ID, notice)
			f.later(notice, m, func() error { return m.reclaim(0) })
			return m.act(Action{Do: Notice, Notice: notice})
		}
		return nil
	}
	if after := f.opts.ReplaceAfter; after != nil {
		time.AfterFunc(*after, func() { f.complain(f.replace(m.spec)) })
	}
	f.say("%s is reclaimed", m.spec.ID)
	return m.destroy()
}

// later works on a machine after a time, unless it has gone by then.
func (f *fleet) later(wait time.Duration, m *machine, work func() error) {
	time.AfterFunc(wait, func() { f.complain(m.change(work)) })
}
