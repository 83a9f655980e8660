package ship

import "time"

// When a shipper asks its shards decides what the feed costs the cluster. journal/feed-cost.md has the figures.

const (
	// The first part of a round is cut into slices, each of which asks its share of the shards. So no request waits behind a
	// node's whole share of a round. More slices would cost more wake-ups, and a longer spread more lag.
	slicesPerRound, ticksPerRound = 16, 40
	// A round that is not over after overdueTicks is written as far as it has come.
	overdueTicks = 30
	// A round waits for up to ticksForClocks until it has read the cluster's clock.
	ticksForClocks = 8
	// Rounds come sooner once they bring over shardBytes for each shard, and leastRoundBytes in all. The shards then
	// delete most changes before a checkpoint has written them to disk. They come at most mostSpeedUp times as often.
	shardBytes, leastRoundBytes, mostSpeedUp = 8 << 10, 8 << 20, 8
)

// pace divides time into rounds, and those into ticks.
type pace struct {
	// longest is the length of a quiet cluster's rounds, and length that of this one.
	longest, length time.Duration
	// ticks have passed in this round, and asked shards have been asked in it. It has brought so many bytes of changes.
	ticks, asked, bytes int
}

// begin starts a round, whose length follows from what the last has brought. One in a hurry asks all its shards at once.
func (p *pace) begin(shards int, hurry bool) {
	wanted := float64(max(shards*shardBytes, leastRoundBytes))
	length := float64(p.length) * wanted / float64(max(p.bytes, 1))
	p.length = time.Duration(min(max(length, float64(p.longest/mostSpeedUp)), float64(p.longest)))
	p.ticks, p.asked, p.bytes = 0, 0, 0
	if hurry {
		p.asked = -shards
	}
}

func (p *pace) tick() time.Duration { return p.length / ticksPerRound }

// allowance returns how many more of some shards may be asked now. After the slices, any may be asked again.
func (p *pace) allowance(shards int) int {
	if p.ticks >= slicesPerRound {
		return shards
	}
	return (shards*(p.ticks+1)+slicesPerRound-1)/slicesPerRound - p.asked
}

func (p *pace) overdue() bool { return p.ticks >= overdueTicks }

func (p *pace) over() bool { return p.ticks >= ticksPerRound }
