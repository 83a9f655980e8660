package feed

import (
	"bytes"
	"context"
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
	ErrForked = errors.New("the segment does not follow the one before it")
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

func (c *Chain) name() string { return fmt.Sprintf("feed/%016d", c.next) }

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

func (c *Chain) read(ctx context.Context, hashes cluster.HashRange) (*Segment, digest, error) {
	file, err := c.fetch(ctx)
	if err != nil {
		return nil, digest{}, err
	}
	x, sum, blocks, err := decodeIndex(file)
	if err != nil {
		return nil, sum, err
	}
	if x.Number != c.next || (c.previous != nil && x.Previous != *c.previous) {
		return nil, sum, ErrForked
	}
	steps, err := decodeSteps(&x, blocks, hashes)
	return &Segment{x.Header, steps}, sum, err
}

func (c *Chain) fetch(ctx context.Context) ([]byte, error) {
	in, err := c.place.Open(ctx, c.name())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotYet
	}
	if err != nil {
		return nil, err
	}
	defer in.Close()
	var file bytes.Buffer
	_, err = io.Copy(&file, in)
	return file.Bytes(), err
}

// Write numbers a segment, and makes it the next. After ErrTaken, or a failure that may have stored it all the same, Read tells what is there.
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
		err = c.place.Create(ctx, c.name(), bytes.NewReader(file))
	}
	if errors.Is(err, fs.ErrExist) {
		err = ErrTaken
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", c.name(), err)
	}
	c.pass(&s.Header, sum)
	return nil
}
