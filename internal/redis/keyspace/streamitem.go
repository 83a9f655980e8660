package keyspace

import "encoding/binary"

// A stream's item is a key behind its length, and then a value. Package command says what those hold.

// SplitStreamItem returns an item's key and value. It gives nothing of an item that is none, as one from a node that could not be read.
func SplitStreamItem(item []byte) (key, value []byte) {
	n, size := binary.Uvarint(item)
	if size <= 0 || n > uint64(len(item)-size) {
		return nil, nil
	}
	return item[size:][:n], item[size:][n:]
}

// withoutValue is all of an item that a search needs.
func withoutValue(item []byte) []byte {
	_, value := SplitStreamItem(item)
	return item[:len(item)-len(value)]
}

// streamFrame counts the items that stand for no item of the order: rdb.StreamStart and rdb.StreamState.
const streamFrame = 2
