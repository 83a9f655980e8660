package audit

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"
)

const (
	accounts       = 24
	openingBalance = 1000

	transferScript = `if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return false end
redis.call('DECRBY', KEYS[1], ARGV[1]) redis.call('INCRBY', KEYS[2], ARGV[1]) return redis.call('SET', KEYS[3], 'paid')`
)

// bank moves money between accounts that share no tag. Each transfer also leaves a receipt, so the
// receipts that exist say exactly what every account must hold.
type bank struct {
	t *testing.T

	mu        sync.Mutex
	transfers []*transfer
	// statements counts the reads of all accounts.
	statements int
}

type transfer struct {
	from, to, amount int
	receipt          string
	outcome          outcome
	answered         time.Time
}

func account(i int) string { return fmt.Sprint("account:", i) }

func openBank(t *testing.T, addr string) *bank {
	words := cmd("MSET")
	for i := range accounts {
		words = append(words, account(i), strconv.Itoa(openingBalance))
	}
	await(t, "the accounts to open", time.Minute, func() bool { return once(addr, words...).ok() })
	return &bank{t: t}
}

func (b *bank) act(c *conn) {
	if random.IntN(4) == 0 {
		b.balances(c)
		return
	}
	pair := random.Perm(accounts)
	x := &transfer{from: pair[0], to: pair[1], amount: 1 + random.IntN(100), receipt: fmt.Sprint("receipt:", random.Uint64()), outcome: unknown}
	b.mu.Lock()
	b.transfers = append(b.transfers, x)
	b.mu.Unlock()
	r := x.send(c)
	if r.null {
		r = refused
	}
	outcome, problem := outcomeOf(r)
	if outcome == unexpected {
		b.t.Errorf("transfer %+v: %s", *x, problem)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	x.outcome, x.answered = outcome, time.Now()
}

// count returns how many transfers have been sent.
func (b *bank) count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.transfers)
}

// send makes the transfer in one of the three ways in which applications do.
func (x *transfer) send(c *conn) reply {
	from, to, amount := account(x.from), account(x.to), strconv.Itoa(x.amount)
	switch random.IntN(3) {
	case 0:
		return c.do("EVAL", transferScript, "3", from, to, x.receipt, amount)
	case 1:
		return c.pipeline(cmd("MULTI"), cmd("DECRBY", from, amount), cmd("INCRBY", to, amount), cmd("SET", x.receipt, "paid"), cmd("EXEC"))[4]
	}
	old := c.pipeline(cmd("WATCH", from, to), cmd("GET", from), cmd("GET", to))
	if !old[0].ok() || !old[1].ok() || !old[2].ok() {
		c.do("UNWATCH")
		return refused
	}
	set := cmd("MSET", from, strconv.Itoa(old[1].number()-x.amount), to, strconv.Itoa(old[2].number()+x.amount), x.receipt, "paid")
	return c.pipeline(cmd("MULTI"), set, cmd("EXEC"))[2]
}

// balances reads all accounts at once, and checks their sum. It returns nil if the read fails.
func (b *bank) balances(c *conn) (held []int) {
	words := cmd("MGET")
	for i := range accounts {
		words = append(words, account(i))
	}
	r, sum := c.do(words...), 0
	if !r.ok() {
		if r.kind != 0 && !r.is("NOTAPPLIED") {
			b.t.Errorf("reading the accounts: %s", r.text)
		}
		return nil
	}
	for _, item := range r.items {
		held, sum = append(held, item.number()), sum+item.number()
	}
	if sum != accounts*openingBalance {
		b.t.Errorf("the accounts hold %d together, not %d: %v", sum, accounts*openingBalance, held)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.statements++
	return held
}

// reconcile checks a store that nobody is writing to. It must have every transfer that was
// acknowledged before a time, none that was refused, and each of the others whole or not at all.
func (b *bank) reconcile(addr string, before time.Time) (paid int) {
	b.t.Helper()
	c, err := dial(addr)
	must(b.t, err)
	defer c.Close()
	var due [accounts]int
	for _, x := range b.transfers {
		var r reply
		await(b.t, "a receipt", time.Minute, func() bool { r = c.do("GET", x.receipt); return r.ok() })
		switch {
		case r.null && x.outcome == done && x.answered.Before(before):
			b.t.Errorf("an acknowledged transfer is lost: %+v", *x)
		case !r.null && x.outcome == notApplied:
			b.t.Errorf("a refused transfer took effect: %+v", *x)
		}
		if !r.null {
			due[x.from] -= x.amount
			due[x.to] += x.amount
			paid++
		}
	}
	var held []int
	await(b.t, "the balances", time.Minute, func() bool { held = b.balances(c); return held != nil })
	for i, balance := range held {
		if want := openingBalance + due[i]; balance != want {
			b.t.Errorf("%s holds %d, and the receipts make it %d", account(i), balance, want)
		}
	}
	return paid
}
