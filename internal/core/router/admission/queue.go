package admission

import "time"

const (
	// A queue's counts are taken for each interval.
	interval = 100 * time.Millisecond
	// Its rate is the better of those over about the last shortMemory and the last longMemory. So neither a hiccup nor a burst lowers it.
	shortMemory, longMemory = 200 * time.Millisecond, 2 * time.Second

	// An interval has newcomers if more than one came for every servedPerNewcomer that were served.
	servedPerNewcomer = 8
	// It takes steadyIntervals of those in a row to tell a stream of newcomers from callers that start together.
	steadyIntervals = 4
	// A queue grows if it was longer in growingIntervals in a row than at any time within about lengthMemory.
	growingIntervals = 2
	lengthMemory     = 8 * time.Second
	// A wait is too long in any case if callers give up one piece of work for every servedPerAbandoned that are served.
	servedPerAbandoned = 16

	// BurstWait is the longest backlog that a growing queue is allowed.
	BurstWait = 800 * time.Millisecond
	// OverloadMemory is how long an overload lasts after its last refusal, and after its last newcomers.
	OverloadMemory = 2 * time.Second
)

// Queue follows the work that waits in one place, and decides whether that is an overload.
//
// A long queue alone is none. Callers that wait for each reply send no more than is served, and if they are refused they only come back
// at once. An overload takes newcomers: callers that did not send because they had just been answered. So a refusal keeps an
// overload going only while newcomers arrive. The zero value is a queue that has had no work.
type Queue struct {
	// These count since the interval began.
	began                        time.Duration
	served, newcomers, abandoned int
	// These are for each second, and fade.
	shortRate, longRate, abandonedRate float64
	// longest is the queue's greatest length, and fades.
	longest float64
	// These count the latest intervals in a row that have had newcomers, and that have ended with a new greatest length.
	withNewcomers, withRecords int
	// newcomersAt is when the last interval with newcomers ended. A pool reuses its connections at once, so its callers show only now and then.
	newcomersAt, refusingUntil time.Duration
}

// Advance takes in the time, and how much work waits. It comes before any other call at that time.
func (q *Queue) Advance(now time.Duration, length int) {
	passed := now - q.began
	if passed < interval {
		return
	}
	follow := func(rate *float64, count int, memory time.Duration) {
		*rate = Fade(*rate+float64(count)/memory.Seconds(), passed, memory)
	}
	follow(&q.shortRate, q.served, shortMemory)
	follow(&q.longRate, q.served, longMemory)
	follow(&q.abandonedRate, q.abandoned, longMemory)

	q.withNewcomers++
	if !q.hasNewcomers() || passed > longMemory {
		q.withNewcomers = 0
	} else {
		q.newcomersAt = now
	}
	q.longest = Fade(q.longest, passed, lengthMemory)
	q.withRecords++
	if float64(length) <= q.longest {
		q.withRecords = 0
	}
	q.longest = max(q.longest, float64(length))

	q.began = now
	q.served, q.newcomers, q.abandoned = 0, 0, 0
}

// Serve takes in that so much work has been served.
func (q *Queue) Serve(count int) { q.served += count }

// Arrive takes in that newcomers have brought so much work.
func (q *Queue) Arrive(count int) { q.newcomers += count }

// Abandon takes in that a caller has given up a piece of work.
func (q *Queue) Abandon() { q.abandoned++ }

// Refuse takes in that work was refused because of the queue's length.
func (q *Queue) Refuse(now time.Duration) { q.refusingUntil = now + OverloadMemory }

// Rate returns how much work has lately been served in a second.
func (q *Queue) Rate() float64 { return max(q.shortRate, q.longRate) }

func (q *Queue) hasNewcomers() bool {
	return float64(q.newcomers*servedPerNewcomer) > max(q.longRate*interval.Seconds(), float64(q.served))
}

// Refusing reports whether work has lately been refused.
func (q *Queue) Refusing(now time.Duration) bool { return now < q.refusingUntil }

// Sheds reports whether an overload goes on, in which only work that can be served promptly should wait.
func (q *Queue) Sheds(now time.Duration) bool {
	return q.Refusing(now) && q.HadNewcomers(now)
}

// HadNewcomers reports whether some have lately arrived.
func (q *Queue) HadNewcomers(now time.Duration) bool {
	return (q.newcomersAt != 0 && now < q.newcomersAt+OverloadMemory) || q.hasNewcomers()
}

// Streams reports whether newcomers have been arriving steadily.
func (q *Queue) Streams() bool { return q.withNewcomers >= steadyIntervals }

// Grows reports whether they are making the queue longer.
func (q *Queue) Grows() bool { return q.Streams() && q.withRecords >= growingIntervals }

// Abandoned reports whether callers give up too much of their work, beside a rate at which it could be served.
func (q *Queue) Abandoned(rate float64) bool {
	lately := q.abandonedRate + float64(q.abandoned)/longMemory.Seconds()
	return lately*servedPerAbandoned > max(q.longRate, rate/longMemory.Seconds())
}
