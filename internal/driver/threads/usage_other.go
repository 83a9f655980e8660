//go:build !unix

package threads

import "time"

// Only the client package is built here, and it never calls Govern.
func processorTime() time.Duration { return 0 }
