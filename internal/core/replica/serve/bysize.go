package serve

import (
	"github.com/gammazero/deque"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// bySize is a queue in which small requests go before large ones, and each kind keeps its order.
type bySize[T any] [2]deque.Deque[T]

func (q *bySize[T]) len() int { return q[0].Len() + q[1].Len() }

func (q *bySize[T]) push(item T, bytes int) { q[codec.Flag(bytes > budget.SmallBytes)].PushBack(item) }

func (q *bySize[T]) pop() T { return q[codec.Flag(q[0].Len() == 0)].PopFront() }
