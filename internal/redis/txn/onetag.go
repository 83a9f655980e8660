package txn

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The simplest batch is one or more requests on one hash tag. It is one call, which the router takes through any split.
// Nearly all batches are such, so this path parses no request, allocates nothing for a single one, and takes no lock that streams share.

// echoBytes bounds a value that is repeated to a GET without asking its shard.
const echoBytes = 4 << 10

var okReply, shutPrefix = []byte(resp.OK), []byte("-" + command.ShutCode)

// tagCall is a stream's batch on one tag. The stream's lock guards it.
type tagCall struct {
	// requests is nil unless the call is in flight.
	requests []Request
	done     func([]Result)
	write    bool
	givenUp  bool
	ticket   router.Ticket
	// echoes line up with the requests, if there are several. A GET has the value that the SET just before it stores, and any other request has nil.
	echoes [][]byte
	// The rest is kept from one call to the next. takeResult is the call's Done, which leaves the result for end.
	takeResult func(router.Result)
	result     router.Result
	end        func()
	results    []Result
	// singlyUntil is how long requests go one at a time, after a full shard has refused several together.
	singlyUntil time.Duration
	// single is the room for results, until a batch has several.
	single [1]Result
}

func onOneTag(requests []Request) bool {
	first := &requests[0]
	for i := range requests {
		if requests[i].Tag != first.Tag || requests[i].Proto != first.Proto {
			return false
		}
	}
	return first.Tag != 0
}

// callTag returns the call for some requests on one tag.
func (s *Stream) callTag(requests []Request, done func([]Result)) router.Call {
	t, first := &s.tagCall, &requests[0]
	if t.takeResult == nil {
		t.takeResult, t.end = s.takeTagsResult, s.endTagCall
		t.results = t.single[:0]
	}
	if len(requests) > 1 && t.singlyUntil != 0 && s.c.mono() < t.singlyUntil {
		requests = requests[:1]
	}
	t.requests, t.done = requests, done
	t.write, t.givenUp = first.Write, false
	body := first.Body
	switch {
	case len(requests) > 1:
		body = t.joinBodies()
	case first.SmallReply:
		command.AppendHeader(body[:0], first.Proto, command.Prefix)
	default:
		command.AppendHeader(body[:0], first.Proto, command.Whole)
	}
	return router.Call{
		Write: t.write, Tag: first.Tag, Ticket: &t.ticket, Patience: first.Patience, Newcomer: first.Newcomer, Holders: holdersOf(requests),
		Waited: first.Waited, Deadline: first.Deadline, Body: body, Done: t.takeResult,
	}
}

// joinBodies returns one body for all the requests. It leaves out a GET of the key that the request before it has set.
// A call is atomic, so that reply is known, and asking for it would put it in the log.
func (t *tagCall) joinBodies() []byte {
	size := 0
	for i := range t.requests {
		size += len(t.requests[i].Body)
		t.write = t.write || t.requests[i].Write
	}
	body := command.AppendHeader(make([]byte, 0, size), t.requests[0].Proto, command.Prefix)
	var words [3][]byte
	var key, value []byte // of the last command sent, if it is a plain SET
	for i := range t.requests {
		own := t.requests[i].Body
		args := command.ShortCommand(own, words[:0])
		if value != nil && len(args) == 2 && command.Is(args[0], "get") && bytes.Equal(args[1], key) {
			t.echoes = append(t.echoes, value)
			continue
		}
		value = nil
		if len(args) == 3 && command.Is(args[0], "set") && len(args[2]) <= echoBytes {
			key, value = args[1], args[2]
		}
		t.echoes = append(t.echoes, nil)
		body = append(body, own[command.HeaderLen:]...)
	}
	return body
}

