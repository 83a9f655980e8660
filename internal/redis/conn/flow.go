package conn

import (
	"time"
)

// Nothing in RESP or TCP says where a pipeline ends, so a ban goes by whether the client has run out of input to send.
// Input comes in bursts, with gaps at which the socket was empty. A gap is whole if it falls between commands, and where
// the network would not have put it. Only such a gap can be the client's own, however slow the link is.
// journal/bugs/behind-failed-write.md shows that no rule can be exact.

const (
	// restTime is how long a client that was sending a pipeline must pause. It outlasts the resending of a lost packet.
	restTime = 250 * time.Millisecond
	// bulkBytes of several commands in one burst are taken for part of a pipeline. Libraries write those in larger pieces.
	bulkBytes = 4 << 10
	// A connection that many callers share never pauses for that long. So many whole gaps count for the same, after small bursts and after large ones.
	smallBursts, largeBursts = 8, 256
)

// flow follows a connection's input.
type flow struct {
	// doubt is how much longer the client must pause before it is taken to have sent all that it had.
	doubt time.Duration
	// idle is by how much whole gaps have outlasted the others since the client last rested. A pipeline that a link cuts is idle
	// within commands. A shared connection with large values is cut as well, but is idle mostly between them.
	idle time.Duration
	// bytes and commands are those of the present burst, and last is when its latest input came.
	bytes, commands int
	last            time.Duration
	// filled is that input's. The client may have ended there too, which only a whole rest shows.
	filled bool
	// restsAt is when the doubt will be over if nothing more comes, and restedAt when it last was before more came.
	restsAt, restedAt time.Duration
}

// arrive takes in some input, and reports whether the client had rested before it. Midway means that it continues a command.
func (f *flow) arrive(a Arrival, bytes int, midway bool) (rested bool) {
	if a.Gap {
		gap := a.At - f.last
		if !midway && (!a.Cut || (f.filled && gap >= restTime)) {
			bursts := time.Duration(smallBursts)
			if f.bytes >= bulkBytes {
				bursts = largeBursts
			}
			f.doubt = max(f.doubt-gap-restTime/bursts, 0)
			f.idle += gap
			if rested = f.doubt == 0 || f.idle >= restTime; rested {
				f.doubt, f.idle, f.restedAt = 0, 0, a.At
			}
		} else {
			f.idle = max(f.idle-gap, 0)
			if f.commands > 0 { // or it is only one large command
				f.doubt = restTime
			}
		}
		f.bytes, f.commands = 0, 0
	}
	f.bytes, f.last, f.filled = f.bytes+bytes, a.At, a.Filled
	f.expect(false)
	return rested
}

func (f *flow) noteCommand() {
	if f.commands++; f.doubt == 0 && f.commands > 1 && f.bytes >= bulkBytes {
		f.doubt = restTime
		f.expect(false)
	}
}

// expect works out restsAt, for input that so far ends within a command or not.
func (f *flow) expect(midway bool) {
	doubt := f.doubt
	if f.filled || (midway && f.commands > 0) {
		doubt = restTime
	}
	f.restsAt = f.last + doubt
}
