package detsim

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A run draws from many streams of random numbers, so that a change in one place does not deal the whole seed again.
// One more frame moves the later delays of its own link. It changes no fault, story, command, node id or clock.
//
//   - Each link, process, disk and client has a stream that depends only on the seed and on its name. So has each
//     phase of a run, and each kind of aimed fault.
//   - Each fault, story, wait and scheduled event gets a fork of the stream that started it. How much it then draws,
//     which may depend on the cluster's state, does not matter to anything after it.
//
// Code draws with chance, between, pick and rand, from whichever stream is current.

// stream is one series of random numbers.
type stream struct {
	numbers rand.PCG
	// id tells it from every other stream, and forks counts those that were made of it.
	id, forks uint64
}

func newStream(a, b uint64) stream {
	id := scramble(scramble(a) + b)
	return stream{numbers: *rand.NewPCG(id, scramble(id)), id: id}
}

// scramble maps numbers that are alike to numbers that are not.
func scramble(n uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	n = (n + odd) * odd
	n = (n ^ n>>32) * odd
	return n ^ n>>29
}

// fork makes a stream that depends on how many forks came before it, and not on any draw.
func (s *stream) fork() stream {
	s.forks++
	return newStream(s.id, s.forks)
}

// streams are all those of a run. As a rand.Source it draws from the current one.
type streams struct {
	runSeed uint64
	timing  uint64
	named   map[string]*stream
	current *stream
}

func newStreams(seed, timing uint64) streams {
	s := streams{runSeed: seed, timing: timing, named: map[string]*stream{}}
	s.beginPhase("setup")
	return s
}

// Uint64 implements rand.Source.
func (s *streams) Uint64() uint64 { return s.current.numbers.Uint64() }

// streamOf returns the stream of a name, which goes on where its last user stopped.
func (s *streams) streamOf(words ...string) *stream {
	name := strings.Join(words, " ")
	if s.named[name] == nil {
		made := newStream(s.runSeed, xxhash.Sum64String(name))
		s.named[name] = &made
	}
	return s.named[name]
}

// delaysOf is streamOf for a stream that Options.Timing changes.
func (s *streams) delaysOf(words ...string) *stream {
	if s.timing != 0 {
		words = append(words, strconv.FormatUint(s.timing, 10))
	}
	return s.streamOf(words...)
}

// beginPhase gives the run's script a new stream.
func (s *streams) beginPhase(name string) { s.current = s.streamOf("phase", name) }

// interruption remembers the stream that was current.
type interruption struct {
	streams *streams
	before  *stream
}

func (i interruption) end() { i.streams.current = i.before }

// drawFrom makes a stream the current one. Use it as: defer w.drawFrom(stream).end()
func (s *streams) drawFrom(next *stream) interruption {
	i := interruption{s, s.current}
	s.current = next
	return i
}

// drawFromFork is drawFrom with a new fork of a stream.
func (s *streams) drawFromFork(parent *stream) interruption {
	fork := parent.fork()
	return s.drawFrom(&fork)
}

// apart runs some work on a fork of the current stream.
func (s *streams) apart(work func()) {
	defer s.drawFromFork(s.current).end()
	work()
}

// newRand returns a stream for the code under test.
func (s *streams) newRand() *rand.Rand {
	fork := s.current.fork()
	return rand.New(&fork.numbers)
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.rand.Int64N(int64(hi-lo)+1))
}

// pick returns one of the choices, or the zero value if there is none.
func pick[T any](w *world, choices ...T) (choice T) {
	if len(choices) > 0 {
		choice = choices[w.rand.IntN(len(choices))]
	}
	return choice
}
