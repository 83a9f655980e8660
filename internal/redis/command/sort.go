package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// sorting is one SORT.
type sorting struct {
	descending, alphabetic bool
	// unsorted keeps the collection's own order. A BY without an asterisk asks for that.
	unsorted      bool
	by            *sortPattern
	gets          []sortPattern
	offset, count int64
	// destination is nil without STORE.
	destination []byte
}

// sortPattern stands for another key for each element, with the element in the place of its first asterisk.
// One that ends in ->name stands for that field of a hash, and # for the element itself.
type sortPattern struct {
	prefix, suffix, field  []byte
	hasAsterisk, isElement bool
}

func parseSortPattern(word []byte) sortPattern {
	prefix, rest, hasAsterisk := bytes.Cut(word, []byte("*"))
	suffix, field, _ := bytes.Cut(rest, []byte("->"))
	if len(field) == 0 {
		suffix = rest
	}
	return sortPattern{prefix: prefix, suffix: suffix, field: field, hasAsterisk: hasAsterisk, isElement: string(word) == "#"}
}

// sortItem is an element and what it is sorted by. A nil text is a missing one.
type sortItem struct {
	element, text []byte
	number        float64
}

// sortItemBytes is about what a sortItem takes in memory, beside its element and text.
const sortItemBytes = 96

func parseSorting(words Args, mayStore bool) (s sorting, err error) {
	s.count = -1
	for len(words) > 0 && err == nil {
		word, operands := words[0], 0
		switch {
		case Is(word, "asc"), Is(word, "desc"):
			s.descending = Is(word, "desc")
		case Is(word, "alpha"):
			s.alphabetic = true
		case len(words) < 2:
			err = ErrSyntax
		case Is(word, "limit") && len(words) > 2:
			operands = 2
			s.offset, err = parseInt(words[1])
			if err == nil {
				s.count, err = parseInt(words[2])
			}
		case Is(word, "store") && mayStore:
			operands, s.destination = 1, append([]byte{}, words[1]...)
		case Is(word, "by"):
			operands, s.by = 1, new(parseSortPattern(words[1]))
			s.unsorted = s.unsorted || !s.by.hasAsterisk
		case Is(word, "get"):
			operands, s.gets = 1, append(s.gets, parseSortPattern(words[1]))
		default:
			err = ErrSyntax
		}
		words = words[1+operands:]
	}
	return s, err
}

// SortsByOtherKeys reports whether a SORT has patterns, and so reads keys that it does not name.
func SortsByOtherKeys(args Args) bool {
	s, _ := parseSorting(args[2:], true)
	return (s.by != nil && s.by.hasAsterisk) || slices.ContainsFunc(s.gets, func(p sortPattern) bool { return p.hasAsterisk })
}

// sortCommand returns SORT or SORT_RO.
func sortCommand(mayStore bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		s, err := parseSorting(args[2:], mayStore)
		if err != nil {
			return err
		}
		if !x.Tied() && !x.reachesEveryTag() {
			x.Tie(searchKeys(args, 2))
			defer x.Untie()
		}
		elements, err := s.sortedElements(x, args[1])
		if err != nil {
			return err
		}
		if s.destination != nil {
			return s.store(x, elements)
		}
		x.Out = resp.AppendArray(x.Out, len(elements)*max(len(s.gets), 1))
		return s.eachResult(x, elements, func(result []byte) error { return x.bulkOrNull(result, result != nil) })
	}
}

// sortedElements returns those that LIMIT chooses.
func (s *sorting) sortedElements(x *Request, key []byte) (elements Args, err error) {
	h, err := x.Load(key)
	if err != nil || !h.Exists() {
		return nil, err
	}
	family := h.Kind.Family()
	if family != keyspace.ListKind && family != keyspace.SetKind && family != keyspace.SortedSetKind {
		return nil, keyspace.ErrWrongType
	}
	if s.unsorted && family == keyspace.SetKind { // which has no order of its own
		s.unsorted, s.alphabetic, s.by = false, true, nil
	}
	c := x.CollectionOf(&h, family)
	size := int64(c.Len())
	lo, hi := min(max(s.offset, 0), size), size
	if s.count >= 0 {
		hi = lo + min(s.count, size-lo)
	}
	var items []sortItem
	if s.unsorted {
		items, err = s.inOwnOrder(x, c, int(lo), int(hi))
	} else {
		items, err = s.sorted(x, c)
		items = items[min(int(lo), len(items)):min(int(hi), len(items))]
	}
	for _, item := range items {
		elements = append(elements, item.element)
	}
	return elements, err
}

