package rdb

// No value says how long it is, so passing over one means walking through it.

// skipArray passes over an array's count, its place for inserts if it has one, and its indexes and tagged values.
func (d *decoder) skipArray() {
	const stringTag, integerTag, doubleTag, shortStringTag = 0, 1, 2, 3
	count := d.length()
	if d.length() != 0 {
		d.length()
	}
	for ; count > 0 && d.err == nil; count-- {
		d.length()
		switch tag := d.length(); tag {
		case stringTag, shortStringTag:
			d.string()
		case integerTag, doubleTag:
			d.skip(8)
		default:
			d.corrupt("an array's value has the tag %d", tag)
		}
	}
}

// skipModule passes over a module's id and its tagged items.
func (d *decoder) skipModule() {
	const end, signedTag, unsignedTag, floatTag, doubleTag, stringTag = 0, 1, 2, 3, 4, 5
	for d.length(); d.err == nil; {
		switch tag := d.length(); tag {
		case end:
			return
		case signedTag, unsignedTag:
			d.length()
		case floatTag:
			d.skip(4)
		case doubleTag:
			d.skip(8)
		case stringTag:
			d.string()
		default:
			d.corrupt("a module's item has the tag %d", tag)
		}
	}
}

// A stream's ids are two lengths, or raw in streamIDLen bytes.
const streamIDLen, timeLen = 16, 8

func skipStream(revision int) func(*decoder) {
	return func(d *decoder) {
		d.times(func() { d.string(); d.string() }) // nodes of entries
		d.skipLengths(3)                           // the count, and the last id
		if revision >= 2 {
			d.skipLengths(5) // the first id, the highest deleted, and the count ever added
		}
		d.times(func() { d.skipGroup(revision) })
		if revision >= 4 { // what recognises a repeated XADD
			d.skipLengths(2)
			d.times(func() {
				d.string()
				d.times(func() { d.string(); d.skipLengths(2) })
			})
			d.skipLengths(2)
		}
	}
}

func (d *decoder) skipGroup(revision int) {
	skipIDs := func() { d.times(func() { d.skip(streamIDLen) }) }
	d.string()
	if d.skipLengths(2); revision >= 2 {
		d.length() // entries read
	}
	d.times(func() { d.skip(streamIDLen + timeLen); d.length() }) // pending entries
	d.times(func() {                                              // consumers
		d.string()
		if d.skip(timeLen); revision >= 3 {
			d.skip(timeLen)
		}
		skipIDs()
	})
	if revision >= 5 {
		skipIDs() // entries that were handed back
	}
}
