package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestDBSIZELeavesOutExpiredKeysOfALargeShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, Options{})
		var pairs []string
		for i := range 1000 {
			pairs = append(pairs, fmt.Sprint("{t}", i), "v")
		}
		s := w.dial()
		s.ask("mset "+strings.Join(pairs, " "), "set {t}brief v px 10")
		w.run(time.Second)
		if size := s.ask("dbsize"); size != "1000" {
			t.Errorf("DBSIZE is %s", size)
		}
		w.finish()
	})
}
