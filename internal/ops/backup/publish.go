package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
)

// Of the backups that finish in one place, at most one may write the manifest. Where files can be created
// exclusively that settles it. Some S3 servers ignore the condition, and there two small files do.
//
// Each backup signs the first, stops if the door is shut, shuts it, and goes on only if its signature still stands.
// Of two that go on, the later signed after the earlier had shut the door, so it found that open only
// if the earlier had opened it again. That is done once the manifest is there, and the later then sees it.
const (
	signatureName = "finish-signature"
	doorName      = "finish-door"
)

// publish writes the manifest, unless another backup has the place.
func (m *Manifest) publish(ctx context.Context, to Storage, o *Options) error {
	if err := o.put(ctx, to, signatureName, strings.NewReader(m.ID)); err != nil {
		return err
	}
	if err := o.putBy(ctx, to.Create, signatureName, strings.NewReader(m.ID)); errors.Is(err, fs.ErrExist) {
		return m.create(ctx, to, o)
	} else if err != nil {
		return err
	}
	if err := m.passDoor(ctx, to, o); err != nil {
		return err
	}
	err := o.checkVacant(ctx, to)
	if err == nil {
		err = m.create(ctx, to, o)
	}
	if err == nil || errors.Is(err, errOccupied) {
		_ = o.put(ctx, to, doorName, strings.NewReader("")) // it matters only to a backup made after this one is deleted
	}
	return err
}

func (m *Manifest) passDoor(ctx context.Context, to Storage, o *Options) error {
	contested := fmt.Errorf("another backup is finishing in %s, or was stopped there: give each backup a place of its own. If none is running, delete %s", to, doorName)
	// A resumed backup has the same key as the run that it completes.
	key := fmt.Sprint(m.Cluster.ID, " ", m.Started.UnixNano())
	if door, err := o.readText(ctx, to, doorName); err != nil {
		return err
	} else if door != "" && door != key {
		return contested
	}
	if err := o.put(ctx, to, doorName, strings.NewReader(key)); err != nil {
		return err
	}
	if signature, err := o.readText(ctx, to, signatureName); err != nil || signature == m.ID {
		return err
	}
	return errors.Join(contested, o.put(ctx, to, doorName, strings.NewReader("contested"))) // which no resumed run's key opens
}

func (m *Manifest) create(ctx context.Context, to Storage, o *Options) error {
	if err := m.writeBy(ctx, to.Create, manifestName, o); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// A repeated upload may have met its own file.
	found, err := o.readManifest(ctx, to, manifestName)
	if err == nil && found.ID != m.ID {
		return fmt.Errorf("%s %w", to, errOccupied)
	}
	return err
}

var errOccupied = errors.New("already holds a backup: give each backup a place of its own")

func (o *Options) checkVacant(ctx context.Context, to Storage) error {
	if found, err := o.exists(ctx, to, manifestName); err != nil {
		return fmt.Errorf("look for an earlier backup in %s: %w", to, err)
	} else if found {
		return fmt.Errorf("%s %w", to, errOccupied)
	}
	return nil
}

// readText returns the start of a file, which is empty if there is none.
func (o *Options) readText(ctx context.Context, from Storage, name string) (string, error) {
	var text []byte
	err := o.get(ctx, from, name, func(file io.Reader) (err error) {
		text, err = io.ReadAll(io.LimitReader(file, 1<<10))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}
