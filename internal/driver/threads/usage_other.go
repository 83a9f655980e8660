//go:build !unix

package threads

import "time"

// ProcessorTime returns zero. Only the client package is built here, and it never calls Govern.
func ProcessorTime() time.Duration { return 0 }
