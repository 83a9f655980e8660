package main

import (
	"testing"
	"time"
)

func TestAGatewayAnswersAWriteBeforeGoRedisSendsItAgain(t *testing.T) {
	const promisedStall, goRedisTimeout = 2 * time.Second, 3 * time.Second
	c, err := parseWith(t, "", "gateway", "--seed", "a:1")
	if hold := c.Gateway.writeHold(); err != nil || hold <= promisedStall || hold >= goRedisTimeout {
		t.Errorf("a write is held for %v, %v", hold, err)
	}
	c, err = parseWith(t, "", "gateway", "--seed", "a:1", "--hold", "10s")
	if hold := c.Gateway.writeHold(); err != nil || hold != 10*time.Second {
		t.Errorf("with --hold 10s a write is held for %v, %v", hold, err)
	}
}

func TestUnorderedReachesTheGateway(t *testing.T) {
	t.Setenv("SPOTKV_UNORDERED", "true")
	c, err := parseWith(t, "", "gateway", "--seed", "a:1")
	if err != nil {
		t.Fatal(err)
	}
	if o, err := c.Gateway.options(); err != nil || !o.Unordered {
		t.Errorf("Unordered is %t, %v", o.Unordered, err)
	}
}
