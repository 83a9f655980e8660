// Package backup copies a running cluster's keys to a directory or to S3, and
// back into any cluster. docs/backup.md describes the format. It does the same
// with the RDB files of Redis and Valkey.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Format is the version of everything in a backup. One that has no request tokens, streams, bases or splits is written as formatWithoutTokens,
// which earlier releases read. Format 1 has only strings and hashes of database 0, each in one record.
const Format, formatWithoutTokens = 3, 2

const (
	manifestName = "manifest.json"
	// progressName is a manifest in which the shards that are still to copy have no checksum.
	// It has a time in Finished if the backup gave up on those.
	progressName = "progress.json"
	// maxManifestBytes has room for cluster.MaxShards.
	maxManifestBytes = 1 << 30
)

// ErrDamaged means that a file of a backup is missing or is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// ErrNoBackup means that a place has no manifest.
var ErrNoBackup = errors.New("there is no backup there, or it never finished")

// ErrPartial means that a backup lacks some shards.
var ErrPartial = errors.New("the backup is partial")

// Manifest lists a backup. That of a whole one is written last.
type Manifest struct {
	// ID also names the directory of the shards' files, so that two backups
	// aimed at one place cannot spoil each other.
	ID      string       `json:"id"`
	Cluster cluster.Spec `json:"cluster"`
	// The backup holds every write acknowledged before Started.
	Started  time.Time `json:"started"`
	Finished time.Time `json:"finished"`
	// Segment, unless it is zero, is the last that the place's feed of changes had before the backup began.
	Segment uint64 `json:"segment,omitempty"`
	// Tie goes with Segment, unless release 0.10 has written the manifest.
	Tie *Tie `json:"tie,omitempty"`
	// Shards are in the order of their ids, so the roots come first. They tile the hashes.
	Shards []ShardFile `json:"shards"`
	// Cut is nil once the backup is whole.
	Cut *Cut `json:"cut,omitempty"`
	// Done marks the record of progress of a backup that got its manifest. It is not to be resumed, even if that is deleted.
	Done bool `json:"done,omitempty"`

	// Place is where Write has put it.
	Place string `json:"-"`
	// bases has, while it is being written, the files that each shard may borrow from. It may be nil.
	bases map[cluster.ShardID][]Base
}

// ShardFile describes one shard's file.
type ShardFile struct {
	// Child is the shard's id, unless it is a root.
	Child cluster.ShardID `json:"child,omitempty"`
	Copied
	Stored
	// Bases have the records that it leaves out.
	Bases []Base `json:"bases,omitempty"`
}

// Stored identifies a file.
type Stored struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// Run, if set, is its directory: that of the unfinished backup that it was taken over from, or one for second copies.
	Run string `json:"run,omitempty"`
	// In a series it ends with so many Digests, and Holds so many bytes of records.
	Digests int64 `json:"digests,omitempty"`
	Holds   int64 `json:"holds,omitempty"`
}

// Base is the same shard's file in an earlier backup of a series.
type Base struct {
	Stored
	// Number is what loans call it, and Lends sums their bytes.
	Number uint64 `json:"number"`
	Lends  int64  `json:"lends"`
}

// inOtherFolder matches the Run of a Base.
var inOtherFolder = regexp.MustCompile(`^\.\./\d+/[\w-]+$`)

// strays reports whether it names a file outside its backup or series.
func (f *ShardFile) strays() bool {
	return (f.Run != "" && !fs.ValidPath(f.Run)) || slices.ContainsFunc(f.Bases, func(b Base) bool { return !inOtherFolder.MatchString(b.Run) })
}

func (f *ShardFile) saved() bool { return f.SHA256 != "" }

// Missing returns the shards that have no file.
func (m *Manifest) Missing() (shards []cluster.ShardID) {
	for i := range m.Shards {
		if !m.Shards[i].saved() {
			shards = append(shards, m.shardAt(i))
		}
	}
	return shards
}

// CheckWhole returns an ErrPartial that names the first missing shards, if there are any.
func (m *Manifest) CheckWhole() error {
	const named = 20
	missing := m.Missing()
	switch undecided := slices.IndexFunc(m.Shards, func(f ShardFile) bool { return f.Undecided }); {
	case len(missing) > 0:
	case m.emptied() != nil:
		return fmt.Errorf("%w: it lacks the keys that `spotkv recover` gave up (--hashes %v)", ErrPartial, m.emptied())
	case undecided >= 0:
		return fmt.Errorf("%w: shard %d may lack its part of a transaction", ErrPartial, m.shardAt(undecided))
	case m.Cut != nil:
		return fmt.Errorf("%w: it has every shard but no manifest, so it may have parts of transactions", ErrPartial)
	default:
		return nil
	}
	list := strings.Trim(fmt.Sprint(missing[:min(len(missing), named)]), "[]")
	if len(missing) > named {
		list += " and more"
	}
	return fmt.Errorf("%w: it lacks every key of %d of the %d shards (%s)", ErrPartial, len(missing), len(m.Shards), list)
}

