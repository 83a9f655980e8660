package entry

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica/dedup"
)

// Disks hold these bytes. A test that fails here needs a migration, not new bytes.
const (
	storedChanges   = "01 ac02  04 01 c801 07  05 09 05 03 e807 02 6f6b  02 01 61 01 76  03 01 62  02 01 63 00  06 08"
	storedAdmission = "7f  02 effd02  03 01"
	storedConfig    = "1a74a4667365616c6564f5676d656d6265727382a562696401646e6f64650b64706f6f6c616164726f6c65026772657469726564f5" +
		"a662696402646e6f64650c64706f6f6c616264726f6c6503687265706c61636573016b7469655f627265616b6572f5676e6578745f6964036776657273696f6e04"
)

func unhex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestChangesAreWrittenAsStored(t *testing.T) {
	changes := rows.NewLayer()
	changes.Set(rows.Change{Key: []byte("a"), Value: []byte("v")})
	changes.Set(rows.Change{Key: []byte("b")})
	changes.Set(rows.Change{Key: []byte("c"), Value: []byte{}})
	data := AppendTime(nil, 300)
	data = AppendTotals(data, &eval.Effects{AddedKeys: -1, AddedBytes: 100, NextExpiry: 7})
	data = AppendTotals(data, &eval.Effects{Expired: 5}) // which is nothing to store
	data = AppendRecord(data, &dedup.Record{Session: 9, Seq: 5, Floor: 3, Deadline: 1000, Reply: []byte("ok")})
	data = AppendSwept(AppendRows(data, changes), 8)
	if !slices.Equal(data, unhex(t, storedChanges)) {
		t.Errorf("wrote %x, want %s", data, storedChanges)
	}
}

func TestStoredChangesAreRead(t *testing.T) {
	var got []string
	note := func(format string, args ...any) { got = append(got, fmt.Sprintf(format, args...)) }
	err := ReadChanges(unhex(t, storedChanges), Visitor{
		Time:   func(now cluster.Millis) { note("time %d", now) },
		Row:    func(c rows.Change) { note("row %s=%s deleted %t", c.Key, c.Value, c.Value == nil) },
		Totals: func(e eval.Effects) { note("totals %d %d %d", e.AddedKeys, e.AddedBytes, e.NextExpiry) },
		Record: func(r dedup.Record) { note("record %d %d %d %d %s", r.Session, r.Seq, r.Floor, r.Deadline, r.Reply) },
		Swept:  func(next cluster.Millis) { note("swept %d", next) },
	})
	want := []string{"time 300", "totals -1 100 7", "record 9 5 3 1000 ok", "row a=v deleted false", "row b= deleted true", "row c= deleted false", "swept 8"}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("read %q, want %q: %v", got, want, err)
	}
}

func TestMalformedChangesAreErrors(t *testing.T) {
	for name, text := range map[string]string{"an unknown item": "07", "half a number": "01 ac", "half a value": "02 01 61 05 76", "no reply": "05 09 05 03 01"} {
		if ReadChanges(unhex(t, text), Visitor{}) == nil {
			t.Errorf("%s was read", name)
		}
	}
}

func TestAdmissionsAreAsStored(t *testing.T) {
	if data := AppendAdmission(AppendAdmission(nil, 2, 0xbeef), 3, 1); !slices.Equal(data, unhex(t, storedAdmission)) {
		t.Errorf("wrote %x, want %s", data, storedAdmission)
	}
	var got []uint64
	ReadAdmissions(unhex(t, storedAdmission), func(id cluster.ReplicaID, nonce uint64) { got = append(got, uint64(id), nonce) })
	if want := []uint64{2, 0xbeef, 3, 1}; !slices.Equal(got, want) {
		t.Errorf("read %x, want %x", got, want)
	}
}

// A configuration may gain fields, so only the reading of old bytes is pinned.
func TestConfigurationsAreRead(t *testing.T) {
	want := cluster.Config{Version: 4, NextID: 3, Sealed: true, Members: []cluster.Member{
		{ID: 1, Node: 11, Pool: "a", Role: cluster.Outgoing, Retired: true}, {ID: 2, Node: 12, Pool: "b", Role: cluster.Voter, Replaces: 1, TieBreaker: true},
	}}
	written, err := proto.Marshal(ConfigChange(&want, nil))
	if err != nil {
		t.Fatal(err)
	}
	for _, data := range [][]byte{written, unhex(t, storedConfig)} {
		if got, err := ReadConfig(&raftpb.Entry{Data: data}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("read %+v from %x, want %+v: %v", got, data, want, err)
		}
	}
	if _, err := ReadConfig(&raftpb.Entry{Data: written[:len(written)-1]}); err == nil {
		t.Error("part of a configuration was read")
	}
}

func TestKindsAreToldApart(t *testing.T) {
	admission := unhex(t, storedAdmission)
	entries := []*raftpb.Entry{{}, {Data: unhex(t, storedChanges)}, {Data: admission}, {Type: raftpb.EntryConfChangeV2.Enum(), Data: admission}}
	for i, e := range entries {
		if IsAdmission(e) != (i == 2) || IsConfig(e) != (i == 3) {
			t.Errorf("entry %d: admission %t, configuration %t", i, IsAdmission(e), IsConfig(e))
		}
	}
	if got, want := Memory(entries[2:]), 2*(Overhead+len(admission)); got != want {
		t.Errorf("two entries take %d bytes, want %d", got, want)
	}
}
