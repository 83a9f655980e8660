package txn

import (
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// image is what a computation has of its shards.
type image struct {
	// states has each shard's time and the like, in the order in which they came.
	states []byte
	// pieces line up with the plan's parts.
	pieces []piece
	// keys, rows and spare sum those of the pieces.
	keys, rows, spare int
}

// piece is what one shard has given.
type piece struct {
	// keys are their own rows, and rows is what its latest run has handed out. Spare has rows that came on a guess.
	keys, rows, spare []byte
	// looked is how many bytes at the start of spare the host has asked for by name. Lookups are those that it lacks now, or nil.
	looked  int
	lookups *command.Page
	// stored is the bytes of the keys' collections, and needed those that the commands are known to read.
	stored, needed int
	// large means that the commands have to run there for its rows, and short that not all those needed did fit.
	large, short bool
}

func (m *image) add(at int, f command.Fetched) {
	p := &m.pieces[at]
	m.states, m.keys, m.spare = append(m.states, f.State...), m.keys+len(f.Keys), m.spare+len(f.Along)
	p.keys, p.spare, p.stored = append(p.keys, f.Keys...), append(p.spare, f.Along...), p.stored+f.Stored
}

// replace takes in a run's rows. Those of an earlier run go: if they are needed, this one has read them too.
func (m *image) replace(at int, c *command.Computed) {
	p := &m.pieces[at]
	m.rows += len(c.Rows) - len(p.rows)
	p.rows, p.needed, p.large, p.short = slices.Clone(c.Rows), c.Needed, true, c.Short
}

// guess takes in the rows of a run that had no other shard's.
func (m *image) guess(at int, rows []byte) {
	p := &m.pieces[at]
	if len(rows) > 0 {
		m.spare, p.spare = m.spare+p.looked+len(rows)-len(p.spare), slices.Concat(p.spare[:p.looked], rows)
	}
}

// addLooked takes in rows that the host has asked for.
func (m *image) addLooked(at int, rows []byte) {
	p := &m.pieces[at]
	m.spare, p.looked, p.spare = m.spare+len(rows), p.looked+len(rows), slices.Concat(rows, p.spare)
}

func (m *image) dropRows() {
	for i := range m.pieces {
		m.pieces[i].rows, m.rows = nil, 0
	}
}

func (m *image) size() int { return len(m.states) + m.keys + m.rows + m.spare }

// sizeFor returns the bytes of the image for a run at a piece's shard, without the spare rows and with them.
func (m *image) sizeFor(at int) (least, all int) {
	p := &m.pieces[at]
	least = len(m.states) + m.keys - len(p.keys) + m.rows - len(p.rows)
	return least, least + m.spare - len(p.spare)
}

// encodeFor returns the image for a run at a piece's shard. To fit some room it leaves out the spare rows, and then the host's.
func (m *image) encodeFor(at, host, room int) []byte {
	least, all := m.sizeFor(at)
	b := append(make([]byte, 0, min(all, room)), m.states...)
	for i, p := range m.pieces {
		if i == at {
			continue
		}
		if b = append(b, p.keys...); i != host || least <= room {
			b = append(b, p.rows...)
		}
		if all <= room {
			b = append(b, p.spare...)
		}
	}
	return b
}

// encodeAll returns all that was fetched.
func (m *image) encodeAll() []byte {
	b := append(make([]byte, 0, m.size()), m.states...)
	for _, p := range m.pieces {
		b = append(append(b, p.keys...), p.spare...)
	}
	return b
}

// largest returns the piece whose keys hold the most.
func (m *image) largest() (at int) {
	for i, p := range m.pieces {
		if best := &m.pieces[at]; p.stored+len(p.keys) > best.stored+len(best.keys) {
			at = i
		}
	}
	return at
}

// mostNeeded returns the piece of which the commands read the most. One is preferred among equals.
func (m *image) mostNeeded(at int) int {
	for i, p := range m.pieces {
		if p.needed > m.pieces[at].needed {
			at = i
		}
	}
	return at
}

// short reports whether a shard has had to keep back rows that are needed.
func (m *image) short() bool {
	return slices.ContainsFunc(m.pieces, func(p piece) bool { return p.short })
}

// shareOf returns how many bytes of rows a piece may have: what is needed of it, and an even share of the host's free room.
func (m *image) shareOf(at, host, room int) int {
	room, others := room-len(m.states)-m.keys, 0
	free := room
	for i, p := range m.pieces {
		if p.large && i != host {
			free, others = free-p.needed, others+1
		}
	}
	return max(min(m.pieces[at].needed+free/max(others, 1), room), 0)
}
