package wire

import (
	"reflect"
	"slices"
	"testing"
)

func TestGatewaysMaySendOnlyQuestionsAndTheirOwnRequests(t *testing.T) {
	var allowed []string
	for _, c := range controlTypes {
		kind := reflect.TypeOf(c).Elem()
		if f := (Frame{Control: []Control{reflect.New(kind).Interface()}}); f.BeyondGateways() == "" {
			allowed = append(allowed, kind.Name())
		}
	}
	if want := []string{"Ping", "MapQuery", "Describe", "StatusQuery", "Usage", "Question", "Answer"}; !slices.Equal(allowed, want) {
		t.Errorf("gateways may send %v, want %v", allowed, want)
	}
	for _, f := range []Frame{
		{Header: Header{From: 7}},
		{Header: Header{From: 7}, Arriving: true},
		{Shard: []ShardMessage{{}}},
		{Replies: []Reply{{}}},
		{Requests: []Request{{}, {Trail: Trail{0, 4}}}},
		{Requests: []Request{{}, {Operator: true}}},
		{Control: []Control{&Ping{}, &Describe{Pledge: 1}}},
		{Control: []Control{&Ping{ReplyTo: "127.0.0.1:1"}}},
		{Control: []Control{&Ping{AskTime: true}}},
	} {
		if f.BeyondGateways() == "" {
			t.Errorf("gateways may send %+v", f)
		}
	}
	f := Frame{Header: Header{From: 6}, Requests: []Request{{Write: true, Suspect: 3}}, Control: []Control{&Ping{Sent: 1, Suspect: 3}}}
	if what := f.BeyondGateways(); what != "" {
		t.Errorf("gateways may not send %s", what)
	}
}
