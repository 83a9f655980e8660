package command

import "github.com/spotkv/spotkv/internal/base/cluster"

// RedisSlots is how many hash slots Redis Cluster has. They decide nothing here.
const RedisSlots = 16384

// RedisSlot returns a key's hash slot in Redis Cluster.
func RedisSlot(key []byte) int {
	var sum uint16
	for _, b := range cluster.Tag(key) {
		sum = sum<<8 ^ crc16[byte(sum>>8)^b]
	}
	return int(sum % RedisSlots)
}

// crc16 is the table for XMODEM's checksum.
var crc16 = func() (table [256]uint16) {
	for i := range table {
		sum := uint16(i) << 8
		for range 8 {
			sum = sum<<1 ^ (sum>>15)*0x1021
		}
		table[i] = sum
	}
	return table
}()
