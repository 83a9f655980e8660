package audit

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The default --memory-mb of a gateway, and what a node is given where its memory is judged.
const gatewayMB, nodeMB = 1024, 256

// checkMemory fails a process that has ended, or has ever held more than the manual allows:
// a quarter over its --memory-mb. That bound starts at 256 MiB, and a smaller process may take twice its budget.
func checkMemory(t *testing.T, name string, pid, budgetMB int) (peakMB int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	m := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if m == nil {
		t.Errorf("%s has ended", name)
		return 0
	}
	kb, _ := strconv.Atoi(string(m[1]))
	if peakMB = kb >> 10; peakMB > 2*budgetMB || budgetMB >= 256 && peakMB > budgetMB*5/4 {
		t.Errorf("%s reached %d MiB with --memory-mb %d", name, peakMB, budgetMB)
	}
	return peakMB
}

func (c *cluster) checkMemory(nodeBudgetMB int) {
	peak := map[string]int{}
	for _, m := range c.machines() {
		if m.State == "gone" {
			continue
		}
		budget := nodeBudgetMB
		if m.Role == "gateway" {
			budget = gatewayMB
		}
		peak[m.Role] = max(peak[m.Role], checkMemory(c.t, m.ID, m.PID, budget))
	}
	c.t.Logf("peak MiB: %v", peak)
}

// flood sends INCRs at a rate, or if that is 0 as fast as they are answered. Each connection
// has keys of its own, whose sum must agree with the replies.
// It returns successes a second.
func (c *cluster) flood(name string, connections int, rate float64, span time.Duration) float64 {
	const batch = 32
	var sent, saved, refusals, doubts atomic.Int64
	var wg sync.WaitGroup
	bounds := make([][2]int, connections)
	keys := func(i int) (names []string) {
		for j := range batch {
			names = append(names, fmt.Sprint(name, i, ":", j))
		}
		return names
	}
	began := time.Now()
	for i := range connections {
		conn, err := dial(c.addr)
		must(c.t, err)
		_ = conn.SetDeadline(began.Add(span + 2*time.Minute))
		var request []byte
		for _, k := range keys(i) {
			request = append(request, encode(cmd("INCR", k))...)
		}
		owed, answered := make(chan struct{}, 1<<16), make(chan struct{}, 1<<16)
		wg.Go(func() {
			defer close(owed)
			for due := began; due.Sub(began) < span; {
				owed <- struct{}{}
				if _, err := conn.Write(request); err != nil {
					return
				}
				if sent.Add(batch); rate == 0 {
					<-answered
					due = time.Now()
					continue
				}
				due = due.Add(time.Duration(float64(time.Second) * batch * float64(connections) / rate))
				time.Sleep(time.Until(due))
			}
		})
		wg.Go(func() {
			defer conn.Close()
			var last [batch]int
			wrong := 0
			for range owed {
				for j := range batch {
					switch r := conn.read(); {
					case r.ok() && r.number() > last[j]:
						last[j] = r.number()
						bounds[i][0]++
						bounds[i][1]++
						saved.Add(1)
					case r.is("NOTAPPLIED"):
						refusals.Add(1)
					case r.is("UNKNOWN"):
						bounds[i][1]++
						doubts.Add(1)
					default:
						bounds[i][1]++
						if wrong++; wrong == 1 {
							c.t.Errorf("INCR after %d got %+v", last[j], r)
						}
					}
				}
				answered <- struct{}{}
			}
		})
	}
	wg.Wait()
	took := time.Since(began)
	c.t.Logf("%s: %d sent and answered in %v: %d done, %d NOTAPPLIED, %d UNKNOWN", name, sent.Load(), took, saved.Load(), refusals.Load(), doubts.Load())
	each(connections, func(i int) {
		read := append(cmd("MGET"), keys(i)...)
		r := once(c.addr, read...)
		for try := 0; !r.ok() && try < 30; try++ {
			time.Sleep(time.Second)
			r = once(c.addr, read...)
		}
		sum := 0
		for _, item := range r.items {
			sum += max(item.number(), 0)
		}
		if !r.ok() || sum < bounds[i][0] || sum > bounds[i][1] {
			c.t.Errorf("the keys of %s%d add up to %d, not within %v: %s", name, i, sum, bounds[i], r.text)
		}
	})
	return float64(saved.Load()) / took.Seconds()
}

func TestTenTimesTheLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--memory-mb", fmt.Sprint(nodeMB))
	sustained := c.flood("steady", 500, 0, 5*time.Second)
	// A backlog batches better, so the first flood finds a higher rate for the second to multiply.
	sustained = c.flood("flood", 2000, 10*sustained, 3*time.Second)
	c.flood("burst", 2000, 10*sustained, time.Second)
	c.judge(nil)
	c.checkMemory(nodeMB)
}

// Clients ask for far more than the gateway may hold, and read none of it.
func TestClientsThatNeverRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--memory-mb", fmt.Sprint(nodeMB))
	const keys = 4
	for i := range keys {
		if r := patiently(c.addr, "SET", fmt.Sprint("big", i), strings.Repeat("v", 1<<20)); !r.ok() {
			t.Fatalf("SET: %+v", r)
		}
	}
	// Each is first sent one value. Refusals alone would fit the client's own socket, and no gateway can tell that those are unread.
	var deaf []*conn
	for i := range 100 {
		conn, err := dial(c.addr)
		must(t, err)
		defer conn.Close()
		_, err = conn.Write(encode(cmd("GET", fmt.Sprint("big", i%keys))))
		must(t, err)
		if start, err := conn.in.Peek(1); err != nil || start[0] != '$' {
			t.Fatalf("unfinished: client %d got no value: %+v", i, conn.read())
		}
		deaf = append(deaf, conn)
	}
	for i, conn := range deaf {
		_, err := conn.Write(bytes.Repeat(encode(cmd("GET", fmt.Sprint("big", i%keys))), 500))
		must(t, err)
	}
	began := c.now()
	// A write fails once the gateway has hung up.
	await(t, "the gateway to drop them", 2*time.Minute, func() bool {
		open := 0
		for _, conn := range deaf {
			if _, err := conn.Write(encode(cmd("PING"))); err == nil {
				open++
			}
		}
		return open == 0
	})
	dropped := c.now()
	c.judge(nil)
	p99, _, failed := c.between(began, dropped)
	t.Logf("dropped after %v; other clients had a p99 of %v and %d failures", dropped-began, p99, len(failed))
	c.checkMemory(nodeMB)
}
