package cluster

import "testing"

func TestTag(t *testing.T) {
	for key, want := range map[string]string{"cart": "cart", "{u1}cart": "u1", "a{b}{c}": "b", "a{}{c}": "a{}{c}", "a{b": "a{b", "a{{b}}": "{b"} {
		if got := string(Tag([]byte(key))); got != want {
			t.Errorf("Tag(%q) = %q, want %q", key, got, want)
		}
	}
}
