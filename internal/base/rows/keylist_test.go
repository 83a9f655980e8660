package rows

import (
	"bytes"
	"testing"
)

func TestEveryKeyThatWasGotIsTouched(t *testing.T) {
	key := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, keyBlockBytes/20+i) }
	var tx Tx
	tx.Begin(Overlay{Top: NewLayer(), Base: Empty{}})
	for i := range 100 {
		tx.Get(key(i))
	}
	touched := tx.Touched()
	for i := range 101 {
		if touched.Contains(key(i)) != (i < 100) {
			t.Errorf("wrong about key %d", i)
		}
	}
	if !bytes.Equal(tx.FirstRead(), key(0)) || tx.ReadWithin(1, func(prefix []byte) bool { return prefix[0] < 99 }) {
		t.Error("the first key or the last is lost")
	}
}
