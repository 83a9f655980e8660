package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// The only survivor is an anchor with a bad block. A recovery must keep every key whose hash the block does not touch,
// leave no part of the others, and name them all.
func TestARecoveryLosesOnlyTheKeysOfABadBlock(t *testing.T) {
	for name, story := range map[string]func(c *cradle, anchor *machine, spoil func()){
		"with no split": func(_ *cradle, _ *machine, spoil func()) { spoil() },
		"before a missed split": func(c *cradle, anchor *machine, spoil func()) {
			c.split()
			spoil()
			c.lead = c.leader(parent)
			c.passSplit(anchor)
		},
		"after a missed split": func(c *cradle, anchor *machine, spoil func()) {
			c.split()
			c.lead = c.leader(parent)
			c.passSplit(anchor)
			spoil()
		},
	} {
		for _, half := range []cluster.ShardID{parent, child} {
			for _, row := range []int{0, 3} {
				t.Run(fmt.Sprintf("%s, in row %d of half %d", name, row, half), func(t *testing.T) {
					inCradle(t, func(c *cradle) { c.recoverBesideABadBlock(half, row, story) })
				})
			}
		}
	}
}

func (c *cradle) recoverBesideABadBlock(half cluster.ShardID, row int, story func(*cradle, *machine, func())) {
	c.setup.profile = beyond
	anchor := c.addAnchor()
	value := strings.Repeat("v", c.setup.checkpointBytes/4)
	var keys []string
	for n := range 16 {
		keys = append(keys, c.keyIn([]cluster.ShardID{parent, child}[n%2], n/2))
		c.do(parent, "RPUSH "+keys[n]+" "+value+" "+value)
	}
	c.pass(time.Minute)

	feed, include := c.starve(anchor), c.exclude(anchor)
	var hole rows.Span
	story(c, anchor, func() {
		hole = c.spoilRow(anchor, c.spec.Hashes(half, 1).Span(), row)
	})
	for _, m := range c.spot() {
		c.destroy(m)
	}
	feed(false)
	include(false)
	c.pass(20 * time.Second)

	c.verifyCopies(c.planRecovery(0))
	var named []cluster.HashRange
	for _, repair := range c.planRecovery(0) {
		named = append(named, repair.Rebuild.Replica.LostHashes...)
	}
	c.recoverCells()
	c.supplyMissingPools()
	c.awaitHealth("after a recovery", healTime)

	spoilt := cluster.RowHash(hole.Lo)
	touched := cluster.HashRange{First: spoilt, Last: cluster.RowHash(hole.Hi)}
	for _, key := range keys {
		hash := cluster.Hash([]byte(key))
		owner := parent
		if len(c.shards()) > 1 && c.spec.Hashes(child, 1).Has(hash) {
			owner = child
		}
		switch {
		case !slices.ContainsFunc(named, func(r cluster.HashRange) bool { return r.Has(hash) }):
			c.expect("a recovery loses a key that it has not named", owner, "RPUSH "+key+" x", ":3")
		case hash == spoilt:
			c.expect("a recovery keeps part of a key", owner, "RPUSH "+key+" x", ":1")
		case touched.Has(hash):
			c.expect("a recovery gives up a key that has no row in the bad block", owner, "RPUSH "+key+" x", ":3")
		default:
			fail("a recovery names a key that is far from the bad block", "%s", key)
		}
	}
	for _, shard := range c.shards() {
		config := c.leader(shard).replicas[shard].replica.Config()
		lost := slices.ContainsFunc(named, c.spec.Hashes(shard, config.Depth).Overlaps)
		if lost != config.Recreated() {
			fail("a recovery marks other shards than it takes keys from", "shard %d, of the hashes %x", shard, named)
		}
	}
}

// spoilRow makes one of the stored rows in a span unreadable.
func (c *cradle) spoilRow(m *machine, span rows.Span, row int) (hole rows.Span) {
	keys := storedKeys(m, span)
	hole = rows.Span{Lo: keys[row], Hi: keys[row+1]}
	for shard := range m.image.States {
		if stored := c.storedSpan(m, shard); stored.Contains(hole.Lo) {
			bad := &badBlock{stored, hole, c.now}
			m.image.badBlocks[shard], m.drive.found[bad] = bad, true
		}
	}
	return hole
}
