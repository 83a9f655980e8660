package feed

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Place is where a feed is kept. A backup.Storage is one.
type Place interface {
	// Create stores a file whole or not at all. It fails with fs.ErrExist if there is one.
	Create(ctx context.Context, name string, content io.ReadSeeker) error
	// Open fails with fs.ErrNotExist if there is no such file.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
}

// The ways in which a chain cannot go on.
var (
	ErrNotYet = errors.New("the next segment has not been written yet")
	ErrTaken  = errors.New("another process has written the next segment")
	ErrEnded  = errors.New("the feed has ended with a cut-over")
	// ErrForked means that the place has gone back to an earlier state, has another feed, or is not mounted.
	ErrForked = errors.New("the place does not have the segments that it had before")
)

// Chain is a position between two segments of a feed. It reads the next one, or writes it.
// To create the next number is the only lock, so of two writers one gets ErrTaken, and reads what the other wrote.
type Chain struct {
	place Place
	next  uint64
	// previous is the last segment's digest, or nil if the chain has begun in the middle and read none.
	previous *digest
	ended    bool
}

// At returns the position before a segment.
func At(place Place, number uint64) *Chain {
	c := &Chain{place: place, next: number}
	if number == 1 {
		c.previous = new(digest)
	}
	return c
}

// After returns the position after a segment that had some Digest. With none, any segment of that number will do.
func After(place Place, number uint64, sum string) *Chain {
	c := At(place, number+1)
	if sum != "" {
		decoded, _ := hex.DecodeString(sum) // a malformed one fits no segment
		c.previous = new(digest)
		copy(c.previous[:], decoded)
	}
	return c
}

// Digest returns that of the last segment, which names the whole feed up to there. It is empty if the chain has read none.
func (c *Chain) Digest() string {
	if c.previous == nil {
		return ""
	}
	return hex.EncodeToString(c.previous[:])
}

// Check fails with ErrForked unless the place still has the segment before the position, and with ErrPruned if the next is gone too.
func (c *Chain) Check(ctx context.Context) error {
	if c.next == 1 {
		return nil
	}
	x, sum, err := At(c.place, c.next-1).readIndex(ctx)
	switch {
	case err == nil && (c.previous == nil || sum == *c.previous):
		c.previous, c.ended = &sum, x.End
		return nil
	case err == nil:
		return fmt.Errorf("%w: %s has been replaced", ErrForked, Name(c.next-1))
	case !errors.Is(err, ErrNotYet):
		return fmt.Errorf("read %s: %w", Name(c.next-1), err)
	}
	first, err := First(ctx, c.place)
	switch {
	case err != nil || c.next == first: // the next segment names the pruned one
		return err
	case c.next < first:
		return fmt.Errorf("segment %d %w, and the feed now begins with %d", c.next, ErrPruned, first)
	}
	return fmt.Errorf("%w: %s is gone", ErrForked, Name(c.next-1))
}

func (c *Chain) name() string { return Name(c.next) }

// Next returns the number of the segment that it would read or write.
func (c *Chain) Next() uint64 { return c.next }

func (c *Chain) pass(h *Header, sum digest) {
	c.next++
	c.previous = &sum
	c.ended = h.End
}

// Read returns the next segment, with at least the changes that have a record among some hashes.
func (c *Chain) Read(ctx context.Context, hashes cluster.HashRange) (*Segment, error) {
	if c.ended {
		return nil, ErrEnded
	}
	s, sum, err := c.read(ctx, hashes)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", c.name(), err)
	}
	c.pass(&s.Header, sum)
	return s, nil
}

// ReadHeader is Read without the changes, which it does not fetch.
func (c *Chain) ReadHeader(ctx context.Context) (*Header, error) {
	x, sum, err := c.readIndex(ctx)
	if err == nil && !c.continuesWith(&x) {
		err = ErrForked
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", c.name(), err)
	}
	c.pass(&x.Header, sum)
	return &x.Header, nil
}

func (c *Chain) readIndex(ctx context.Context) (x index, sum digest, err error) {
	err = c.open(ctx, func(file io.Reader) error {
		start, err := readIndexBytes(file)
		if err == nil {
			x, sum, _, err = decodeIndex(start)
		}
		return err
	})
	return x, sum, err
}

func (c *Chain) continuesWith(x *index) bool {
	return x.Number == c.next && (c.previous == nil || x.Previous == *c.previous)
}

func (c *Chain) read(ctx context.Context, hashes cluster.HashRange) (*Segment, digest, error) {
	var file bytes.Buffer
	err := c.open(ctx, func(in io.Reader) error {
		start, err := readIndexBytes(in)
		if err != nil {
			return err
		}
		file.Grow(len(start) + blockBytesAfter(start) + bytes.MinRead)
		file.Write(start)
		_, err = file.ReadFrom(in)
		return err
	})
	if err != nil {
		return nil, digest{}, err
	}
	x, sum, blocks, err := decodeIndex(file.Bytes())
	if err != nil {
		return nil, sum, err
	}
	if !c.continuesWith(&x) {
		return nil, sum, ErrForked
	}
	steps, err := decodeSteps(&x, blocks, hashes)
	return &Segment{x.Header, steps}, sum, err
}

func (c *Chain) open(ctx context.Context, read func(io.Reader) error) error {
	file, err := c.place.Open(ctx, c.name())
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotYet
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return read(file)
}

// Write numbers a segment, and makes it the next. After ErrTaken, Read tells what is there.
// After ErrForked the chain is of no more use. After any other failure it may be given the same segment again, whether or not that was stored.
func (c *Chain) Write(ctx context.Context, s *Segment) error {
	if c.ended {
		return ErrEnded
	}
	if c.previous == nil {
		return errors.New("a feed's last segment must be read before the next is written")
	}
	s.Number = c.next
	file, sum, err := encode(s, *c.previous)
	if err == nil {
		err = c.Check(ctx)
	}
	if err == nil {
		err = c.place.Create(ctx, c.name(), file.reader())
	}
	if errors.Is(err, fs.ErrExist) {
		var found digest
		_, found, err = c.readIndex(ctx)
		if err == nil && found != sum {
			err = ErrTaken
		}
	}
	if err == nil {
		err = c.checkStored(ctx, sum)
	}
	if errors.Is(err, ErrPruned) { // this writer has been away for so long that another's segment with its number is gone
		err = ErrTaken
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", c.name(), err)
	}
	c.pass(&s.Header, sum)
	return nil
}

// checkStored fails unless a segment that has just been created lies in the same place as the one before it.
// A volume may have been unmounted just before the write, or mounted again just after it.
func (c *Chain) checkStored(ctx context.Context, sum digest) error {
	first, err := First(ctx, c.place)
	if err == nil && c.next < first {
		err = ErrPruned
	}
	if err == nil {
		err = c.Check(ctx)
	}
	if err == nil {
		err = (&Chain{place: c.place, next: c.next + 1, previous: &sum}).Check(ctx)
	}
	return err
}
