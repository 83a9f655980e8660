package client

import (
	"fmt"
	"testing"
)

func TestAScriptMayUseUndeclaredKeys(t *testing.T) {
	const script = "redis.call('incr', KEYS[1]) return redis.call('incrby', KEYS[1] .. ':total', 5)"
	c := InMemory()
	for range 2 {
		if n, err := c.Once("token", 0).Eval(t.Context(), script, []string{"a"}); n != int64(5) || err != nil {
			t.Errorf("with a token: %v, %v", n, err)
		}
	}
	if replies, err := c.Transaction(t.Context(), []string{"eval", script, "1", "a"}, []string{"get", "a"}); fmt.Sprint(replies) != "[10 2]" || err != nil {
		t.Errorf("in a transaction: %v, %v", replies, err)
	}
}
