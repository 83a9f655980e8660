package gateway

import (
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestAnEntryWakesEveryReaderAndOneConsumerOfEachGroup(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		producer := dial().block("xadd s 1 f old", "xgroup create s g $", "xgroup create s h $", "xgroup create other h $ mkstream")
		producer.expect("$1-0", "+OK", "+OK", "+OK")
		woken := []*peer{
			dial().block("xread block 0 streams s $"), dial().block("xread count 9 block 0 streams absent s $ $"), dial().block("xread block 0 streams s 1"),
			dial().block("xreadgroup group g ann block 0 streams s >"), dial().block("xreadgroup group h ann block 0 streams other s > >"),
		}
		next, ahead := dial().block("xreadgroup group g bob block 0 streams s >"), dial().block("xread block 0 streams s 2")
		producer.block("xadd s 2 f new")
		for _, p := range woken {
			p.expect("*[*[$s *[*[$2-0 *[$f $new]]]]]")
		}
		producer.block("xadd s 3 f newer")
		next.expect("*[*[$s *[*[$3-0 *[$f $newer]]]]]")
		ahead.expect("*[*[$s *[*[$3-0 *[$f $newer]]]]]")
	})
}

func TestABlockedReadOfAStreamEndsAsValkeysDoes(t *testing.T) {
	withClients(t, commandtest.NewCluster(16), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		const asGroup, entry = "xreadgroup group g ann block 3000 streams s >", "*[*[$s *[*[$5-0 *[$f $v]]]]]"
		for _, c := range [][3]string{
			{asGroup, "ping", "nil"}, {asGroup, "del s", "-NOGROUP"}, {asGroup, "xgroup destroy s g", "-NOGROUP"}, {asGroup, "set s v", "-WRONGTYPE"},
			{asGroup, "xgroup setid s g 0", entry}, {"xreadgroup group g ann block 0 streams s 0", "ping", "*[*[$s *[]]]"},
			{"xread block 3000 streams s $", "set s v", "nil"}, {"xread block 0 streams s +", "ping", entry}, {"xread block 0 streams s x", "ping", "-ERR Invalid"},
			{"xread block 0 streams t +", "rename s t", "*[*[$t *[*[$5-0 *[$f $v]]]]]"},
		} {
			other := dial().block("del s", "xadd s 5 f v", "xgroup create s g $")
			p := dial().block(c[0])
			other.block(c[1])
			p.expect(c[2])
		}
	})
}
