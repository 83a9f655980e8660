package script

import "testing"

func TestPatterns(t *testing.T) {
	expectAll(t, map[string]string{
		"return {('key = \"a b\"'):match('^(%w+)%s*=%s*([\"\\'])(.-)%2$')}":              `*[$"key" $"\"" $"a b"]`,
		"return {('aaab'):find('()(a*)()a(b)')}":                                         `*[1 4 1 $"aa" 3 $"b"]`,
		"return {('f(a(b)c)d'):match('%b()'), ('THE (q) x'):gsub('%f[%a]%a', '<%0>')}":   `*[$"(a(b)c)" $"<T>HE (<q>) <x>" 3]`,
		"return {('abc'):gsub('%w*', '-'), ('abc'):gsub('', '.')}":                       `*[$"--" $".a.b.c." 4]`,
		"return {('a$*^b'):match('$%*^'), ('*a'):match('^*'), ('a-]'):match('[]-]+')}":   `*[$"$*^" $"*" $"-]"]`,
		"return #('a'):rep(6000):match(('a?'):rep(6000))":                                `6000`,
		"return {('x'):match('y[') == nil, select(2, pcall(string.match, 'y', 'y['))}":   `*[1 $"malformed pattern (missing ']')"]`,
		"return select(2, pcall(string.match, '', ('()'):rep(33)))":                      `$"too many captures"`,
		"return (('a b'):gsub('(%a)', function(c) return (c:gsub('(%a)', '%1%1')) end))": `$"aa bb"`,
	})
}

// The simulation replays only if the cost of a run depends on nothing that came before.
func TestAPatternCostsTheSameWhenItIsCached(t *testing.T) {
	e, r := NewEngine(), echoing("for i = 1, 10 do ('a1'):match('%a[0-9]' .. i) end")
	_, first, _ := e.Run(r)
	if _, again, err := e.Run(r); err != nil || again != first {
		t.Errorf("%d steps, then %d (%v)", first, again, err)
	}
}
