// Package invariant states what the code relies on. A broken invariant is a bug, and
// going on could lose data, so it ends the process.
package invariant

import "fmt"

// Check panics unless a condition holds. Guard a costly condition with Costly.
func Check(holds bool, what string) {
	if !holds {
		panic(fmt.Sprint("broken invariant: ", what))
	}
}
