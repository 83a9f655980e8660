// Package feedtest keeps a feed in memory, for tests of what writes or reads one.
package feedtest

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"sync"
)

// Memory is a feed.Place. Its zero value is empty, and it is safe for concurrent use.
type Memory struct {
	// Files has each file's bytes by its name.
	Files sync.Map
}

// Create implements feed.Place.
func (m *Memory) Create(_ context.Context, name string, content io.ReadSeeker) error {
	var file bytes.Buffer
	if _, err := io.Copy(&file, content); err != nil {
		return err
	}
	if _, existed := m.Files.LoadOrStore(name, file.Bytes()); existed {
		return fs.ErrExist
	}
	return nil
}

// Put implements feed.Store.
func (m *Memory) Put(_ context.Context, name string, content io.ReadSeeker) error {
	file, err := io.ReadAll(content)
	m.Files.Store(name, file)
	return err
}

// Delete implements feed.Store.
func (m *Memory) Delete(_ context.Context, name string) error {
	m.Files.Delete(name)
	return nil
}

// Open implements feed.Place.
func (m *Memory) Open(_ context.Context, name string) (io.ReadCloser, error) {
	file, exists := m.Files.Load(name)
	if !exists {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(file.([]byte))), nil
}