// takeTagsResult is the call's Done.
func (s *Stream) takeTagsResult(result router.Result) {
	if result.Err == nil && command.Strayed(result.Body) {
		s.enter(s.followTagsStray)
		return
	}
	s.tagCall.result = result // which nothing else touches until end
	if s.post != nil {
		s.post(s.tagCall.end)
	} else {
		s.endTagCall()
	}
}

// endTagCall hands out the call's result.
func (s *Stream) endTagCall() {
	s.mu.Lock()
	t := &s.tagCall
	result := t.result
	t.result = router.Result{}
	s.worked += result.Worked
	if len(t.requests) > 1 && !t.givenUp && lackedRoom(result.Err) {
		s.callSingly()
		s.mu.Unlock()
		return
	}
	switch {
	case result.Err != nil:
		s.holders = router.HoldersIn(result.Err)
		t.fail(result.Err)
	case len(t.requests) > 1:
		t.handOut(result.Body)
	case len(result.Body) > 0:
		t.results = append(t.results, Result{Reply: result.Body})
	}
	results, done := t.results, t.done
	t.reset()
	s.mu.Unlock()
	done(results)
}

// lackedRoom reports whether a call has had no effect because it would have grown a full shard.
func lackedRoom(err error) bool {
	if err == nil {
		return false
	}
	cause, ok := errors.AsType[*router.Error](err)
	return ok && cause.Full && errors.Is(err, router.ErrNotApplied)
}

// callSingly goes on with only the first request of a call that a full shard has refused. That one may be a deletion, which the shard takes.
func (s *Stream) callSingly() {
	t := &s.tagCall
	requests, done := t.requests, t.done
	t.reset()
	t.singlyUntil = s.c.mono() + remembered
	s.c.backend.Submit(s.callTag(requests, done))
}

func (t *tagCall) reset() {
	clear(t.echoes)
	t.requests, t.done = nil, nil
	t.echoes, t.results = t.echoes[:0], t.results[:0]
}

// followTagsStray goes on as a transaction, since the first request's script has come to a tag that it has not declared.
func (s *Stream) followTagsStray() {
	t := &s.tagCall
	requests, done := slices.Clone(t.requests), t.done
	t.reset()
	if t.givenUp {
		s.ended = &run{done: s.posted(done), results: []Result{{Err: errLeft}}}
		return
	}
	if requests[0].SmallReply {
		requests = requests[:1]
	}
	requests[0].Strayed = true
	s.startRun(requests, done)
}

// fail gives the requests the call's failure. A read that has only shared the fate of a refused write is left unrun, since a parked shard still serves it.
func (t *tagCall) fail(err error) {
	ofReads := asNotApplied(err)
	if t.write && errors.Is(err, router.ErrNotApplied) {
		ofReads = nil
	}
	for i := range t.requests {
		if t.requests[i].Write {
			t.results = append(t.results, Result{Err: err})
		} else {
			t.results = append(t.results, Result{Err: ofReads})
		}
	}
}

// handOut gives the requests their replies, as far as the shard has run them.
func (t *tagCall) handOut(replies []byte) {
	var reply []byte
	// Once a GET has been left out for a SET that a shut shard refused, it and the reads behind it are left unrun.
	readsAgain := false
	for i, echo := range t.echoes {
		switch {
		case echo == nil && len(replies) == 0:
			return
		case echo == nil:
			var err error
			reply, replies, err = resp.Cut(replies)
			if err != nil {
				t.results = t.results[:0]
				t.fail(&router.Error{Outcome: router.ErrUnknown, Reason: err.Error(), Blame: router.OnRequest})
				return
			}
		case bytes.Equal(reply, okReply):
			reply = resp.AppendBulk(nil, echo)
		default: // the SET's error says why the key cannot be read
			readsAgain = readsAgain || bytes.HasPrefix(reply, shutPrefix)
		}
		if readsAgain && !t.requests[i].Write {
			t.results = append(t.results, Result{})
		} else {
			t.results = append(t.results, Result{Reply: reply})
		}
	}
}
