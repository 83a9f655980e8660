// Package fifo treats a slice as a queue.
package fifo

// Drop removes the first n items, keeping the memory if that empties the queue.
func Drop[T any](queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) {
		return queue[:0]
	}
	return queue[n:]
}
