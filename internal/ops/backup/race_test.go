package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"
	"testing/synctest"
)

// The second backup has found the place vacant just before the first one finishes.
func TestTwoBackupsDoNotGetOnePlaceInABucketWithoutConditions(t *testing.T) {
	place := memoryBucket(t, false)
	sample(t, place, "first")
	wantError(t, newManifest(sampleSpec).fill(t.Context(), copyOf(nil), &unseeing{Storage: place}, &testOptions), "already holds a backup")
	if m, err := ReadManifest(t.Context(), place, testOptions); err != nil || m.ID != "first" {
		t.Errorf("it holds %+v: %v", m, err)
	}
}

// careless is a server that ignores conditions. Each request first calls a function, which may fail it.
type careless struct {
	Storage
	files  map[string][]byte
	before func(name string) error
}

func (careless) String() string { return "the place" }

func (c careless) Put(_ context.Context, name string, content io.ReadSeeker) (err error) {
	if err = c.before(name); err == nil {
		c.files[name], err = io.ReadAll(content)
	}
	return err
}

func (c careless) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	return c.Put(ctx, name, content)
}

func (c careless) Open(_ context.Context, name string) (io.ReadCloser, error) {
	if err := c.before(name); err != nil {
		return nil, err
	} else if c.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(c.files[name])), nil
}

func TestABackupThatSucceedsKeepsItsPlaceInAnyOrderOfRequests(t *testing.T) {
	for seed := range uint64(500) {
		synctest.Test(t, func(t *testing.T) {
			files, random := map[string][]byte{}, rand.New(rand.NewPCG(seed, 0))
			var turns [3]chan struct{}
			var winners []string
			left := len(turns)
			for i := range turns {
				turns[i] = make(chan struct{})
				m := newManifest(sampleSpec)
				m.Started = m.Started.Add(1 << i)
				go func() {
					if m.publish(t.Context(), careless{nil, files, func(string) error { <-turns[i]; return nil }}, &Options{}) == nil {
						winners = append(winners, m.ID)
					}
					left--
				}()
			}
			for who := 0; ; {
				if synctest.Wait(); left == 0 {
					break
				} else if random.IntN(3) == 0 {
					who = random.IntN(len(turns))
				}
				select {
				case turns[who] <- struct{}{}:
				default:
				}
			}
			if m, err := parseManifest(manifestName, files[manifestName]); len(winners) > 1 || (len(winners) == 1 && (err != nil || m.ID != winners[0])) {
				t.Fatalf("seed %d: %v succeeded", seed, winners)
			}
		})
	}
}

func TestAPlaceWithoutConditionsCanBeResumedAndUsedAgain(t *testing.T) {
	files, o := map[string][]byte{}, &Options{Parallel: 1}
	place := careless{nil, files, func(string) error { return nil }}
	m, err := o.startManifest(t.Context(), sampleSpec, place, false)
	must(t, err)
	err = m.fill(t.Context(), copyOf(nil), careless{nil, files, func(name string) error {
		if name == manifestName && len(files[doorName]) > 0 {
			return errors.ErrUnsupported
		}
		return nil
	}}, o)
	wantError(t, err, "unsupported")
	backUp(t, place, true, 4)
	delete(files, manifestName)
	backUp(t, place, false, 4)
}