// gather returns a collection's elements between two ranks, or all of a set's.
func gather(x *Request, c *keyspace.Collection, lo, hi int, backward bool) (items []sortItem, err error) {
	keep := func(element []byte) bool {
		if c.Family == keyspace.SortedSetKind {
			element = element[min(keyspace.ScoreLen, len(element)):]
		}
		items = append(items, sortItem{element: append([]byte{}, element...)})
		x.Work += resultWork
		x.Held += sortItemBytes + len(element)
		return x.Exceeded() == nil
	}
	if c.Family == keyspace.SetKind {
		c.Scan(func(_ uint32, name, _ []byte) bool { return keep(name) })
	} else {
		c.Each(lo, hi, backward, keep)
	}
	return items, cmp.Or(x.Exceeded(), c.Err())
}

func (s *sorting) inOwnOrder(x *Request, c *keyspace.Collection, lo, hi int) ([]sortItem, error) {
	if s.descending {
		lo, hi = c.Len()-hi, c.Len()-lo
	}
	return gather(x, c, lo, hi, s.descending)
}

func (s *sorting) sorted(x *Request, c *keyspace.Collection) ([]sortItem, error) {
	items, err := gather(x, c, 0, c.Len(), false)
	for i := 0; i < len(items) && err == nil; i++ {
		err = cmp.Or(s.weigh(x, &items[i]), x.Exceeded())
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(items, s.compare)
	return items, nil
}

// weigh finds what an item is sorted by. A missing number is zero.
func (s *sorting) weigh(x *Request, item *sortItem) (err error) {
	weight := item.element
	if s.by != nil {
		weight, err = s.by.lookUp(x, item.element)
	}
	if s.alphabetic {
		item.text = weight
	}
	if s.alphabetic || weight == nil {
		return err
	}
	numeral, _, _ := bytes.Cut(weight, []byte{0}) // Valkey reads it as a C string
	var isNumber bool
	item.number, isNumber = x.parseScore(numeral)
	if !isNumber {
		return Errorf("One or more scores can't be converted into double")
	}
	return nil
}

func (s *sorting) compare(a, b sortItem) int {
	if s.descending {
		a, b = b, a
	}
	switch {
	case a.number != b.number:
		return cmp.Compare(a.number, b.number)
	case a.text == nil && b.text != nil:
		return -1
	case a.text != nil && b.text == nil:
		return 1
	}
	return cmp.Or(bytes.Compare(a.text, b.text), bytes.Compare(a.element, b.element))
}

// lookUp returns a copy of the string that the pattern gives for an element, or nil.
func (p *sortPattern) lookUp(x *Request, element []byte) ([]byte, error) {
	if p.isElement {
		return element, nil
	}
	if !p.hasAsterisk || len(p.prefix)+len(element)+len(p.suffix) > MaxKeyBytes {
		return nil, nil
	}
	h, err := x.Load(slices.Concat(p.prefix, element, p.suffix))
	if err != nil {
		return nil, err
	}
	var value []byte
	switch {
	case len(p.field) == 0 && h.Kind == keyspace.StringKind:
		value = append([]byte{}, h.Payload...)
	case len(p.field) > 0 && h.Kind.Family() == keyspace.HashKind:
		value, err = copyOfField(x, &h, p.field)
	}
	x.Held += len(value)
	return value, err
}

// copyOfField returns nil if the hash lacks the field.
func copyOfField(x *Request, h *keyspace.Head, field []byte) ([]byte, error) {
	defer x.GiveBack(x.Borrowed())
	hash := x.CollectionOf(h, keyspace.HashKind)
	value, found := hash.Get(field)
	if !found {
		return nil, hash.Err()
	}
	return append([]byte{}, value...), nil
}

// eachResult visits what the GET patterns give for each element, or else the element. A nil result is a missing one.
func (s *sorting) eachResult(x *Request, elements Args, visit func(result []byte) error) error {
	patterns := s.gets
	if patterns == nil {
		patterns = []sortPattern{{isElement: true}}
	}
	return ForEach(x, elements, func(element []byte) error {
		return ForEach(x, patterns, func(pattern sortPattern) error {
			x.Work++
			result, err := pattern.lookUp(x, element)
			if err != nil {
				return err
			}
			return visit(result)
		})
	})
}

// store reads all before it writes, since a pattern may name the destination.
func (s *sorting) store(x *Request, elements Args) error {
	var results Args
	err := s.eachResult(x, elements, func(result []byte) error {
		results = append(results, result)
		x.Held += keyspace.SliceBytes
		return nil
	})
	if err != nil {
		return err
	}
	list, err := x.Create(s.destination, keyspace.ListKind)
	if err != nil {
		return err
	}
	err = ForEach(x, results, func(result []byte) error {
		list.Push(result, keyspace.Right)
		return nil
	})
	if err != nil {
		return err
	}
	_ = x.Integer(int64(len(results)))
	return list.Commit()
}
