//go:build !linux

package threads

func lowerPriority() {}
