package traffic

import (
	"context"
	"errors"
	"time"
)

// Generator is one source of traffic, with keys of its own.
type Generator struct{}

// New checks a configuration. It opens no connection.
func New(cfg Config) (*Generator, error) {
	_, err := cfg.withDefaults()
	return &Generator{}, err
}

// Preload writes this generator's share of the data.
func (g *Generator) Preload(context.Context) error { return errors.ErrUnsupported }

// Progress returns how much of Preload or Finish is done, from 0 to 1. Any goroutine may call it.
func (g *Generator) Progress() float64 { return 0 }

// Run sends traffic from start, which may be in the future, until ctx ends, and
// then waits for the requests in flight.
func (g *Generator) Run(_ context.Context, _ time.Time) error { return errors.ErrUnsupported }

// Recent returns the last n whole seconds of Run as one. Any goroutine may call it.
func (g *Generator) Recent(_ int) Second { return Second{} }

// Finish reads back every key, and checks all answers.
func (g *Generator) Finish(context.Context) (*Result, error) { return nil, errors.ErrUnsupported }
