package cluster

// Conditions says how a machine is, in the words of the status and the planner's log.
func (m *Machine) Conditions(silent bool) (words []string) {
	for _, flag := range []struct {
		set  bool
		word string
	}{
		{!silent && !m.Gone && !m.Fenced, "up"}, {silent, "silent"}, {m.Gone, "gone"}, {m.Fenced, "fenced"}, {m.Retired, "retired"},
		{m.Doomed(), "doomed"}, {m.AtRisk, "at risk"}, {m.Draining, "draining"}, {m.Full, "full"}, {m.Ailing, "ailing"},
		{m.Slow && !m.LongSlow, "slow"}, {m.LongSlow, "long slow"}, {m.Copy(), "copy"},
	} {
		if flag.set {
			words = append(words, flag.word)
		}
	}
	return words
}
