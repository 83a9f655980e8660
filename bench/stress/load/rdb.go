package main

import (
	"encoding/binary"
	"os"
	"strconv"
)

// writeRDB stores the keys, with values of under 16 KiB.
func writeRDB() error {
	expiry, err := strconv.ParseUint(*extra, 10, 64)
	if err != nil {
		return err
	}
	file := []byte("REDIS0011\xfe\x00")
	var value []byte
	for k := range *keys {
		key := *prefix + strconv.FormatInt(k, 10)
		value = valueOf(value, k)
		file = binary.LittleEndian.AppendUint64(append(file, 0xfc), expiry)
		file = append(append(file, 0, byte(len(key))), key...)
		file = append(append(file, 0x40|byte(len(value)>>8), byte(len(value))), value...)
	}
	return os.WriteFile(*rdbFile, append(file, 0xff, 0, 0, 0, 0, 0, 0, 0, 0), 0o600)
}
