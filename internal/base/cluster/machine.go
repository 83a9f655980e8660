package cluster

import "github.com/spotkv/spotkv/internal/base/codec"

// Machine is what a node says of itself to its cell. Only its owner raises
// Version; others may only add Gone, Fenced or Retired.
type Machine struct {
	ID      NodeID `json:"id"`
	Boot    BootID `json:"boot"`
	Version uint64 `json:"version"`
	// Outbid is the last other boot of this node whose record it replaced while it ran.
	Outbid BootID `json:"outbid,omitempty"`

	Name     string `json:"name"`
	Addr     string `json:"addr"`
	Pool     PoolID `json:"pool"`
	Zone     ZoneID `json:"zone"`
	Family   string `json:"family,omitempty"`
	OnDemand bool   `json:"on_demand,omitempty"`
	Cell     CellID `json:"cell"`
	// LinkRate is the machine's bandwidth each way, in bytes a second. Zero is unknown.
	LinkRate int64 `json:"link_rate,omitempty"`
	// Capacity is how many bytes of replicas the machine may hold. Zero is unlimited.
	Capacity int64 `json:"capacity,omitempty"`

	// Release names the program that it runs, and Formats what that can work in.
	Release string  `json:"release,omitempty"`
	Formats Formats `json:"formats,omitzero"`
	// Later is where a later release puts the fields that it adds, encoded. Gossip
	// and disks keep it whole, while they would strip any field that they do not know.
	Later codec.Opaque `json:"-" cbor:"later,omitempty"`

	// Deadline is when the cloud takes the machine, in running time. It is zero until that is near enough to empty the machine.
	Deadline Millis `json:"deadline,omitempty"`
	// AtRisk is a hint from the cloud, or a distant notice: it leads nothing, and takes only the repairs that others cannot.
	AtRisk bool `json:"at_risk,omitempty"`
	// Draining means that an operator wants the machine emptied.
	Draining bool `json:"draining,omitempty"`
	// Full means that it is at its Capacity or down to its disk's reserve. Its shards
	// refuse writes that would grow them, and do all else.
	Full bool `json:"full,omitempty"`
	// Ailing means that its disk is hung or has no space at all, so it makes nothing durable.
	Ailing bool `json:"ailing,omitempty"`
	// Slow means that it keeps others waiting much longer than its neighbours do. It leads
	// nothing, and requests pass it over. LongSlow means that it gives up its replicas too.
	Slow     bool `json:"slow,omitempty"`
	LongSlow bool `json:"long_slow,omitempty"`
	// Gone means that it was long silent and holds nothing. It may come back.
	Gone bool `json:"gone,omitempty"`
	// Fenced means that an operator gave it up for lost. It may never come back.
	Fenced bool `json:"fenced,omitempty"`
	// Retired means that it may be ended at any moment, so it never takes a replica again. See Retirement.
	Retired bool `json:"retired,omitempty"`
}

// laterFields is the content of Machine.Later.
type laterFields struct {
	Choked      bool   `cbor:"choked,omitempty"`
	OwnDeadline Millis `cbor:"own_deadline,omitempty"`
	Trails      Millis `cbor:"trails,omitempty"`
	Restarted   bool   `cbor:"restarted,omitempty"`
	Signalled   bool   `cbor:"signalled,omitempty"`
	Stopping    bool   `cbor:"stopping,omitempty"`
	Copy        bool   `cbor:"copy,omitempty"`
	MereCopy    bool   `cbor:"mere_copy,omitempty"`
	Readdressed bool   `cbor:"readdressed,omitempty"`
	Identified  bool   `cbor:"identified,omitempty"`
}

func (m *Machine) later() laterFields {
	if m.Later == "" {
		return laterFields{}
	}
	var later laterFields
	if codec.Unmarshal([]byte(m.Later), &later) != nil {
		return laterFields{}
	}
	return later
}

func (m *Machine) editLater(edit func(*laterFields)) {
	later := m.later()
	edit(&later)
	if m.Later = ""; later != (laterFields{}) {
		m.Later = codec.Opaque(codec.Marshal(later))
	}
}

