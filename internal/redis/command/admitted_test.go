package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/script"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

// notifying evaluates a write while the events of strings and expiries are on. Its changes go to a layer.
func (s *shard) notifying(top *rows.Layer, parcel *eval.Parcel, body []byte) *eval.Call {
	kinds, _ := command.ParseEventKinds([]byte("KE$x"))
	call := &eval.Call{Span: s.Span, Writable: true, Format: s.Format, Now: s.now, Stamp: 1 << 40, Lane: eval.Long, Notify: uint16(kinds), Parcel: parcel, Owner: []byte("txn")}
	call.Tx.Begin(rows.Overlay{Top: top, Base: &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}})
	command.NewEvaluator(script.New).Evaluate(call, body)
	return call
}

func TestWhatIsPreparedCommitsWithinTheLimits(t *testing.T) {
	const keys = 1000
	prepared, refused := 0, 0
	for size := 25050; size < 25100; size += 5 {
		s, share := newShard(t), command.Share{}
		for i := range keys {
			s.do("set", fmt.Sprint("page:", i), strings.Repeat("v", size))
			share.Add(0, command.Words("expire", fmt.Sprint("page:", i), "3600"))
		}
		prepare := s.notifying(rows.NewLayer(), nil, share.PrepareBody(resp.RESP2))
		if prepare.Prepared == nil {
			refused++
			continue
		}
		prepared++
		if commit := s.notifying(s.Rows, nil, prepare.Prepared.Commit); commit.Err != nil || commit.Tx.Size() > eval.MaxChangeBytes {
			t.Fatalf("with values of %d bytes the commit wrote %d bytes, with error %v", size, commit.Tx.Size(), commit.Err)
		}
		s.expect("3600", "ttl", "page:0")
	}
	if prepared == 0 || refused == 0 {
		t.Errorf("the sizes do not cross the limit: %d were prepared, and %d refused", prepared, refused)
	}
}

// An earlier release may have prepared more than this one would.
func TestACommitIsHeldToNoLimit(t *testing.T) {
	s, value := newShard(t), strings.Repeat("v", command.MaxValueBytes)
	s.do("set", "model", value)
	model, _ := s.Rows.Get(command.KeyRow(0, []byte("model")))
	staged := make([]byte, command.Databases+5) // no effects
	for i := range 7 {
		staged = codec.AppendBytes(append(codec.AppendBytes(staged, command.KeyRow(0, fmt.Append(nil, i))), 1), model.Value)
	}
	if err := s.notifying(s.Rows, nil, command.Body(command.Args{[]byte("_apply"), staged})).Err; err != nil {
		t.Fatal(err)
	}
	s.expect(fmt.Sprint(len(value)), "strlen", "6")
}

func TestATransactionsLocksHaveALimit(t *testing.T) {
	const lookUp = "local p = KEYS[1] .. string.rep('k', 16000) for i = 1, ARGV[1] do redis.call('exists', p .. i) end"
	for keys, fits := range map[string]bool{"1000": true, "1100": false} {
		var share command.Share
		share.Add(0, command.Words("eval", lookUp, "1", "{t}", keys))
		if call := newShard(t).notifying(rows.NewLayer(), nil, share.PrepareBody(resp.RESP2)); (call.Prepared != nil) != fits {
			t.Errorf("a share that uses %s long keys got error %v", keys, call.Err)
		}
	}
}

func TestEachEventIsPublishedOnceBesideManyPatterns(t *testing.T) {
	s, parcel := newShard(t), &eval.Parcel{}
	const entries, keys = 3, 1000
	for entry := range entries {
		mset := []string{"mset"}
		for i := range keys {
			mset = append(mset, fmt.Sprint("{menu}:", entry*keys+i), "v")
		}
		parcel.Entries = append(parcel.Entries, eval.EntryEvents{Term: 1, Index: uint64(entry + 1), Events: s.notifying(s.Rows, nil, command.Body(mset)).Events})
	}
	interests := []topiclog.Interest{{Topic: command.Topic{Name: "__keyevent@0__:set"}, Subscribers: 1}}
	for i := range 1000 {
		interests = append(interests, topiclog.Interest{Topic: command.Topic{Kind: command.Pattern, Name: fmt.Sprintf("__keyspace@0__:order:%d:*", i)}, Subscribers: 1})
	}
	tuning := topiclog.Tuning{Exchange: cluster.Hash([]byte("exchange")), Listener: 1}
	s.newsOf(true, tuning.ListenBody(interests, true))
	steps := 0
	for partial := true; partial; steps++ {
		call := s.notifying(s.Rows, parcel, command.Body([]string{"_events", "exchange"}))
		if partial = call.Partial; call.Err != nil || steps > entries*keys {
			t.Fatalf("step %d got error %v", steps, call.Err)
		}
	}
	if steps == entries {
		t.Errorf("%d entries took %d steps", entries, steps)
	}
	heard := s.newsOf(false, tuning.HearBody()).Messages
	if len(heard) != entries*keys {
		t.Fatalf("%d events were published", len(heard))
	}
	for i, m := range heard {
		if string(m.Payload) != fmt.Sprint("{menu}:", i) {
			t.Fatalf("event %d is for %s", i, m.Payload)
		}
	}
}
