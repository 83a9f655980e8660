package clients

import (
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"
)

// cuttable returns the address of a proxy, and a way to end the connections that it has.
func cuttable(t *testing.T, addr string) (through string, cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var conns sync.Map
	cut = func() {
		for conn := range conns.Range {
			conn.(net.Conn).Close()
		}
	}
	t.Cleanup(func() { listener.Close(); cut() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", addr)
			if err != nil {
				near.Close()
				continue
			}
			conns.Store(near, nil)
			go func() { _, _ = io.Copy(near, far) }()
			go func() { _, _ = io.Copy(far, near); far.Close() }()
		}
	}()
	return listener.Addr().String(), cut
}

// lostWatch has a key change and the connection end between a WATCH and its transaction, which must then fail.
func lostWatch(t *testing.T, addr string) {
	const key = "lost-watch:go"
	ctx, direct := t.Context(), connect(t, addr)
	through, cut := cuttable(t, addr)
	other, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{through}, DisableCache: true})
	check(t, err)
	defer other.Close()
	for name, transaction := range map[string]func(meanwhile func()) error{
		"go-redis": func(meanwhile func()) error {
			return connect(t, through).Watch(ctx, func(tx *redis.Tx) error {
				meanwhile()
				_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error { return pipe.Set(ctx, key, "stale", 0).Err() })
				return err
			}, key)
		},
		"valkey-go": func(meanwhile func()) error {
			return other.Dedicated(func(c valkey.DedicatedClient) (err error) {
				check(t, c.Do(ctx, c.B().Watch().Key(key).Build()).Error())
				meanwhile()
				for _, result := range c.DoMulti(ctx, c.B().Multi().Build(), c.B().Set().Key(key).Value("stale").Build(), c.B().Exec().Build()) {
					err = errors.Join(err, result.Error())
				}
				return err
			})
		},
	} {
		if transaction(func() { check(t, direct.Set(ctx, key, name, 0).Err()); cut() }) == nil {
			t.Errorf("%s reported no error", name)
		}
		expect(t, name)(direct.Get(ctx, key).Result())
	}
}
