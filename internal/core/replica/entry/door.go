package entry

import "github.com/spotkv/spotkv/internal/base/eval"

const itemDoor = 40 // an eval.Door

// AppendDoor adds what a request did to the shard's door, if anything.
func AppendDoor(data []byte, d eval.Door) []byte {
	if d == 0 {
		return data
	}
	return append(data, itemDoor, byte(d))
}
