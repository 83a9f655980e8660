package replica

import "testing"

// A gateway that reaches only one voter, which is cut off from the leader, need not know whom to suspect.
func TestARequestOnADetourGoesOnToTheLeader(t *testing.T) {
	r := admittedLoneNode(t).Replica(0)
	var q request
	if to := r.detour(&q); to != 0 {
		t.Errorf("a request straight from a gateway, which can ask the leader itself, goes to %v", to)
	}
	if q.Trail.Push(7); r.detour(&q) != 5 {
		t.Errorf("a request from another voter goes to %v, not to the leader", r.detour(&q))
	}
}
