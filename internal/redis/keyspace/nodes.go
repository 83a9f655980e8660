package keyspace

// nodePool lends out the memory of decoded nodes, which is many times their rows' bytes. A command
// gives all that it has borrowed back when it ends, so no collection may outlast its command.
type nodePool struct {
	// The first lent of the nodes are in use.
	nodes []*node
	lent  int
	// spare is where the items of any other node are gathered, so that it takes no more memory than it needs.
	spare []item
}

// pooledNodes is enough for a command that follows a few paths of a tall tree. Any more are left to the garbage collector.
const pooledNodes = 32

func (p *nodePool) borrow() *node {
	if p.lent == pooledNodes {
		return new(node)
	} else if p.lent == len(p.nodes) {
		p.nodes = append(p.nodes, new(node))
	}
	p.lent++
	return p.nodes[p.lent-1]
}

func (p *nodePool) isLast(n *node) bool { return p.lent > 0 && p.nodes[p.lent-1] == n }

// scratch returns where to append the items of a node that was just borrowed, and fill makes those its own.
func (p *nodePool) scratch(n *node) []item {
	if p.isLast(n) {
		return n.items
	}
	return p.spare
}

func (p *nodePool) fill(n *node, items []item) {
	if n.items = items; !p.isLast(n) {
		n.items, p.spare = append(make([]item, 0, len(items)+1), items...), items[:0]
		clear(items)
	}
}

// recall takes back all but the first so many that were lent.
func (p *nodePool) recall(keep int) {
	for ; p.lent > keep; p.lent-- {
		n := p.nodes[p.lent-1]
		clear(n.items) // or an idle worker would keep rows in memory
		*n = node{items: n.items[:0]}
	}
}

// release takes a node back early, if it is the last that was lent.
func (p *nodePool) release(n *node) {
	if p.isLast(n) {
		p.recall(p.lent - 1)
	}
}
