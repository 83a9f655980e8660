package serve

// answerRoll answers a roll call, after any campaign that it urges. See elect/takeover.go.
func (s *Shard) answerRoll(q *request) {
	fresh := s.front.time <= q.Deadline
	if q.EndsTerm != 0 && fresh && !s.group.TakeOver(q.EndsTerm) {
		return
	}
	s.front.reply(q, s.group.AnswerRoll())
}
