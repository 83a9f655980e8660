package command_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

// newsOf sends an exchange a body, and returns its news.
func (s *shard) newsOf(write bool, body []byte) topiclog.News {
	s.t.Helper()
	news, err := topiclog.ReadNews(s.Evaluate(s.now, write, body))
	if err != nil {
		s.t.Fatal(err)
	}
	return news
}

func (s *shard) listenTo(listener topiclog.Listener, channels ...string) topiclog.Tuning {
	var interests []topiclog.Interest
	for _, name := range channels {
		interests = append(interests, topiclog.Interest{Topic: command.Topic{Name: name}, Subscribers: 1})
	}
	t := topiclog.Tuning{Exchange: interests[0].Exchanges()[0], Listener: listener}
	t.Heard = s.newsOf(true, t.ListenBody(interests, true)).Latest
	return t
}

func TestAListenerHearsOnlyItsOwnMessagesAmongMany(t *testing.T) {
	s := newShard(t)
	rare, often := s.listenTo(1, "{x}rare"), s.listenTo(2, "{x}often")
	for i := range 3000 {
		s.do("publish", []string{"{x}rare", "{x}often"}[min(i%100, 1)], fmt.Sprint(i))
	}
	news := s.newsOf(false, rare.HearBody())
	if all := s.newsOf(false, often.HearBody()); !news.Whole || !all.Whole || len(news.Messages) != 30 || len(all.Messages) != 2970 {
		t.Fatalf("they got %d and %d messages", len(news.Messages), len(all.Messages))
	}
	for i, m := range news.Messages {
		if string(m.Payload) != fmt.Sprint(100*i) {
			t.Errorf("message %d is %s", i, m.Payload)
		}
	}
}

func TestALogKeepsToItsLimitAndShowsTheGap(t *testing.T) {
	s := newShard(t)
	behind, prompt := s.listenTo(1, "a"), s.listenTo(2, "a")
	for range topiclog.MaxLogBytes>>20 + 8 {
		s.do("publish", "a", strings.Repeat("x", 1<<20))
		news := s.newsOf(false, prompt.HearBody())
		if prompt.Heard = news.Latest; len(news.Messages) != 1 || s.Bytes > topiclog.MaxLogBytes+2<<20 {
			t.Fatalf("it got %d messages, and the shard has %d bytes", len(news.Messages), s.Bytes)
		}
	}
	if s.newsOf(false, behind.HearBody()).Whole {
		t.Error("a listener was not told of its gap")
	}
}

func TestWhatADeadGatewayHasLeftAtAnExchangeGoes(t *testing.T) {
	s := newShard(t)
	for i := range 200 {
		s.listenTo(1, fmt.Sprint("{x}", i))
	}
	live := s.listenTo(2, "{x}0")
	for range 200 {
		s.now = s.now.Add(command.ListenEvery)
		s.newsOf(true, live.ListenBody(nil, true))
	}
	if s.do("publish", "{x}0", "m"); s.Bytes > 500 {
		t.Errorf("beside a live one, %d bytes are left", s.Bytes)
	}
	for range 2 {
		s.Sweep(s.now.Add(time.Hour), nil, 1000)
	}
	if s.Bytes != 0 {
		t.Errorf("%d bytes are left", s.Bytes)
	}
}

func TestMessagesWithoutAnAudienceAreSoonSwept(t *testing.T) {
	s := newShard(t)
	for i := range 100 {
		s.expect("0", "spublish", fmt.Sprint("room", i%10), strings.Repeat("x", 1000))
	}
	for range 2 {
		s.Sweep(s.now.Add(topiclog.MessageLife), nil, 1000)
	}
	if s.Bytes != 0 {
		t.Errorf("%d bytes are left", s.Bytes)
	}
}

// A gateway's first write was saved, and it learnt only of its repeat. So it counts a message as heard that its joiner has yet to get.
func TestALookBackPassesAMessageThatCountsAsHeard(t *testing.T) {
	s := newShard(t)
	s.listenTo(1, "{x}a")
	s.do("publish", "{x}a", "addressed")
	s.do("publish", "{x}b", "unheard")
	tuning := s.listenTo(1, "{x}a")
	tuning.Lookback = &topiclog.Lookback{Within: time.Hour}
	if news := s.newsOf(false, tuning.HearBody()); !news.Whole || len(news.Messages) != 2 || !news.Messages[0].Unaddressed {
		t.Errorf("it got %d messages, and whole is %t", len(news.Messages), news.Whole)
	}
}
