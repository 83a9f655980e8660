//go:build linux

package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/spotkv/spotkv/internal/lab/precise"
)

const (
	copies, majority = 5, 3
	readShare        = 0.7
	// A datagram is its kind and its request's number, and for a write the value.
	headerBytes, writeBytes = 5, 1024
	kindRead, kindWrite     = 'r', 'w'
	kindAnswer              = 'a'
	// grace is how long the last answers are awaited.
	grace = 3 * time.Second
)

type runCommand struct {
	Boxes []string      `required:"" help:"Every machine's name or address."`
	Box   int           `required:"" help:"This machine's place in that list, from 0."`
	Port  int           `default:"7998" help:"The UDP port of every machine."`
	Dir   string        `required:"" type:"existingdir" help:"A directory on the disk to sync to."`
	Start int64         `required:"" help:"When to begin, in Unix seconds."`
	For   time.Duration `default:"60s" help:"How long to send."`
	Rate  int           `default:"50" help:"This machine's requests a second."`
}

type request struct {
	due     time.Time
	write   bool
	answers int
}

// incomingWrite is one that waits for the disk.
type incomingWrite struct {
	header [headerBytes]byte
	from   *net.UDPAddr
}

// machine is both a client and one of the copies.
type machine struct {
	socket *net.UDPConn
	start  time.Time
	writes chan incomingWrite

	mu       sync.Mutex
	requests []request
	result   result
}

func (c *runCommand) Run() error {
	if len(c.Boxes) < copies || c.Box < 0 || c.Box >= len(c.Boxes) || c.Rate < 1 {
		return errors.New("give at least five --boxes, a --box among them, and a --rate above zero")
	}
	var peers []*net.UDPAddr
	for _, host := range c.Boxes {
		peer, err := net.ResolveUDPAddr("udp4", net.JoinHostPort(host, strconv.Itoa(c.Port)))
		if err != nil {
			return err
		}
		peers = append(peers, peer)
	}
	log, err := os.OpenFile(filepath.Join(c.Dir, "quorum.log"), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(log.Name())
	socket, err := net.ListenUDP("udp4", peers[c.Box])
	if err != nil {
		return err
	}
	m := &machine{socket: socket, start: time.Unix(c.Start, 0), writes: make(chan incomingWrite, 4096)}
	failed := make(chan error, 2)
	go func() { failed <- m.receive() }()
	go func() { failed <- m.syncWrites(log) }()
	m.send(peers, time.Second/time.Duration(c.Rate), c.For)
	select {
	case err := <-failed:
		return err
	case <-time.After(grace):
		return m.print()
	}
}

// send makes requests at random times, whatever has become of the earlier ones.
func (m *machine) send(peers []*net.UDPAddr, meanGap, length time.Duration) {
	for due := m.start; due.Sub(m.start) < length; due = due.Add(time.Duration(rand.ExpFloat64() * float64(meanGap))) {
		precise.SleepUntil(due)
		next := request{due: due, write: rand.Float64() >= readShare}
		m.mu.Lock()
		datagram := binary.BigEndian.AppendUint32([]byte{kindRead}, uint32(len(m.requests)))
		m.requests = append(m.requests, next)
		m.mu.Unlock()
		if next.write {
			datagram[0] = kindWrite
			datagram = append(datagram, make([]byte, writeBytes)...)
		}
		for _, peer := range rand.Perm(len(peers))[:copies] {
			_, _ = m.socket.WriteToUDP(datagram, peers[peer]) // a lost datagram is part of the measure
		}
	}
}

func (m *machine) receive() error {
	buffer := make([]byte, headerBytes+writeBytes)
	for {
		n, from, err := m.socket.ReadFromUDP(buffer)
		if err != nil {
			return err
		}
		if n < headerBytes {
			continue
		}
		header := [headerBytes]byte(buffer)
		switch header[0] {
		case kindRead:
			m.answer(header, from)
		case kindWrite:
			m.writes <- incomingWrite{header, from}
		case kindAnswer:
			m.count(int(binary.BigEndian.Uint32(header[1:])))
		}
	}
}

func (m *machine) answer(header [headerBytes]byte, to *net.UDPAddr) {
	header[0] = kindAnswer
	_, _ = m.socket.WriteToUDP(header[:], to)
}

// syncWrites syncs all the writes that wait together, over the same blocks each time.
func (m *machine) syncWrites(log *os.File) error {
	for first := range m.writes {
		batch := []incomingWrite{first}
		for len(m.writes) > 0 {
			batch = append(batch, <-m.writes)
		}
		_, err := log.WriteAt(make([]byte, len(batch)*writeBytes), 0)
		if err != nil {
			return err
		}
		for _, write := range batch {
			m.answer(write.header, write.from)
		}
	}
	return nil
}

func (m *machine) count(number int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if number >= len(m.requests) {
		return
	}
	answered := &m.requests[number]
	answered.answers++
	if answered.answers == majority {
		m.record(*answered)
	}
}

func (m *machine) record(ended request) {
	series := &m.result.Reads
	if ended.write {
		series = &m.result.Writes
	}
	series.Add(ended.due.Sub(m.start), time.Since(ended.due))
}

func (m *machine) print() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, left := range m.requests {
		if left.answers < majority {
			m.result.Unanswered++
			m.record(left)
		}
	}
	return json.NewEncoder(os.Stdout).Encode(m.result)
}
