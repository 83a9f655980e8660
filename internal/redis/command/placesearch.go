package command

import (
	"cmp"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/geo"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// placeSearch is GEOSEARCH, or one of the older commands whose names start with GEORADIUS.
type placeSearch struct {
	// older commands have their centre and radius in fixed places, and may name a destination among their options.
	older, fromMember, stores bool

	x      *Request
	places *keyspace.Collection

	fromPoint bool
	centre    geo.Point
	// lengths has a radius, or a width and a height, in metres.
	lengths []float64
	corners []geo.Point
	unit    float64

	// order is 1 for the nearest first, -1 for the farthest, and otherwise zero, as count is for all.
	order                                                  int
	count                                                  int64
	any, withDistance, withScore, withPoint, storeDistance bool
	destination                                            Args
}

// searchPlaces returns a command of the form that the first three fields give.
func searchPlaces(form placeSearch) func(*Request, Args) error {
	return func(x *Request, args Args) (err error) {
		s, rest := form, args[1:]
		if s.x, s.unit = x, 1; s.stores && !s.older {
			s.destination, rest = rest[:1], rest[1:]
		}
		if s.places, err = x.Open(rest[0], keyspace.SortedSetKind); err == nil {
			err = s.parse(rest[1:])
		}
		if err = cmp.Or(err, s.check(args[0])); err != nil {
			return err
		}
		found := s.find()
		if err := s.places.Err(); err != nil {
			return err
		} else if s.destination != nil {
			return s.store(found)
		}
		return s.reply(found)
	}
}

// searchKeys returns the keys of a SORT, or of an older search, whose options start at some argument.
func searchKeys(args Args, options int) Args {
	keys := args[1:2:2]
	for i := options; i+1 < len(args); i++ {
		switch {
		case Is(args[i], "store") || Is(args[i], "storedist"):
			i++
			keys = append(keys[:1], args[i])
		case Is(args[i], "by") || Is(args[i], "get"):
			i++
		}
	}
	return keys
}

func (s *placeSearch) parse(rest Args) (err error) {
	if s.older {
		if rest, err = s.parseCentre(rest, s.fromMember); err == nil && s.fromMember && !s.places.Exists() {
			rest = rest[2:] // unread, as in Valkey
		} else if err == nil {
			rest, err = s.parseLengths(rest, "radius")
		}
	}
	for len(rest) > 0 && err == nil {
		rest, err = s.parseOption(rest[0], rest[1:])
	}
	return err
}

// parseOption and those that it calls return the arguments that are left.
func (s *placeSearch) parseOption(word []byte, rest Args) (_ Args, err error) {
	free := !s.older && s.corners == nil
	switch {
	case setFlag(word, []string{"withdist", "withhash", "withcoord", "any"}, &s.withDistance, &s.withScore, &s.withPoint, &s.any):
	case Is(word, "asc"):
		s.order = 1
	case Is(word, "desc"):
		s.order = -1
	case Is(word, "count") && len(rest) > 0:
		if s.count, err = parseInt(rest[0]); err == nil && s.count <= 0 {
			err = Errorf("COUNT must be > 0")
		}
		return rest[1:], err
	case (Is(word, "store") || Is(word, "storedist")) && s.stores && s.older && len(rest) > 0:
		s.destination, s.storeDistance = rest[:1], Is(word, "storedist")
		return rest[1:], nil
	case Is(word, "storedist") && s.stores && !s.older:
		s.storeDistance = true
	case Is(word, "frommember") && free && !s.fromPoint && len(rest) > 0, Is(word, "fromlonlat") && free && !s.fromMember && len(rest) > 1:
		return s.parseCentre(rest, Is(word, "frommember"))
	case Is(word, "byradius") && free && len(s.lengths) != 2 && len(rest) > 1:
		return s.parseLengths(rest, "radius")
	case Is(word, "bybox") && free && len(s.lengths) != 1 && len(rest) > 2:
		return s.parseLengths(rest, "width", "height")
	case Is(word, "bypolygon") && !s.older && s.lengths == nil && !s.fromMember && !s.fromPoint && len(rest) > 1:
		return s.parseCorners(rest)
	default:
		err = ErrSyntax
	}
	return rest, err
}

func (s *placeSearch) parseCentre(rest Args, member bool) (_ Args, err error) {
	if s.fromMember, s.fromPoint = member, !member; !member {
		s.centre, err = parsePoint(s.x, rest)
		return rest[2:], err
	}
	if s.centre, member = placeOf(s.places, rest[0]); !member && s.places.Exists() {
		err = Errorf("member %.*s does not exist", MaxKeyBytes, rest[0])
	}
	return rest[1:], err
}

func (s *placeSearch) parseLengths(rest Args, names ...string) (_ Args, err error) {
	s.lengths = make([]float64, len(names))
	for i, name := range names {
		var ok bool
		if s.lengths[i], ok = s.x.parseScore(rest[i]); !ok {
			return nil, Errorf("need numeric %s", name)
		}
	}
	if slices.Min(s.lengths) < 0 {
		return nil, Errorf("%s cannot be negative", []string{"radius", "height or width"}[len(names)-1])
	}
	s.unit, err = parseUnit(rest[len(names)])
	for i := range s.lengths {
		s.lengths[i] *= s.unit
	}
	return rest[len(names)+1:], err
}

func (s *placeSearch) parseCorners(rest Args) (_ Args, err error) {
	n, ok := resp.ParseInt(rest[0])
	if rest = rest[1:]; !ok {
		return nil, Errorf("invalid number of vertices")
	} else if n < 3 || n > int64(len(rest)/2) {
		return nil, Errorf("GEOSEARCH BYPOLYGON must have at least 3 vertices")
	}
	s.corners = make([]geo.Point, n)
	for i := 0; i < len(s.corners) && err == nil; i, rest = i+1, rest[2:] {
		s.corners[i], err = parsePoint(s.x, rest)
	}
	return rest, err
}

// details counts what a reply has of each place beside its name.
func (s *placeSearch) details() int {
	return int(codec.Flag(s.withDistance) + codec.Flag(s.withScore) + codec.Flag(s.withPoint))
}

func (s *placeSearch) check(name []byte) error {
	const incompatible = "%s is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
	switch {
	case s.destination != nil && s.details() > 0 && s.older:
		return Errorf(incompatible, "STORE option in GEORADIUS")
	case s.destination != nil && s.details() > 0:
		return Errorf(incompatible, "GEOSEARCHSTORE")
	case !s.fromMember && !s.fromPoint && s.corners == nil:
		return Errorf("exactly one of FROMMEMBER or FROMLONLAT can be specified for %s", name)
	case !s.older && s.lengths == nil && s.corners == nil:
		return Errorf("exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for %s", name)
	case s.any && s.count == 0:
		return Errorf("the ANY argument requires COUNT argument")
	}
	return nil
}

func (s *placeSearch) area() geo.Area {
	switch len(s.lengths) {
	case 1:
		return geo.Circle(s.centre, s.lengths[0])
	case 2:
		return geo.Box(s.centre, s.lengths[0], s.lengths[1])
	}
	return geo.Polygon(s.corners)
}

// foundPlace is an item of the order, and its distance in metres.
type foundPlace struct {
	item     []byte
	distance float64
}

// To read a row takes about as long as to locate placesPerWork, or to pass cornersPerWork of a polygon.
const placesPerWork, cornersPerWork = 4, 128

// find holds no more than about twice the places that were asked for, however many the area has.
func (s *placeSearch) find() (found []foundPlace) {
	if !s.places.Exists() {
		return nil
	}
	if s.count > 0 && !s.any {
		s.order = cmp.Or(s.order, 1)
	}
	x, c, area, seen := s.x, s.places, s.area(), 0
	rankOf := func(cell uint64) int { return c.RankOf(keyspace.ToScore(float64(cell)).Item(nil)) }
	wanted := true
	visit := func(item []byte) bool {
		if distance, within := area.Locate(geo.At(cellOf(keyspace.ScoreOf(item)))); within {
			found, x.Held = append(found, foundPlace{item, distance}), x.Held+2*keyspace.SliceBytes+len(item)
		}
		if s.count > 0 && int64(len(found)/2) > s.count {
			found = s.best(found)
		}
		seen++
		x.Work += int(codec.Flag(seen%placesPerWork == 0)) + len(s.corners)/cornersPerWork
		wanted = (!s.any || int64(len(found)) < s.count) && x.Exceeded() == nil
		return wanted
	}
	for _, scores := range area.Cover() {
		if wanted {
			c.Each(rankOf(scores.Lo), rankOf(scores.Hi), false, visit)
		}
	}
	return s.best(found)
}

// best sorts places, and drops those past the count.
func (s *placeSearch) best(found []foundPlace) []foundPlace {
	if s.order != 0 {
		slices.SortFunc(found, func(a, b foundPlace) int { return s.order * cmp.Compare(a.distance, b.distance) })
	}
	for ; s.count > 0 && int64(len(found)) > s.count; found = found[:len(found)-1] {
		s.x.Held -= 2*keyspace.SliceBytes + len(found[len(found)-1].item)
	}
	return found
}

func (s *placeSearch) store(found []foundPlace) error {
	items := make(Args, len(found))
	for i, f := range found {
		if items[i] = f.item; s.storeDistance {
			items[i] = keyspace.ToScore(f.distance / s.unit).Item(f.item[keyspace.ScoreLen:])
		}
	}
	return s.x.storeSorted(s.destination[0], items)
}

func (s *placeSearch) reply(found []foundPlace) error {
	x := s.x
	x.Out = resp.AppendArray(x.Out, len(found))
	return ForEach(x, found, func(f foundPlace) error {
		if s.details() > 0 {
			x.Out = resp.AppendArray(x.Out, 1+s.details())
		}
		if x.Out = resp.AppendBulk(x.Out, f.item[keyspace.ScoreLen:]); s.withDistance {
			_ = replyDistance(x, f.distance/s.unit)
		}
		if s.withScore {
			_ = x.Integer(int64(cellOf(keyspace.ScoreOf(f.item))))
		}
		if s.withPoint {
			_ = replyPoint(x, geo.At(cellOf(keyspace.ScoreOf(f.item))))
		}
		return nil
	})
}
