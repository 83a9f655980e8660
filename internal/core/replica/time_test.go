package replica

import (
	"strconv"
	"testing"
	"time"
)

func TestAScriptsTimeRunsOnThoughTheClocksHaveGoneBack(t *testing.T) {
	w := newStory(t)
	w.do("cluster", []string{"5", "5"})
	w.arrives("1", w.attempt(1, "SET k v"), "OK")
	w.machine("1").skew = -time.Hour
	w.run(25 * time.Second)
	w.machine("1").host.Serving.Unstepped = w.wall()
	w.arrives("1", w.attempt(1, "EVAL return(redis.call('time')[1]) 0"), strconv.Itoa(int(w.wall()/1000)))
}
