package loadgen

import (
	"encoding/json"
	"math"
	"testing"
)

func TestCartsAreJSONOfExactSizeAndCheckable(t *testing.T) {
	for size := MinCartBytes; size < 1100; size++ {
		value := Cart.Append([]byte("head"), 7, math.MaxUint32, size)[len("head"):]
		if id, ok := Cart.ID(value, 7, size); len(value) != size || !json.Valid(value) || !ok || id != math.MaxUint32 {
			t.Fatalf("size %d gave %s", size, value)
		}
		if _, ok := Cart.ID(value, 8, size); ok {
			t.Fatalf("another key's value passed: %s", value)
		}
		value[size/2] ^= 1
		if _, ok := Cart.ID(value, 7, size); ok {
			t.Fatalf("a changed value passed: %s", value)
		}
	}
}
