//go:build !linux

package main

import "os"

func unblockCrashes() (*os.File, error) { return os.Stderr, nil }
