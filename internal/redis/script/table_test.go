package script

import "testing"

// expectAll runs each script, with helpers that list a table's keys and its items.
func expectAll(t *testing.T, cases map[string]string) {
	t.Helper()
	const helpers = `local function keys(t) local all = {} for k in pairs(t) do all[#all + 1] = tostring(k) end return table.concat(all, ' ') end
		local function items(t) return table.concat(t, ' ') end `
	e := NewEngine()
	for source, want := range cases {
		if got := run(e, helpers+source); got != want {
			t.Errorf("%s\n got %s, want %s", source, got, want)
		}
	}
}

func TestKeysComeInOrderOfListAndThenOfInsertion(t *testing.T) {
	expectAll(t, map[string]string{
		"return keys{z = 1, 'a', [7] = 1, m = 1, 'b', [true] = 1, [0] = 1}":                                                       `$"1 2 z 7 m true 0"`,
		"local t = {x = 1} for i = 12, 1, -1 do t[i] = i end return keys(t)":                                                      `$"1 2 3 4 5 6 7 8 9 10 11 12 x"`,
		"local t = {} for c in ('qwertyuiopasd'):gmatch('.') do t[c] = 1 end t.e = nil return keys(t)":                            `$"q w r t y u i o p a s d"`,
		"local t = {[2] = 'old', [9] = 1, (function() return 1, nil, 3 end)()} return keys(t)":                                    `$"1 3 9"`,
		"local t = {[0] = 1} t[-1 * t[0] * 0] = 2 return {keys(t), t[0]}":                                                         `*[$"0" 2]`,
		`return cjson.encode(cjson.decode('{"z":1,"a":{"y":2,"b":3},"m":[4]}')):gsub('"', '') .. ''`:                              `$"{z:1,a:{y:2,b:3},m:[4]}"`,
		"return cjson.encode{[2^32] = 1, [5] = 2}:gsub('\"', '') .. ''":                                                           `$"{4294967296:1,5:2}"`,
		"return {{map = {z = 1, a = 2}}, {set = {z = 1, a = 1}}}":                                                                 `*[*[$"z" 1 $"a" 2] *[$"z" $"a"]]`,
		"local t = {a = 1, 1, 2} for k in pairs(t) do t[k] = nil t[k] = #t end return keys(t)":                                    `$"1 2 a"`,
		"return select(2, pcall(next, {a = 1}, 'b'))":                                                                             `$"invalid key to 'next'"`,
		"local t = {a = 1} t[2] = 2 t.b = 1 t[1] = 1 local n = 0 for k in pairs(t) do t[k] = nil n = n + 1 + 0 * #t end return n": `4`,
	})
}

func TestLengthWithHoles(t *testing.T) {
	expectAll(t, map[string]string{
		"return {#{1, nil, 3}, #{nil, nil, 3}, #{1, 2, nil}, #{nil}, #{1, nil, 3, nil}}":          `*[3 3 2 0 3]`,
		"return (function(...) return select('#', unpack{...}) end)(nil, 2, nil, 4)":              `4`,
		"local t = {1, 2, 3} t[2] = nil local n = #t t[3] = nil return {n, #t}":                   `*[3 1]`,
		"local t = {1} t[3] = 3 local n = #t t[2] = 2 return {n, #t}":                             `*[1 3]`,
		"return #cmsgpack.unpack('\\147\\1\\192\\3')":                                             `3`,
		"local t = {1, 2, 3} t[3] = nil table.insert(t, 1, 0) table.insert(t, 9) return items(t)": `$"0 1 2 9"`,
	})
}

// The model is a list of all keys and a list of their values.
func TestTablesAgreeWithAModel(t *testing.T) {
	expectAll(t, map[string]string{`
		local all = {true, false, 0.5, -1, 0, 'p', {}, {}, keys}
		for i = 1, 24 do all[#all + 1] = i all[#all + 1] = 'k' .. i end
		for round = 1, 60 do
			local t, model, used, bias = {}, {}, math.random(#all), math.random()
			for i = 1, #all do model[i] = false end
			for step = 1, 300 do
				local i = math.random(used)
				model[i] = math.random() < bias and step
				t[all[i]] = model[i] or nil
				local n, left = #t, 0
				assert(t[n + 1] == nil and (n == 0 or t[n] ~= nil), 'no border')
				if step % 30 == 0 then
					for i, key in ipairs(all) do
						assert((t[key] or false) == model[i], 'wrong value')
						left = left + (model[i] and 1 or 0)
					end
					for key in pairs(t) do
						left = left - 1
						if step % 150 == 0 then t[key] = nil n = #t end
					end
					assert(left == 0, 'wrong traversal')
					if step % 150 == 0 then for i = 1, #all do model[i] = false end end
				end
			end
		end
		return 1`: "1"})
}

func TestSortIsStableAndSurvivesAnyOrder(t *testing.T) {
	const hundred = "local t = {} for i = 1, 100 do t[i] = i * 37 % 101 end "
	const intact = " table.sort(t) for i = 1, 100 do assert(t[i] == i) end return #t"
	expectAll(t, map[string]string{
		"local t = {31, 12, 21, 32, 11, 22} table.sort(t, function(a, b) return a % 10 < b % 10 end) return items(t)":    `$"31 21 11 12 32 22"`,
		"local t = {2, 1, 2, 2, 1, 2} table.sort(t, function(a, b) return a >= b end) return items(t)":                   `$"2 2 2 2 1 1"`,
		hundred + "table.sort(t, function() return math.random() < 0.5 end)" + intact:                                    "100",
		hundred + "local n = 0 pcall(table.sort, t, function(a, b) n = n + 1 assert(n < 500) return a < b end)" + intact: "100",
		hundred + "table.sort(t, function(a, b) t[#t + 1] = 0 return a < b end) return {t[1], t[100]}":                   "*[1 100]",
		hundred + "table.sort(t, function() t[#t] = nil return #t % 2 == 0 end) return t[#t + 1] == nil":                 "1",
	})
}

// The answers are Valkey's.
func TestTheFirstZeroOfAFunctionGivesAllItsZerosTheirSign(t *testing.T) {
	expectAll(t, map[string]string{
		"return (function() return tostring(-0 / math.ldexp(2, 0)) end)()":        `$"0"`,
		"return (function() return tostring(0 * math.max(1, -0)) end)()":          `$"-0"`,
		"return (function() local _ = -0 < math.abs(0) return tostring(0) end)()": `$"-0"`,
	})
}
