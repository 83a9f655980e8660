package script

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// startingWith is a source whose first number is zero.
type startingWith struct {
	rand.Source
	begun bool
}

func (s *startingWith) Uint64() uint64 {
	if !s.begun {
		s.begun = true
		return 0
	}
	return s.Source.Uint64()
}

// If a script's numbers all followed from one seed of 48 bits, two of some 20 million scripts would share them.
func TestScriptsThatShareOneDrawShareNoMore(t *testing.T) {
	var replies [2][]byte
	for i := range replies {
		run := echoing("return {math.random(2^30), math.random(2^30), math.random(2^30)}")
		run.Random = rand.New(&startingWith{Source: rand.NewPCG(1, uint64(i))})
		var err error
		if replies[i], _, err = NewEngine().Run(run); err != nil {
			t.Fatal(err)
		}
	}
	if bytes.Equal(replies[0], replies[1]) {
		t.Errorf("both drew %q", replies[0])
	}
}
