//go:build !linux

package transport

func (d *directIO) delayAcks() {}
