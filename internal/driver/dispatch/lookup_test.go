//go:build !race

// The test replaces a global that other tests' last dials may still read.

package dispatch

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

func TestALookupDoesNotCountAgainstTheSeeds(t *testing.T) {
	answer := make(chan struct{})
	defer func(was *net.Resolver) { net.DefaultResolver = was }(net.DefaultResolver)
	// It sends nothing anywhere.
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		<-answer
		return nil, errors.New("no name server")
	}}
	const timeout, lookup = 500 * time.Millisecond, 1500 * time.Millisecond
	began := time.Now()
	time.AfterFunc(lookup, func() { close(answer) })
	_, err := Dial(t.Context(), Options{Seeds: []string{"seeds.test:7000"}, SeedTimeout: timeout})
	if took := time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took < lookup {
		t.Errorf("after %v: %v", took, err)
	}
}
