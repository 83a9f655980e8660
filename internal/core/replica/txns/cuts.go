package txns

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// maxOpenCuts is how many backups may be under way at once. One that was interrupted counts until newer ones push it out.
const maxOpenCuts = 4

// Cuts is what a shard knows of backups. It crosses a cut with its first step of a transaction after it has
// heard of that cut, and a backup takes it as it is at any time before then. docs/replication.md has the argument.
type Cuts struct {
	// Heard is the highest cut, and Crossed is what Heard was at the last step of a transaction.
	// LastStep is the entry of the last that did more than drop one, which a backup leaves out in any case.
	Heard, Crossed wire.Cut
	LastStep       uint64
	// Open has the cuts whose backups have not ended, the latest to be heard of first, and then zeros.
	Open [maxOpenCuts]wire.Cut
}

// Cuts returns what the shard knows of backups.
func (t *Table) Cuts() Cuts {
	if t == nil {
		return Cuts{}
	}
	return t.cuts
}

// OpenBetween reports whether a backup is under way whose cut is after one and not after another.
func (c Cuts) OpenBetween(after, upTo wire.Cut) bool {
	return slices.ContainsFunc(c.Open[:], func(cut wire.Cut) bool { return after < cut && cut <= upTo })
}

// take notes a step of the entry at an index.
func (c *Cuts) take(s *wire.Step, index uint64) {
	switch at := slices.Index(c.Open[:], s.Cut); {
	case s.Kind.Drops():
		c.Crossed = c.Heard
	case s.Kind.OfTransaction():
		c.Crossed, c.LastStep = c.Heard, index
	case s.Kind == wire.Announce && at < 0:
		copy(c.Open[1:], c.Open[:])
		c.Open[0], c.Heard = s.Cut, max(c.Heard, s.Cut)
	case s.Kind == wire.Dismiss && at >= 0:
		_ = slices.Delete(c.Open[:], at, at+1) // which leaves a zero at the end
	}
}

func (c *Cuts) append(dst []byte) []byte {
	dst = codec.AppendUints(dst, uint64(c.Heard), uint64(c.Crossed), c.LastStep)
	for _, cut := range c.Open {
		dst = codec.AppendUints(dst, uint64(cut))
	}
	return dst
}

func readCuts(r *codec.Reader) Cuts {
	c := Cuts{Heard: wire.Cut(r.Uint()), Crossed: wire.Cut(r.Uint()), LastStep: r.Uint()}
	for i := range c.Open {
		c.Open[i] = wire.Cut(r.Uint())
	}
	return c
}
