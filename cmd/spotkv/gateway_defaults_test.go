package main

import (
	"testing"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestOnlyBullMQsKeysAreGuardedByDefault(t *testing.T) {
	var g gatewayCommand
	_, err := kong.Must(&g).Parse([]string{"--seed", "127.0.0.1:7000"})
	if err != nil || len(g.GuardedKeys) != 1 {
		t.Fatal(err, g.GuardedKeys)
	}
	for key, guarded := range map[string]bool{"bull:orders:stalled": true, "bull:{orders}:stalled": true, "orders:stalled": false, "rq:job:stalled": false} {
		if command.Match([]byte(g.GuardedKeys[0]), []byte(key)) != guarded {
			t.Errorf("%s is guarded: %t", key, !guarded)
		}
	}
}
