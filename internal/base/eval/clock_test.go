package eval

import "testing"

func TestAClockGrantsEachTimeOnce(t *testing.T) {
	var c Clock
	c.Skip(4, 0)
	steps := []struct {
		why           string
		claim         Claim
		latest, grant bool
	}{
		{"an earlier leader may have granted it", Claim{"a", 4901, 4901}, false, false},
		{"it is free", Claim{"a", 5501, 5505}, true, true},
		{"its owner repeats it", Claim{"a", 5501, 5505}, true, true},
		{"it overlaps", Claim{"b", 5505, 5507}, false, false},
		{"a later one was granted", Claim{"b", 5301, 5301}, true, false},
		{"it need not be the latest", Claim{"b", 5301, 5301}, false, true},
	}
	for _, s := range steps {
		if c.Claim(s.claim, s.latest, 5) != s.grant {
			t.Errorf("%+v", s)
		}
	}
	if told := c.Tell(5); told != 5506 {
		t.Errorf("the next script was told %d", told)
	}
	if c.Claim(Claim{"a", 5501, 5505}, true, 5) {
		t.Error("a repeated claim counts as the latest, though a script has had a later time")
	}
	if c.Claim(Claim{"c", 5501, 5501}, false, 60_000) {
		t.Error("a time was granted again once its claim was forgotten")
	}
}
