package feed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
)

// idName is the file that says whose feed a place has. It is written before any shard hears of that feed.
const idName = "feed/id"

const idForm = "cluster %d feed %d"

// ErrUnconditional refuses a store on which two shippers would both think that they had written a segment.
var ErrUnconditional = errors.New("the store ignores conditional writes (If-None-Match), which keep two shippers from overwriting each other: " +
	"use a server that has them, such as Amazon S3 or MinIO, or a directory on a file system with hard links or exclusive renames")

// Identify returns the ids of the cluster and the feed in a place. It fails with ErrNone if there is none.
func Identify(ctx context.Context, place Place) (of cluster.ID, id change.FeedID, err error) {
	text, err := readSmall(ctx, place, idName)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, 0, ErrNone
	}
	if err != nil {
		return 0, 0, err
	}
	var clusterID uint64
	if _, err := fmt.Sscanf(text, idForm, &clusterID, &id); err != nil || id == 0 {
		return 0, 0, fmt.Errorf("%s is damaged: it has %.80q", idName, text)
	}
	return cluster.ID(clusterID), id, nil
}

// Claim returns the id of a cluster's feed in a place, which it draws if there is none yet.
// It first makes sure that the store refuses to create a file twice.
func Claim(ctx context.Context, store Store, of cluster.ID) (change.FeedID, error) {
	if err := Probe(ctx, store); err != nil {
		return 0, err
	}
	err := store.Create(ctx, idName, strings.NewReader(fmt.Sprintf(idForm+"\n", uint64(of), rand.Uint64()|1)))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return 0, fmt.Errorf("write %s: %w", idName, err)
	}
	owner, id, err := Identify(ctx, store)
	if err == nil && owner != of {
		err = errors.New("the place has the feed of another cluster: name another place")
	}
	return id, err
}

// Probe fails unless a store takes new files, and refuses to create one twice.
func Probe(ctx context.Context, store Store) error {
	name := fmt.Sprintf("feed/probe-%016x", rand.Uint64())
	defer func() { _ = store.Delete(ctx, name) }() // the credentials need not allow that
	err := store.Create(ctx, name, strings.NewReader("first"))
	if err == nil || errors.Is(err, fs.ErrExist) { // a request whose answer was lost is repeated
		err = store.Create(ctx, name, strings.NewReader("second"))
	}
	switch {
	case err == nil:
		return ErrUnconditional
	case errors.Is(err, fs.ErrExist):
		return nil
	}
	return fmt.Errorf("write %s: %w", name, err)
}
