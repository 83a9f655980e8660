package main

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"strconv"
)

// writeRDB stores the keys, with values of under 16 KiB.
func writeRDB() error {
	expiry, err := strconv.ParseUint(cmp.Or(*extra, "0"), 10, 64)
	if err != nil {
		return err
	}
	file, err := os.Create(*rdbFile)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, 1<<20) // which keeps its first error for Flush
	_, _ = out.WriteString("REDIS0011\xfe\x00")
	var value, record []byte
	for k := range *keys {
		key := *prefix + strconv.FormatInt(k, 10)
		value = valueOf(value, k)
		record = record[:0]
		if expiry != 0 {
			record = binary.LittleEndian.AppendUint64(append(record, 0xfc), expiry)
		}
		record = append(append(record, 0, byte(len(key))), key...)
		record = append(append(record, 0x40|byte(len(value)>>8), byte(len(value))), value...)
		_, _ = out.Write(record)
	}
	_, _ = out.Write([]byte{0xff, 0, 0, 0, 0, 0, 0, 0, 0})
	return errors.Join(out.Flush(), file.Close())
}