// Choked reports whether a full machine is down to the room that it needs
// to delete. Its shards then refuse all writes but removals.
func (m *Machine) Choked() bool { return m.Full && m.later().Choked }

// SetChoked is for the machine's owner.
func (m *Machine) SetChoked(choked bool) { m.editLater(func(l *laterFields) { l.Choked = choked }) }

// Restarted reports whether a node has run only briefly since a restart, and so may be crashing again and again.
// A planner that keeps standing still says so too.
func (m *Machine) Restarted() bool { return m.later().Restarted }

// SetRestarted is for the machine's owner.
func (m *Machine) SetRestarted(lately bool) {
	m.editLater(func(l *laterFields) { l.Restarted = lately })
}

// Signalled reports whether its deadline is from SIGTERM alone, which may be part of a shutdown.
func (m *Machine) Signalled() bool { return m.Doomed() && m.later().Signalled }

// SetSignalled is for the machine's owner.
func (m *Machine) SetSignalled(only bool) { m.editLater(func(l *laterFields) { l.Signalled = only }) }

// Stopping reports whether it is at risk since it has been told to stop with its data, and not by a cloud's hint.
func (m *Machine) Stopping() bool { return m.AtRisk && m.later().Stopping }

// SetStopping is for the machine's owner.
func (m *Machine) SetStopping(told bool) { m.editLater(func(l *laterFields) { l.Stopping = told }) }

// Copy reports whether the machine runs on a copy of a disk, and some shard has yet to admit that copy.
func (m *Machine) Copy() bool { return m.later().Copy }

// MereCopy reports whether it is a Copy that no shard has admitted.
func (m *Machine) MereCopy() bool { return m.later().MereCopy }

// SetCopy is for the machine's owner.
func (m *Machine) SetCopy(is, mere bool) {
	m.editLater(func(l *laterFields) { l.Copy, l.MereCopy = is, mere })
}

// Readdressed reports whether the machine counts as a Copy because its disk has started at a new address, where it may be a clone.
func (m *Machine) Readdressed() bool { return m.later().Readdressed }

// SetReaddressed is for the machine's owner.
func (m *Machine) SetReaddressed(is bool) { m.editLater(func(l *laterFields) { l.Readdressed = is }) }

// Identified reports whether the run that stored this record had facts of its disk which no clone can share. Gossip leaves it out.
func (m *Machine) Identified() bool { return m.later().Identified }

// SetIdentified is for the machine's owner.
func (m *Machine) SetIdentified(is bool) { m.editLater(func(l *laterFields) { l.Identified = is }) }

// OwnDeadline is Deadline by the clock on the machine's own frames, however wrong that is.
func (m *Machine) OwnDeadline() Millis { return m.later().OwnDeadline }

// SetDeadline is for the machine's owner.
func (m *Machine) SetDeadline(agreed, own Millis) {
	m.Deadline = agreed
	m.editLater(func(l *laterFields) { l.OwnDeadline = own })
}

// Rescale moves the Deadline to a running time that its cell's Clock trails by so much. A cell's nodes do not all hear of a Tie at once.
func (m *Machine) Rescale(trails Millis) {
	if by := trails - m.later().Trails; by != 0 {
		if m.Doomed() {
			m.Deadline += by
		}
		m.editLater(func(l *laterFields) { l.Trails = trails })
	}
}

// Doomed reports whether the machine has a reclamation notice whose deadline is near.
func (m *Machine) Doomed() bool { return m.Deadline != 0 }

// Contact is enough to reach a node. Either half may be missing: a seed has no
// id, and a gateway has no address, being answered on its own connection.
type Contact struct {
	ID   NodeID `json:"id"`
	Addr string `json:"addr"`
}

// Contact returns the way to reach the machine.
func (m *Machine) Contact() Contact { return Contact{m.ID, m.Addr} }

// Newer reports whether this record of a node replaces another. Twins can write
// the same version, and every table must then keep the same one of the two.
func (m *Machine) Newer(than *Machine) bool {
	return m.Version > than.Version || (m.Version == than.Version && m.Boot > than.Boot)
}