// Contents counts what some part of a backup holds.
type Contents struct {
	Keys    int64 `json:"keys"`
	Scripts int64 `json:"scripts"`
	Tokens  int64 `json:"tokens,omitempty"`
	// Streams are among the Keys.
	Streams int64 `json:"streams,omitempty"`
	// Bytes counts names and values, before compression.
	Bytes int64 `json:"bytes"`
}

func (c *Contents) add(other Contents) {
	c.Keys, c.Scripts, c.Tokens, c.Bytes = c.Keys+other.Keys, c.Scripts+other.Scripts, c.Tokens+other.Tokens, c.Bytes+other.Bytes
	c.Streams += other.Streams
}

// Total sums the shards, and gives the size of their files.
func (m *Manifest) Total() (total Contents, size int64) {
	for i := range m.Shards {
		total.add(m.Shards[i].Contents)
		size += m.Shards[i].Size
	}
	return total, size
}

func (m *Manifest) placeOf(shard cluster.ShardID) int {
	return sort.Search(len(m.Shards), func(i int) bool { return m.shardAt(i) >= shard })
}

func (m *Manifest) part(shard cluster.ShardID) *part {
	p := &part{shard, m.Shards[m.placeOf(shard)]}
	p.Run = cmp.Or(p.Run, m.ID)
	return p
}

// envelope is the manifest's file. The checksum is of Backup without white
// space, so it survives a change of line ends.
type envelope struct {
	Format int             `json:"format"`
	SHA256 string          `json:"sha256"`
	Backup json.RawMessage `json:"backup"`
}

func checksum(b []byte) string {
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:])
}

func (m *Manifest) write(ctx context.Context, to Storage, name string, o *Options) error {
	return m.writeBy(ctx, to.Put, name, o)
}

// setAside keeps a record of progress that is about to be replaced. Its files may be the last copy of some shards.
func (m *Manifest) setAside(ctx context.Context, to Storage, o *Options) error {
	return m.write(ctx, to, "progress-"+m.ID+".json", o)
}

func (m *Manifest) writeBy(ctx context.Context, put func(context.Context, string, io.ReadSeeker) error, name string, o *Options) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	format := Format
	if total, _ := m.Total(); total.Tokens+total.Streams == 0 && !slices.ContainsFunc(m.Shards, func(f ShardFile) bool { return f.Bases != nil || f.Depth > 0 }) {
		format = formatWithoutTokens
	}
	text, err := json.MarshalIndent(envelope{format, checksum(body), body}, "", " ")
	if err != nil {
		return err
	}
	return o.putBy(ctx, put, name, bytes.NewReader(append(text, '\n')))
}

// ReadManifest reads and checks the manifest of a whole backup, but none of its other files.
func ReadManifest(ctx context.Context, from Storage, o Options) (*Manifest, error) {
	m, err := ReadAnyManifest(ctx, from, o)
	if err != nil {
		return nil, err
	}
	switch err := m.CheckWhole(); {
	case m.Finished.IsZero():
		return nil, errors.Join(fmt.Errorf("the backup in %s never finished: complete it with backup --resume, or pass --partial", from), err)
	case err != nil:
		return nil, fmt.Errorf("%w\nTo use the shards that it has, pass --partial", err)
	}
	return m, nil
}

// ReadAnyManifest also takes a backup that did not finish. Verify and Restore pass over its missing shards.
func ReadAnyManifest(ctx context.Context, from Storage, o Options) (*Manifest, error) {
	m, err := o.readManifest(ctx, from, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		m, err = o.readManifest(ctx, from, progressName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: %w", from, manifestName, ErrNoBackup)
	}
	return m, err
}

func (o *Options) readManifest(ctx context.Context, from Storage, name string) (*Manifest, error) {
	var text []byte
	err := o.get(ctx, from, name, func(file io.Reader) (err error) {
		text, err = io.ReadAll(io.LimitReader(file, maxManifestBytes))
		return err
	})
	if err != nil {
		return nil, err
	}
	return parseManifest(name, text)
}

func parseManifest(name string, text []byte) (*Manifest, error) {
	var e envelope
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), &e); err != nil {
		return nil, fmt.Errorf("%w: %s is not JSON in UTF-8: %w", ErrDamaged, name, err)
	}
	if e.Format > Format {
		return nil, fmt.Errorf("the backup has format %d and this release reads up to format %d: use a newer release", e.Format, Format)
	}
	var body bytes.Buffer
	if e.Format < 1 || json.Compact(&body, e.Backup) != nil || checksum(body.Bytes()) != e.SHA256 {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
	}
	var m Manifest
	if json.Unmarshal(e.Backup, &m) != nil || !fs.ValidPath(m.ID) || m.Cluster.Validate() != nil || !m.tiles() ||
		slices.ContainsFunc(m.Shards, func(f ShardFile) bool { return f.strays() }) {
		return nil, fmt.Errorf("%w: %s does not describe a whole cluster", ErrDamaged, name)
	}
	return &m, nil
}
