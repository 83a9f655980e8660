package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// workers implements eval.Pool. Each job takes a while, in which its node goes on.
type workers struct {
	eval.Evaluator
	m *machine
	p *process
}

func newWorkers(m *machine) *workers { return &workers{command.NewEvaluator(), m, m.process} }

func (s *workers) Go(_ eval.Lane, work func(eval.Evaluator), done func()) {
	w := s.p.w
	delay := w.between(0, pick(w, 100*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond))
	if s.m.health.slow {
		delay += w.between(0, 700*time.Millisecond)
	}
	var try func()
	try = func() {
		switch {
		case !s.p.alive():
		case s.m.health.hung:
			w.after(stallPoll, try)
		default:
			w.reached["state: evaluation by a worker"]++
			work(s.Evaluator)
			s.p.post(done)
		}
	}
	w.after(delay, try)
}
