package bulk

// Limit implements node.Copier.
func (s *Service) Limit(rate float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limitGate.stretch(s.limit / rate)
	s.limit = rate
}

func (s *Service) limitRate() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limit
}

// Arrived implements node.Copier.
func (s *Service) Arrived() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.arrived
}

// allowance is the bytes that one copy may still be granted under the node's
// limit. It is taken a whole maxChunkBytes at a time: to slow copies down with
// smaller chunks would cost more of the processors that the limit is to spare.
type allowance struct {
	service *Service
	turn    *turn
	left    int
}

// cover waits until a chunk is allowed.
func (a *allowance) cover(chunk int, await func(<-chan struct{}) error) error {
	if a.left >= chunk {
		return nil
	}
	err := a.service.limitGate.pass(a.turn, maxChunkBytes, a.service.limitRate(), await)
	if err == nil {
		a.left += maxChunkBytes
	}
	return err
}

func (a *allowance) refund() {
	a.service.limitGate.refund(a.turn.timeFor(a.left, a.service.limitRate()))
}
