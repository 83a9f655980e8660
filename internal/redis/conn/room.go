package conn

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// In an outage, patient commands pile up in the gateway's memory. None is refused for that. Instead:
//
//  1. Once the gateway holds waitingShare of its memory for commands, a connection whose patient commands wait takes no more.
//     That leaves room for the large commands of shards that serve.
//  2. If memory runs short all the same, a patient command is put off where an ordinary one would be refused.
//     Its connection is not read meanwhile.
//  3. Connections that each hold part of a command or of a transaction could wait for each other's memory for good. So while no
//     whole patient command is under way, one connection in each memoryCheck may overdraw the memory to finish its own.

const (
	// waitingShare is the divisor of Memory.Commands from which the first rule holds.
	waitingShare = 8
	// memoryCheck is how often a command that was put off looks for room.
	memoryCheck = 100 * time.Millisecond
)

// fillsWaitingShare reports whether the first rule stops the connection's input.
func (p *pipeline) fillsWaitingShare() bool {
	waits := p.held > lightBytes && p.retries.leadsPatiently() && p.now-p.ops.Front().queued >= stallTime
	return waits && p.shared.held.Load() > int64(p.shared.Memory.Commands)/waitingShare
}

// isPatient reports whether the command in hand is patient, or is part of a transaction that is.
func (c *session) isPatient() bool { return c.patient || (c.tx.open && c.tx.patient) }

// hasRoomFor reports whether there is memory for a command that has been read whole.
func (c *session) hasRoomFor(spec *command.Spec, args command.Args) bool {
	size := command.EncodedLen(args)
	if spec.Has(command.Script | command.Wraps) { // an EVALSHA grows by its source
		size += budget.SmallBytes
	}
	switch {
	case c.overdraws:
		return true
	case c.pipe.in.held >= size && !c.tx.open: // it only moves out of the reader
		return true
	case c.pipe.in.held+c.tx.bytes > 0:
		return c.shared.finishes(size)
	}
	return c.shared.Memory.Commands.Admits(int(c.shared.held.Load()), size)
}

// grantsOverdraft reports whether the third rule lets the connection that asks go on.
func (s *Shared) grantsOverdraft(now time.Duration) bool {
	next := s.nextOverdraft.Load()
	return s.patientOps.Load() == 0 && int64(now) >= next && s.nextOverdraft.CompareAndSwap(next, int64(now+memoryCheck))
}

// awaitRoom puts off the command in hand until there is room for it, or its connection is dismissed.
func (c *session) awaitRoom(hasRoom func() bool, then func()) {
	p := c.pipe
	p.retries.awaitsRoom = true
	isOver := func() bool {
		c.pausedUntil = p.now + memoryCheck
		if p.dismissed() || hasRoom() {
			return true
		}
		c.overdraws = c.shared.grantsOverdraft(p.now)
		return c.overdraws
	}
	c.await(isOver, func() {
		p.retries.awaitsRoom = false
		then()
	})
}

// putsOffArrival is for a large command that the reader has refused for a shortage of memory.
// It takes that refusal back if the words so far show a patient command, or may yet, and reports whether it has.
func (c *session) putsOffArrival() bool {
	begun := c.reader.Begun()
	if len(begun) == 0 || !c.mayBePatient() || c.pipe.dismissed() {
		return false
	}
	spec := command.Lookup(begun[0])
	keysFollow := len(begun) == 1 && spec != nil && spec.Has(command.Script)
	patient := keysFollow || c.wishes.patient || c.tx.patient || slices.ContainsFunc(begun[1:], c.shared.patientKeys.has)
	if !patient || !c.reader.Keep(userLimits) {
		return false
	}
	hasRoom := func() bool { return c.limits(c.pipe.in.held > 0) == userLimits }
	c.awaitRoom(hasRoom, func() {
		if c.pipe.dismissed() {
			c.reader.Discard()
			c.refuseUnread(errOverloaded)
		}
	})
	return true
}
